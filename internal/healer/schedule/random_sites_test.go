package schedule_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	. "github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

// Racks, machines and disks of uneven sizes, through deaths, weak disks and changes of the placement.
func TestRebalancingEndsAndSpoilsNoRackInAnySite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		r := rand.New(rand.NewPCG(seed, 1))
		c := simulate.Uniform("local", 4, 16+r.IntN(30), 2, 15e12, 0)
		c.Placement = []topology.Placement{topology.Spread, topology.Pairs}[r.IntN(2)]
		racks, machines := 5+r.IntN(6), 1+r.IntN(3)
		for i, n := range c.Sites[0].Nodes {
			rack := i
			if i >= racks {
				rack = r.IntN(racks)
			}
			n.Rack, n.Addr = fmt.Sprint("r", rack), fmt.Sprintf("m%d-%d:%d", rack, r.IntN(machines), 7500+i)
			n.Capacity *= int64(1 + r.IntN(2)*int(seed%2))
		}
		a := newArchive(c)
		a.write(40 + r.IntN(200))
		excess := func(nodes []topology.NodeID) (over int) {
			inRack := make(map[string]int)
			for _, id := range nodes {
				if n := c.Node(id); n.Site == 0 {
					inRack[n.Rack]++
					over = max(over, inRack[n.Rack]-2)
				}
			}
			return over
		}
		rest := func(when string) {
			for round := 0; ; round++ {
				a.measure()
				seals := Decide(a.Site).Seals
				if len(seals) == 0 {
					return
				} else if round > 1500 {
					t.Errorf("seed %d, %v, %s: it still moves %+v", seed, c.Placement, when, seals[0])
					return
				}
				for _, seal := range seals {
					was := a.volumes[seal.Volume]
					sealed := was.Seal(0, seal.Moves)
					is, _ := sealed.Swap(0, sealed.Epoch, volume.Findings{})
					if err := is.Check(); err != nil {
						t.Fatalf("seed %d, %s: %v", seed, when, err)
					}
					if seal.Moves[0].Rebalance && !is.Shape.Whole() && excess(is.Nodes) > excess(was.Nodes) && racks > 5 {
						t.Errorf("seed %d, %v, %s: %+v puts a third fragment in a rack", seed, c.Placement, when, seal)
					}
					a.set(is)
				}
			}
		}
		rest("at first")
		for range 4 {
			n := &a.Nodes[r.IntN(len(a.Nodes))]
			switch r.IntN(3) {
			case 0:
				n.State = health.Dead
				rest("after a death")
				n.State = health.Up
			case 1:
				n.State = health.Weak
			default:
				c.Placement = map[topology.Placement]topology.Placement{topology.Spread: topology.Pairs, topology.Pairs: topology.Spread}[c.Placement]
			}
			rest("later")
		}
	}
}
