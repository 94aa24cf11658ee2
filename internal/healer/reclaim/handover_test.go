package reclaim

import (
	"context"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// copying is a site that notes what it is to copy.
type copying struct {
	withStray
	copied *[]stripe.Entry
	err    error
}

func (s copying) Copy(_ context.Context, _ *volume.Volume, _ code.Position, _ topology.NodeID, stripes []stripe.Entry) error {
	*s.copied = append(*s.copied, stripes...)
	return s.err
}

func TestAStrayHandsOverTheFilesThatAnotherNodeHasToo(t *testing.T) {
	const holder, other, former = 0, 1, 7
	file := stripe.Blob{stripe.FirstLedgerByte}.Stripe(stripe.FirstReserved)
	type disks = map[topology.NodeID][]stripe.ID
	for name, c := range map[string]struct {
		disks           disks
		err             error
		copied, dropped bool
	}{
		"the holder has it":        {disks: disks{former: {file}, holder: {file}, other: {file}}, dropped: true},
		"only the stray has it":    {disks: disks{former: {file}, holder: nil, other: nil}, dropped: true},
		"another node has it":      {disks: disks{former: {file}, holder: nil, other: {file}}, copied: true, dropped: true},
		"it cannot be copied":      {disks: disks{former: {file}, holder: nil, other: {file}}, err: errAway, copied: true},
		"another gives no listing": {disks: disks{former: {file}, holder: nil}},
	} {
		r, v := withDisks(t, c.disks)
		var copied []stripe.Entry
		r.Site, r.writeOnce, v.Nodes[1] = copying{copied: &copied, err: c.err}, nil, other
		s := sighting{volume: v}
		s.node, s.Slot = former, v.Slot(0)
		drop, err := r.spareLastCopies(t.Context(), []sighting{s})
		if (len(copied) > 0) != c.copied || (len(drop) > 0) != c.dropped || (err == nil) != c.dropped {
			t.Errorf("if %s, %d are copied and %d dropped: %v", name, len(copied), len(drop), err)
		}
	}
}
