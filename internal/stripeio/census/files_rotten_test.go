package census

import (
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestOneSiteCannotMakeUpARottenSegment(t *testing.T) {
	shape := code.Shape{Profile: "mbr", Sites: 3, PerSite: 4}.Copies()
	v := &volume.Volume{ID: 1, Shape: shape, Sites: []topology.SiteID{0, 1, 2}, Nodes: make([]topology.NodeID, 3*shape.Width())}
	m := Layout{Volumes: map[volume.ID]*volume.Volume{v.ID: v}}
	byAll := []protocol.HeldFile{{Volume: v.ID, Entry: stripe.Entry{ID: stripe.ID{stripe.FirstLedgerByte}}, By: v.Everywhere()}}
	for name, k := range map[string]struct {
		second protocol.FilesOfSite
		want   int
	}{
		"no other site knows it":     {},
		"another has dropped it too": {protocol.FilesOfSite{Rotten: byAll}, 1},
		"another still lists it":     {protocol.FilesOfSite{Held: byAll}, 1},
	} {
		if got := RottenFiles(m, map[topology.SiteID]protocol.FilesOfSite{0: {Rotten: byAll}, 1: k.second}); len(got) != k.want {
			t.Errorf("if %s, %v are rotten", name, got)
		}
	}
}
