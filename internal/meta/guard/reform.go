package guard

import (
	"cmp"
	"slices"
)

// Generation rises each time that an operator re-forms a group from one member. A member that has heard of a later
// generation than its log's is retired: it never votes or serves with that log again, and passes the word on.
//
// Generations are compared only among members with the same Origin. A folder from another founding retires nobody.
type Generation uint64

// Retired says that the member has heard of a later generation.
func (r Report) Retired() bool { return r.Latest > r.Generation }

// Among gives the report as it counts beside all that are at hand, itself included. A retired member is no voter. Nor is
// one that members of another founding outnumber: a re-formed group's quorum may be a single folder, which must not
// take over a group that was founded again since.
func (r Report) Among(all ...Report) Report {
	var outnumbered bool
	for _, other := range all {
		if other.Origin == r.Origin {
			r.Latest = max(r.Latest, other.Latest)
		}
		outnumbered = outnumbered || kin(other, all) > kin(r, all)
	}
	if r.Retired() || r.Sound && outnumbered {
		r.Voter, r.Current, r.Leader = false, false, ""
	}
	return r
}

// kin counts the sound logs that descend from the same founding as r's.
func kin(r Report, reports []Report) (n int) {
	for _, other := range reports {
		if other.Sound && other.Origin == r.Origin {
			n++
		}
	}
	return n
}

// Viable says whether these members of a group have a leader, or are enough to elect one.
func Viable(reports []Report) bool {
	voters := make(map[History]int)
	for _, r := range reports {
		r = r.Among(reports...)
		if r.Voter {
			voters[r.History]++
		}
		if r.Voter && (r.Leader != "" || voters[r.History] >= Quorum(r.Seats)) {
			return true
		}
	}
	return false
}

// Survivor is the report of the member that knows most. It is zero if no log is sound.
func Survivor(reports []Report) Report {
	sound := slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return !r.Sound })
	if len(sound) == 0 {
		return Report{}
	}
	doubt := map[bool]int{true: 1}
	return slices.MaxFunc(sound, func(a, b Report) int {
		return cmp.Or(cmp.Compare(kin(a, sound), kin(b, sound)), cmp.Compare(a.Generation, b.Generation),
			cmp.Compare(doubt[b.Doubtful], doubt[a.Doubtful]), a.Last.Compare(b.Last), cmp.Compare(b.Name, a.Name))
	}).Among(reports...)
}
