package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const threeSmallSites = fixture.SmallSites + " --sites 3"

// filesInTwoSites counts the files that each holder of a volume of two sites has there. It leaves out the volumes that have none.
func filesInTwoSites(t *testing.T, c *labtest.Cluster) map[volume.ID][]int {
	_, file := fixture.Stolen(c, "admin")
	counts := make(map[volume.ID][]int)
	for id, v := range c.Map().Volumes {
		if len(v.Sites) != 2 || v.Index(file.Site("c").ID) >= 0 { // one may have been opened before that site was missed
			continue
		}
		held := make([]int, len(v.Nodes))
		for p, node := range v.Nodes {
			site := file.Sites[file.Node(node).Site]
			identity, _ := fixture.Stolen(c, site.Gateways[0].Name)
			gateway := wire.NewClient(func() *topology.Cluster { return file }, site.ID, identity)
			list, err := protocol.NodeFiles.CallNode(t.Context(), gateway, wire.Control, node, new(protocol.FilesAfter))
			gateway.Close()
			c.Must(err)
			for _, slot := range list.Slots {
				if slot.Slot == (volume.Slot{Volume: id, Position: uint8(p)}) {
					held[p] += len(slot.Files)
				}
			}
		}
		if slices.Max(held) > 0 {
			counts[id] = held
		}
	}
	return counts
}

// wholeInTwoSites gives a volume of two sites that has files, once all its holders have them all.
func wholeInTwoSites(t *testing.T, c *labtest.Cluster) (v *volume.Volume) {
	c.Eventually("the files in two sites are whole", func() error {
		counts := filesInTwoSites(t, c)
		for id, held := range counts {
			if v = c.Map().Volumes[id]; slices.Min(held) != slices.Max(held) || !v.Open() {
				return fmt.Errorf("the holders of volume %d have %v files", id, held)
			}
		}
		if len(counts) == 0 {
			t.Fatal("no volume of two sites has a file")
		}
		return nil
	})
	return v
}

// The third site stays away, so that the segment is nowhere else.
func TestAVolumeOfTwoSitesIsRepaired(t *testing.T) {
	for name, lost := range map[string]int{"within its site": 1, "from the other site": 3} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, threeSmallSites, func(t *testing.T, c *labtest.Cluster) {
				doomed := showDeleteFromTwoSites(t, c)
				erased := c.Holders(wholeInTwoSites(t, c).ID, "a")[:lost]
				c.Lab("destroy", erased...)
				c.Lab("start", erased...)
				time.Sleep(5 * time.Second)
				wholeInTwoSites(t, c)
				loseLedgers(c, nil)
				fixture.RestoreMetadata(c)
				c.Must(isGone(t, c.Clients[0], doomed)())
			})
		})
	}
}

func TestARestoreFindsAVolumeOfTwoSites(t *testing.T) {
	labtest.Simulate(t, threeSmallSites+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		doomed := showDeleteFromTwoSites(t, c)
		was := wholeInTwoSites(t, c)
		c.Lab("destroy", fixture.Metadata(c)...)
		c.Lab("start", append(fixture.Metadata(c), "c")...)
		fixture.RestoreMetadata(c)
		if v := c.Map().Volumes[was.ID]; v == nil || v.Shape != was.Shape || !slices.Equal(v.Nodes, was.Nodes) {
			t.Errorf("volume %+v is restored as %+v", was, v)
		}
		c.Eventually("the delete stands", isGone(t, c.Clients[0], doomed))
		c.Healed()
	})
}

func TestAVolumeOfTwoSitesIsEmptiedAfterTheOutageAndLeavesADrainingSite(t *testing.T) {
	labtest.Simulate(t, threeSmallSites+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		doomed := showDeleteFromTwoSites(t, c)
		v := wholeInTwoSites(t, c)
		c.Lab("start", "c")
		fixture.AwaitWrites(t, c)
		fixture.PutEach(t, c, "later/", 3)
		if s := c.Healed(); s.ThreeSiteBytes > 0 {
			t.Errorf("the status has %d bytes to recode", s.ThreeSiteBytes)
		}
		c.Eventually("the segment is freed", func() error {
			if counts := filesInTwoSites(t, c); len(counts) > 0 {
				time.Sleep(10 * time.Second)
				return fmt.Errorf("the holders have %v files", counts)
			}
			return nil
		})

		c.AddSite("d")
		c.Must(c.Sim.SetSiteState("a", topology.Draining))
		c.Eventually("the volume has left", func() error {
			if now := c.Map().Volumes[v.ID]; now.Index(0) >= 0 || !now.Open() {
				return fmt.Errorf("it is %+v", now)
			}
			return nil
		})
		c.Must(isGone(t, c.Clients[1], doomed)())
	})
}
