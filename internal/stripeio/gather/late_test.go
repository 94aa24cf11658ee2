package gather_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// The first data part lies in site 0, which is late. So much of site 1 is busy that only site 0 could stand in for it.
func TestAReadWaitsForBusyHelpersRatherThanForALateSite(t *testing.T) {
	v := defaultVolume()
	var asked code.Set
	err := readParts(t, v, 2, code.Set{}, 1, func(_ *gather.Gatherer, task *gather.Task) {
		task.Slow, task.Late = v.Positions(0), v.Positions(1)
		task.Asking = func(helpers code.Set) func() { return func() { asked = asked.Union(helpers) } }
	})
	if err != nil || !asked.Intersect(v.Positions(0)).Empty() {
		t.Errorf("the read asked %v, and gave %v", asked, err)
	}
}

// The first data part lies in site 0, which takes a second to answer.
func TestAReadLeavesASiteOnlyIfItsProbesAreOverdueToo(t *testing.T) {
	for name, c := range map[string]struct{ overdue, afforded, leaves bool }{
		"the site is late": {true, true, true}, "it is only busy": {false, true, false}, "the budget is spent": {true, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := readParts(t, defaultVolume(), 2, code.Set{}, 1, func(g *gather.Gatherer, task *gather.Task) {
				far := g.Far
				g.Far = func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
					if q.From == 0 {
						if err := pace.Sleep(ctx, time.Second); err != nil {
							return nil, err
						}
					}
					return far(ctx, q)
				}
				g.Overdue = func(site topology.SiteID) bool { return c.overdue && site == 0 }
				task.Afford = func(int) bool { return c.afforded }
			})
			if took := time.Since(began); err != nil || took < time.Second != c.leaves {
				t.Errorf("%s: the read gave %v after %v", name, err, took)
			}
		})
	}
}

// The first data part lies on a node that is called slow.
func TestAReadGoesRoundASlowNodeOnlyIfThatIsPaidFor(t *testing.T) {
	for _, granted := range []bool{false, true} {
		var asked code.Set
		var charges []int
		err := readParts(t, defaultVolume(), 0, code.Set{}, 1, func(_ *gather.Gatherer, task *gather.Task) {
			task.Slow, task.Charged = code.SetOf(0), code.SetOf(0)
			task.Asking = func(helpers code.Set) func() { return func() { asked = asked.Union(helpers) } }
			task.Detour = func(calls int) bool {
				charges = append(charges, calls)
				return granted
			}
		})
		if err != nil || asked.Has(0) == granted || len(charges) != 1 || granted && charges[0] != asked.Len()-1 {
			t.Errorf("granted %t: the read asked %v, was charged %v, and gave %v", granted, asked, charges, err)
		}
	}
}
