package schedule

import (
	"maps"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestWhoLeads(t *testing.T) {
	type counts = map[topology.NodeID]int
	const slow = 9
	for name, c := range map[string]struct {
		batch   Burden
		holders []topology.NodeID
		want    counts
	}{
		"busy batches stay with their holders":    {Burden{Weight: 1, Intake: 16}, []topology.NodeID{1, 2}, counts{1: 4, 2: 4}},
		"a slow holder leads only if it must":     {Burden{Weight: 1, Intake: 16}, []topology.NodeID{slow, 1}, counts{1: 4}},
		"a slow holder leads if it must":          {Burden{Weight: 1, Intake: 16}, []topology.NodeID{slow}, counts{slow: 4}},
		"waiting batches go to prompt helpers":    {Burden{Weight: 0.125, Intake: 10}, []topology.NodeID{1}, counts{1: 7, 5: 7, 6: 7}},
		"one too large for any memory still goes": {Burden{Weight: 1, Intake: 100}, []topology.NodeID{1}, counts{1: 1, 5: 1, 6: 1}},
	} {
		l, got := Leads{Memory: 72, Prompt: func(n topology.NodeID) bool { return n != slow }}, counts{}
		pick := func() (topology.NodeID, bool) { return l.Pick(c.batch, c.holders, []topology.NodeID{5, slow, 6}) }
		for range 100 {
			if lead, room := pick(); room {
				l.Add(lead, c.batch, 1)
				got[lead]++
			}
		}
		if !maps.Equal(got, c.want) {
			t.Errorf("%s: they lead %v, want %v", name, got, c.want)
		}
		holder := c.holders[len(c.holders)-1]
		l.Add(holder, c.batch, -1)
		if lead, room := pick(); lead != holder || !room {
			t.Errorf("%s: the holder has ended a batch, but the next is for %d (room: %t)", name, lead, room)
		}
	}
}
