package change

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// checkLastFragments keeps the nodes that a share may have left without a stripe that could not be rebuilt. A restore of the map
// forgets the gap, until the holders are verified.
func (r *reviewer) checkLastFragments() {
	var doubtful []*volume.Volume
	for _, v := range r.Volumes {
		if len(v.Gaps) > 0 || !v.Code().Decodable(r.now.Lost(v)) {
			doubtful = append(doubtful, v)
		}
	}
	needed := map[string]bool{}
	for _, n := range r.Was.Processes() {
		mayHaveLeft := func(v *volume.Volume) bool { return v.MayHaveLeft(n) }
		if r.removed(n.ID) && !slices.Contains(r.Abandon, n.Name) && slices.ContainsFunc(doubtful, mayHaveLeft) {
			needed[n.Name] = true
		}
	}
	if len(needed) > 0 {
		r.refuse("Some objects are not known to be readable, and their last fragments may be on %s. Start every site that you can, and wait "+
			"for repair. Then delete the objects that the status calls unreadable, "+
			"or name nodes that are lost for good with `regrow apply --abandon`.", some(needed))
	}
}
