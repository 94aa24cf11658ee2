package listing

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// ascending makes a node's list what it should have been: in order, with each id once, and none up to after.
func ascending(entries []stripe.Entry, after stripe.ID) []stripe.Entry {
	entries = slices.DeleteFunc(entries, func(e stripe.Entry) bool { return e.ID.Compare(after) <= 0 })
	slices.SortFunc(entries, func(a, b stripe.Entry) int { return a.ID.Compare(b.ID) })
	return slices.CompactFunc(entries, func(a, b stripe.Entry) bool { return a.ID == b.ID })
}

// elect sorts the stripes, and gives each the length that has most votes. A node that lists it with another
// length does not have it.
func elect(all []Stripe) (elected, outvoted []Stripe) {
	slices.SortStableFunc(all, func(a, b Stripe) int { return a.ID.Compare(b.ID) })
	elected = all[:0]
	var rivals []Stripe
	for i, s := range all {
		if same := slices.IndexFunc(rivals, func(r Stripe) bool { return r.Length == s.Length }); same >= 0 {
			rivals[same].Has, rivals[same].votes = rivals[same].Has.Union(s.Has), rivals[same].votes+s.votes
		} else {
			rivals = append(rivals, s)
		}
		if i+1 == len(all) || all[i+1].ID != s.ID {
			slices.SortStableFunc(rivals, func(a, b Stripe) int { return b.votes - a.votes })
			elected, outvoted, rivals = append(elected, rivals[0]), append(outvoted, rivals[1:]...), rivals[:0]
		}
	}
	return elected, outvoted
}
