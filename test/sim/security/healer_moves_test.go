package security_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAHealerThatKeepsMovingItsSlotsHoldsUpNoOtherSitesRepair(t *testing.T) {
	repairBesideMovingSlots(t, fixture.TinySites, 0)
}

// lateEnough makes a listing take longer than the second between two of the thief's moves, as a large volume's may.
const lateEnough = 1200 * time.Millisecond

func TestNorDoesItHoldUpARepairThatTakesSeconds(t *testing.T) {
	repairBesideMovingSlots(t, fixture.TinySites, lateEnough)
}

// The thief keeps changing two of its own nodes' places in a volume that site b has to repair.
func repairBesideMovingSlots(t *testing.T, flags string, nodesLateBy time.Duration) {
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		v := c.Map().Volumes[fixture.StoredStripes(t, c)[0].Volume]
		if nodesLateBy > 0 {
			c.Lab("slow", append(c.Nodes("b"), "--by", nodesLateBy.String())...)
		}
		usurp(t, c, func(ctx context.Context, u usurper) {
			own, lost := v.Index(0)*v.Width(), v.Index(1)*v.Width()
			c.Lab("destroy", c.Holders(v.ID, "b")[0])
			for began := time.Now(); u.Snapshot().Volumes[v.ID].Nodes[lost] == v.Nodes[lost]; {
				if time.Since(began) > 30*time.Second {
					t.Error("site b's slot has no new holder")
					return
				}
				u.change(ctx, v, func(v *volume.Volume) *volume.Volume {
					next := *v
					next.Epoch, next.Moved, next.Nodes = v.Epoch+1, v.Epoch+1, slices.Clone(v.Nodes)
					next.Nodes[own], next.Nodes[own+1] = v.Nodes[own+1], v.Nodes[own]
					return &next
				})
			}
		})
	})
}
