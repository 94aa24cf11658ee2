package report

import (
	"cmp"
	"slices"
)

// Severity says whether a problem is one already, or a warning while there is still margin.
type Severity string

// The severities. A cluster with an Error is not healthy.
const (
	Error   Severity = "error"
	Warning Severity = "warning"
)

// Kind is a problem's name for programs, such as "no-quorum". It becomes a metric's label, so there are few.
// docs/runbook.md lists them.
type Kind string

// NoAnswer is the kind of problem of a status that is missing, in part or in full.
const NoAnswer Kind = "no-answer"

// Problem is something that an operator should know, with what to do about it.
type Problem struct {
	Kind     Kind     `json:"kind"`
	Severity Severity `json:"severity"`
	Subject  string   `json:"subject,omitempty"` // the group, site or process, if it is about one
	Text     string   `json:"text"`              // whole sentences
	Action   string   `json:"action"`            // whole sentences, with the command to run
}

// Add lists problems, errors first. Several sites may report the same one, so only the first of each kind,
// severity and subject is kept.
func (s *Status) Add(problems ...Problem) {
	for _, p := range problems {
		at, known := slices.BinarySearchFunc(s.Problems, p, func(a, b Problem) int {
			return cmp.Or(cmp.Compare(a.Severity, b.Severity), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Subject, b.Subject))
		})
		if !known {
			s.Problems = slices.Insert(s.Problems, at, p)
		}
		s.Healthy = s.Healthy && p.Severity != Error
	}
}
