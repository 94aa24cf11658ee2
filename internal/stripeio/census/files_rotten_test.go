package census

import (
	"slices"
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

func TestRottenSegmentsCountInSlotsThatARebuiltMapLacks(t *testing.T) {
	shape := code.Shape{Profile: "mbr", Sites: 3, PerSite: 4}.Copies()
	standIns := &volume.Volume{ID: 200, Shape: shape, Sites: []topology.SiteID{0, 1, 2}, Nodes: make([]topology.NodeID, 3*shape.Width())}
	var slots []protocol.FilesOfSlot
	for i := range byte(standIns.ID) {
		id := stripe.Blob{stripe.FirstLedgerByte, i}.Stripe(stripe.FirstReserved)
		slots = append(slots, protocol.FilesOfSlot{Slot: volume.Slot{Volume: volume.ID(i + 1)}, Files: []stripe.Entry{{ID: id}}})
	}
	latest := stripe.Ref{ID: slots[len(slots)-1].Files[0].ID, Volume: standIns.ID}
	for name, m := range map[string]Layout{"lacks the volume": {}, "has other nodes": {Volumes: map[volume.ID]*volume.Volume{standIns.ID: standIns}}} {
		by := func(site topology.SiteID, n topology.NodeID) []protocol.HeldFile {
			return rottenOn(&topology.Process{Site: site, ID: n}, m, slots)
		}
		said := map[topology.SiteID]protocol.FilesOfSite{0: {Rotten: append(by(0, 1), by(0, 2)...)}, 1: {Held: by(1, 3)}}
		if got := RottenFiles(m, said); len(got) > 0 {
			t.Errorf("if the map %s, one site makes %v rotten", name, got)
		}
		said[1] = protocol.FilesOfSite{Rotten: by(1, 3)}
		if got := RottenFiles(m, said); !slices.Contains(got, latest) || len(got) == len(slots) {
			t.Errorf("if the map %s, two sites make %v rotten, want the latest few", name, got)
		}
	}
}
