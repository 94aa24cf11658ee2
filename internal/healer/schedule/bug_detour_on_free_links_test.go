package schedule_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	. "github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// With hour_worth at its default of zero, no byte crosses a link to spare a weak disk, whatever the links cost.
func TestNoDetourIsTakenWhileAnHourIsWorthNothing(t *testing.T) {
	bug.Known(t, "detour_on_free_links")
	for _, price := range []float64{0.02, 0} {
		s := site("local", 1)
		for from, links := range s.Cluster.Links {
			for to := range links {
				if from != to {
					links[to].PricePerGB = price
				}
			}
		}
		for i := range s.Nodes {
			s.Nodes[i].Rate = 200e6
		}
		holder(s, 0).State, holder(s, 1).State = health.Dead, health.Dead
		holder(s, 2).State, holder(s, 2).Rate = health.Weak, 20e6
		if d := Decide(s).Detour; d.Taken {
			t.Errorf("at %v dollars a GB, with hour_worth %v, repair takes %+v", price, s.Cluster.HourWorth, d)
		}
	}
}
