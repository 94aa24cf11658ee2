package guard

import (
	"cmp"
	"slices"
)

// Generation rises each time that an operator re-forms a group from one member. A member that has heard of a later
// generation than its log's is retired: it never votes or serves with that log again, and passes the word on.
type Generation uint64

// Retired says that the member has heard of a later generation.
func (r Report) Retired() bool { return r.Latest > r.Generation }

// Latest is the highest generation that any of these members has heard of, or known if that is higher.
func Latest(known Generation, reports []Report) Generation {
	for _, r := range reports {
		known = max(known, r.Latest)
	}
	return known
}

// Since gives a report as it counts for one who knows of the latest generation.
func (r Report) Since(latest Generation) Report {
	if r.Latest = max(r.Latest, latest); r.Retired() {
		r.Voter, r.Current, r.Leader = false, false, ""
	}
	return r
}

// Viable says whether these members of a group have a leader, or are enough to elect one.
func Viable(reports []Report) bool {
	latest, voters, seats := Latest(0, reports), 0, 0
	for _, r := range reports {
		if r = r.Since(latest); r.Voter && r.Leader != "" {
			return true
		} else if r.Voter {
			voters, seats = voters+1, max(seats, r.Seats)
		}
	}
	return voters >= Quorum(seats)
}

// Survivor names the member that knows most, or none if no log is sound.
func Survivor(reports []Report) string {
	sound := slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return !r.Sound })
	if len(sound) == 0 {
		return ""
	}
	return slices.MaxFunc(sound, func(a, b Report) int {
		return cmp.Or(cmp.Compare(a.Generation, b.Generation), a.Last.Compare(b.Last), cmp.Compare(b.Name, a.Name))
	}).Name
}
