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

func TestOneSitesRottenSegmentCountsIfNoOtherHolderAnswers(t *testing.T) {
	shape := code.Shape{Profile: "mbr", Sites: 3, PerSite: 4}.Copies()
	v := &volume.Volume{ID: 1, Shape: shape, Sites: []topology.SiteID{0, 1, 2}}
	for i := range 3 * shape.Width() {
		v.Nodes = append(v.Nodes, topology.NodeID(i+1))
	}
	byAll := []protocol.HeldFile{{Volume: v.ID, Entry: stripe.Entry{ID: stripe.ID{stripe.FirstLedgerByte}}, By: v.Everywhere()}}
	said := map[topology.SiteID]protocol.FilesOfSite{0: {Rotten: byAll}, 1: {Silent: v.Nodes}, 2: {Silent: v.Nodes}}
	if got := RottenFiles(Layout{Volumes: map[volume.ID]*volume.Volume{v.ID: v}}, said); len(got) != 1 {
		t.Errorf("%v are rotten", got)
	}
}

// The third site lacks the file.
func TestACodedSegmentIsHiddenOnlyIfSilentHoldersCouldMakeItReadable(t *testing.T) {
	v := &volume.Volume{ID: 1, Shape: code.Shape{Profile: "local", Sites: 3, PerSite: 10}, Sites: []topology.SiteID{0, 1, 2}}
	for i := range 3 * v.Shape.Width() {
		v.Nodes = append(v.Nodes, topology.NodeID(i+1))
	}
	has := func(firstByte byte, by code.Set) protocol.FilesOfSite {
		return protocol.FilesOfSite{Held: []protocol.HeldFile{{Volume: v.ID, Entry: stripe.Entry{ID: stripe.Blob{firstByte}.Stripe(stripe.FirstReserved)}, By: by}}}
	}
	all, silent := has(stripe.FirstLedgerByte, v.Everywhere()), protocol.FilesOfSite{Silent: v.Nodes}
	for name, k := range map[string]struct {
		first, second protocol.FilesOfSite
		want          int
	}{
		"the second site is silent":   {all, silent, 1},
		"it has the file too":         {all, all, 0},
		"most of its holders lack it": {all, protocol.FilesOfSite{Silent: v.Nodes[12:14]}, 0},
		"one node makes it up":        {has(stripe.FirstLedgerByte, code.SetOf(0)), silent, 0},
		"it is a merged segment":      {has(stripe.FirstLedgerByte+1, v.Everywhere()), silent, 0},
	} {
		said := map[topology.SiteID]protocol.FilesOfSite{0: k.first, 1: k.second, 2: {}}
		if got := HiddenSegments(Layout{Volumes: map[volume.ID]*volume.Volume{v.ID: v}}, said); len(got) != k.want {
			t.Errorf("if %s, %v are hidden", name, got)
		}
	}
}
