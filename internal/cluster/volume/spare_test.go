package volume

import (
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// The positions are in the names of files, so they are fixed for good.
func TestSpareSlots(t *testing.T) {
	v := &Volume{ID: 7, Sites: []topology.SiteID{4, 0, 2}}
	for share, site := range v.Sites {
		for spare := range MostSpares {
			slot := v.SpareSlot(site, spare)
			if i, s := slot.Spare(); !slot.IsSpare() || i != share || s != spare || int(slot.Position) != 128+2*share+spare {
				t.Errorf("spare %d of share %d is %+v, and reads back as spare %d of share %d", spare, share, slot, s, i)
			}
		}
	}
	if v.Slot(code.MaxFragments - 1).IsSpare() {
		t.Error("the last position of a code counts as a spare")
	}
}
