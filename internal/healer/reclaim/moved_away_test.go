package reclaim

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestTheQuarantineForgetsOnlyWhatHasLeftTheSite(t *testing.T) {
	const held, lingering, gone = 1, 2, 4 // the map lacks volume 3
	q := newQuarantine(make(map[volume.ID]*record))
	for id := volume.ID(held); id <= gone; id++ {
		q.add(id, []quarantinedStripe{{ID: stripe.ID{1}, Whole: true}}, 0)
	}
	here, elsewhere := &volume.Volume{Sites: []topology.SiteID{0, 1, 2}}, &volume.Volume{Sites: []topology.SiteID{3, 1, 2}}
	left := stray{SlotUsage: protocol.SlotUsage{Slot: volume.Slot{Volume: lingering}}}
	q.forgetMovedAway(map[volume.ID]*volume.Volume{held: here, lingering: elsewhere, gone: elsewhere}, 0, []sighting{{stray: left}})
	if got := q.tally(0); got.alarming != 3 || len(q.volumes[gone].Stripes) > 0 {
		t.Errorf("it has %+v", got)
	}
}
