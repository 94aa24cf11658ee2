package bench

import (
	"cmp"
	"regexp"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

// Failure is all the requests that failed in the same way.
type Failure struct {
	Op       string    `json:"op"`
	Requests int       `json:"requests"`
	First    time.Time `json:"first"` // when the first and the last were due
	Last     time.Time `json:"last"`
	Example  string    `json:"example"`

	kind string
}

// particulars are what differs between errors of one kind: keys, ids, addresses and times. A status code stays.
var particulars = regexp.MustCompile(`\S*(\d\S*[^\d\s]|[^\d\s]\S*\d|\d{4})\S*|\b\d\d?\b`)

// withFailures adds a record's, and puts the most frequent first.
func withFailures(all []Failure, r load.Record) []Failure {
	for _, s := range r {
		if s.Err == nil {
			continue
		}
		kind := s.Op.String() + particulars.ReplaceAllString(s.Err.Error(), "")
		i := slices.IndexFunc(all, func(f Failure) bool { return f.kind == kind })
		if i < 0 {
			i, all = len(all), append(all, Failure{Op: s.Op.String(), First: s.Due, Last: s.Due, Example: s.Err.Error(), kind: kind})
		}
		f := &all[i]
		f.Requests++
		if s.Due.Before(f.First) {
			f.First = s.Due
		} else if s.Due.After(f.Last) {
			f.Last = s.Due
		}
	}
	slices.SortStableFunc(all, func(a, b Failure) int { return cmp.Compare(b.Requests, a.Requests) })
	return all
}
