package report

import (
	"cmp"
	"fmt"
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

// Overloaded is the kind of problem of a site that refuses requests for want of room.
const Overloaded Kind = "overloaded"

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

// BrokenDisk is the problem of a node that answers, but cannot write to its disk or is refused some of its files.
// It is an error until its slots have been moved, since writes to their volumes fail.
func BrokenDisk(node string, slots int) Problem {
	p := Problem{
		Kind: "broken-disk", Severity: Warning, Subject: node,
		Text:   fmt.Sprintf("The disk of %s takes no writes, or refuses some of its files. It holds no slots.", node),
		Action: "The node's log has the error. Mend the mount or the files' owner, or replace the disk.",
	}
	if slots > 0 {
		p.Severity = Error
		p.Text = fmt.Sprintf("The disk of %s takes no writes, or refuses some of its files. Its slots are to move to other nodes: %d.", node, slots)
	}
	return p
}

// FullEarly is the problem of a node that takes no writes although it is far from its capacity.
func FullEarly(n Node, cause string) Problem {
	return Problem{
		Kind: "file-system-full", Severity: Warning, Subject: n.Name,
		Text:   fmt.Sprintf("%s takes no writes at %d%% of its capacity: %s.", n.Name, 100*n.Used/max(1, n.Capacity), cause),
		Action: "Look at its folder with `df` and `df -i`. Remove other files from that file system, or give the node the `capacity` that it really has.",
	}
}

// Overload gives the site's problem, if it refuses more than one request in a hundred.
func (s *Site) Overload() []Problem {
	if s.Refusing <= 0.01 {
		return nil
	}
	return []Problem{{
		Kind: Overloaded, Severity: Warning, Subject: s.Name,
		Text: fmt.Sprintf("Site %s gets more requests than can be served in time, and a gateway refuses %.0f%% of its own with SlowDown. "+
			"Clients take %.0f%% of the disks' time, and the nodes' processors are %.0f%% busy.",
			s.Name, 100*s.Refusing, 100*s.Disks.Mean.Clients, 100*s.Processors),
		Action: "Lighten the load, and it ends by itself. If it is the usual load, add what is full: disks, gateways, links or a `cache`.",
	}}
}
