package lineage

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestNoOneNodeChoosesTheRoll(t *testing.T) {
	roll := func(era Era, revision int64, disk uint32) *Roll {
		return &Roll{Era: era, Revision: revision, Disks: map[topology.NodeID]uint32{1: disk}}
	}
	honest := []*Roll{roll(1, 90, 1), roll(1, 90, 1), roll(2, 5, 2), roll(2, 5, 2), roll(2, 8, 3), roll(2, 9, 3)}
	for name, forged := range map[string]*Roll{"a new one": roll(9, 1, 9), "an old one, dated late": roll(2, 99, 2)} {
		if got := LatestRoll(append(honest, forged)); got.Disks[1] != 3 {
			t.Errorf("beside %s, it takes %+v", name, got)
		}
	}
	if got := LatestRoll(honest[:1]); got != nil {
		t.Errorf("one node's word gives %+v", got)
	}
}
