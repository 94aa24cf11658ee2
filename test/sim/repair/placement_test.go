package repair_test

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// larger is more flags for these clusters, such as --nodes-per-site 300. It is off because 1,200 nodes need real processes and a
// large machine. Set it after changing placement. See journal/placement.md.
var larger = os.Getenv("REGROW_TEST_LARGER")

var thinImages = load.Sizes{Large: 4e6, Thin: true}

const smallDisks = "--squeeze --node-capacity 32MiB --link 200Mbit --gateways-per-site 1 --scrub-rate 1B --audit-every 1000h --reclaim-after 2s "

func TestWritesGoOnAfterARackIsLostAtFourFifthsFull(t *testing.T) {
	labtest.Simulate(t, smallDisks+larger, func(t *testing.T, c *labtest.Cluster) {
		site := c.Sites[0]
		for s := labtest.Site(c.Status(), site); s.Used < s.Capacity*80/100; s = labtest.Site(c.Status(), site) {
			c.Fill(max(2*(s.Capacity*80/100-s.Used), 4e6), thinImages) // a site keeps 0.4 of each byte
		}
		before := labtest.Site(c.Healed(), site)
		c.Lab("destroy", c.Rack(site, 0)...)
		c.AwaitState("dead", c.Rack(site, 0)...)
		c.Fill(before.Room/4, thinImages)
		after := labtest.Site(c.Healed(), site)
		c.Note("%d of %d bytes were used with room for %d, and now %d of %d with room for %d, for %.0f s",
			before.Used, before.Capacity, before.Room, after.Used, after.Capacity, after.Room, after.RoomSeconds)
		if after.Used < after.Capacity*90/100 || after.Room < before.Room/2 || after.RoomSeconds == 0 {
			t.Error("want the survivors over 90% full, and most of the room left")
		}
		for i := range c.Clients {
			c.FillAt(c.Clients[i:i+1], 4e6, thinImages)
		}
		if s := c.Status(); s.ThreeSiteBytes > 0 || s.WritesRefused != "" {
			t.Errorf("%d bytes are on three sites, and writes are refused: %q", s.ThreeSiteBytes, s.WritesRefused)
		}
	})
}

func TestWritesStopWhileARackCanStillBeRebuilt(t *testing.T) {
	labtest.Simulate(t, smallDisks, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e9, thinImages)
		for {
			o := c.Fresh(4e6, thinImages)[0]
			err := c.Clients[0].Put(t.Context(), o)
			if load.StatusOf(err) == http.StatusInsufficientStorage {
				break
			}
			c.Must(err)
			c.Stored = append(c.Stored, o)
			time.Sleep(time.Second)
		}
		site := labtest.Site(c.Status(), c.Sites[0])
		if full := float64(site.Used) / float64(site.Capacity); full < 0.83 || full > 0.85 || site.Room != 0 {
			t.Fatalf("writes stop at %.3f full with room for %d, want 96%% of 14 nodes in 16", full, site.Room)
		}
	})
}

// openSlots counts each node's slots in the coded volumes that gateways write to. Those are its share of the writes.
func openSlots(c *labtest.Cluster, site string) map[string]int {
	file, err := topology.Load(filepath.Join(c.Dir, "cluster.yaml"))
	c.Must(err)
	writable, err := placement.NewHealth(file, map[topology.SiteID]placement.View{0: {}, 1: {}, 2: {}, 3: {}}).Writable(c.Map().Volumes)
	c.Must(err)
	byNode := make(map[string]int)
	for _, v := range writable {
		for _, name := range c.Holders(v.ID, site) {
			byNode[name]++
		}
	}
	return byNode
}

func TestABulkDeleteAndAnEmptyDiskLeaveFewOpenSlots(t *testing.T) {
	labtest.Simulate(t, smallDisks+"--nodes-per-site 48 --node-capacity 48MiB "+larger, func(t *testing.T, c *labtest.Cluster) {
		site, nodes := c.Sites[0], int64(len(c.Nodes(c.Sites[0])))
		mean := max(2, 16*12/int(nodes)) // with as many volumes open as are wanted
		c.Fill(nodes*50e6, thinImages)

		replaced := c.Nodes(site)[0]
		c.Lab("destroy", replaced)
		c.AwaitState("dead", replaced)
		c.Healed()
		c.Lab("start", replaced)
		c.AwaitState("up", replaced)
		// share gives the empty disk's slots in the volumes from this one on, over the mean disk's.
		share := func(first int) float64 {
			made, on := 0, 0
			for _, v := range c.Map().Volumes {
				if int(v.ID) >= first {
					made++
					if slices.Contains(c.Holders(v.ID, site), replaced) {
						on++
					}
				}
			}
			c.Note("the empty disk is in %d of %d new volumes", on, made)
			return float64(on) / (float64(made) * 12 / float64(nodes))
		}
		before := len(c.Map().Volumes)
		c.Fill(nodes*12e6, thinImages) // it starts with no open slots, and first catches up with its peers
		caughtUp, open := len(c.Map().Volumes), openSlots(c, site)[replaced]
		c.Fill(nodes*20e6, thinImages)
		if open = max(open, openSlots(c, site)[replaced]); share(before) < 1 || share(caughtUp) > 2.2 || open > mean+3 {
			t.Errorf("it had %d open slots; want it to fill faster than its peers, and no more than about twice as fast", open)
		}

		c.Must(c.Clients.DeleteAll(t.Context(), c.Stored, labtest.Batch).Err())
		c.Stored, before = nil, len(c.Map().Volumes)
		c.Await("the space freed", func(s *report.Status) bool { return s.StoredBytes < nodes*2e6 }) // but for failed attempts
		for range 3 {
			c.Fill(nodes*6e6, thinImages)
			most := slices.Max(slices.Collect(maps.Values(openSlots(c, site))))
			said := fmt.Sprintf("after the delete, one node has %d open slots, and %d volumes have been added to %d", most, len(c.Map().Volumes)-before, before)
			if c.Note("%s", said); most > mean+3 || len(c.Map().Volumes) > before {
				t.Error(said)
			}
		}
		c.Verify(c.Clients)
	})
}

// A full archive is emptied while two nodes are stopped. The other disks of their site then hold nothing, so there is room.
func TestDeletesMakeRoomWhileTwoNodesAreStopped(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --node-capacity 16MiB --dead-after 15m", func(t *testing.T, c *labtest.Cluster) {
		stored := c.Clients.PutAll(t.Context(), c.Fresh(240e6, load.Sizes{Large: 1e6}), load.Batch{Workers: 2}).Acknowledged()
		c.Await("a full archive", func(s *report.Status) bool { return s.WritesRefused != "" })
		c.Lab("kill", c.Nodes("b")[:2]...)
		for _, o := range stored {
			c.Must(c.Clients[0].Delete(t.Context(), o.Key))
		}
		c.Await("the other disks empty", func(s *report.Status) bool { return labtest.Site(s, "b").Used < 8<<20 })
		time.Sleep(10 * time.Second)

		if err := c.Clients.PutAll(t.Context(), c.Fresh(load.TotalSize(stored)/4, load.Sizes{Large: 1e6}), load.Batch{Workers: 2}).Err(); err != nil {
			site := labtest.Site(c.Status(), "b")
			t.Fatalf("site b uses %d of %d bytes, and writes give: %.300v", site.Used, site.Capacity, err)
		}
	})
}

func TestAFullArchiveIsNotHealthy(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --node-capacity 8MiB --reclaim-after 2s", func(t *testing.T, c *labtest.Cluster) {
		var stored []load.Object
		var s *report.Status
		c.Eventually("a full archive", func() error {
			stored = append(stored, c.Clients.PutAll(t.Context(), c.Fresh(20e6, load.Sizes{Large: 1e6}), load.Batch{Workers: 2}).Acknowledged()...)
			s = c.Status()
			if !strings.Contains(s.WritesRefused, stripe.ErrNoSpace.Error()) {
				return errors.New("it takes more")
			}
			return nil
		})
		if s.Healthy || !fixture.Warns(s, "archive-full") {
			t.Errorf("writes are refused (%s), healthy is %t, and the problems are %+v", s.WritesRefused, s.Healthy, s.Problems)
		}
		c.Must(c.Clients.DeleteAll(t.Context(), stored, labtest.Batch).Err())
		c.Healed()
	})
}

// deleteBesideCrowdedDisks has other files take all the room of some sites' disks, and then deletes an object at each gateway.
func deleteBesideCrowdedDisks(t *testing.T, flags string, sites []string, reserve bool, judge func(t *testing.T, c *labtest.Cluster, deleted error, stays bool)) {
	labtest.Simulate(t, "--nodes-per-site 8 --fragments-per-site 4 --gateways-per-site 1 --reclaim-after 1h "+flags, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(int64(len(c.Clients))*300e3, load.Sizes{Large: 300e3})
		for _, site := range sites {
			for _, node := range c.Processes("node", site) {
				c.Sim.Disk(node.Name).SetCrowded(true)
				if !reserve { // as when it has been used up
					c.Must(os.Truncate(filepath.Join(node.Dir, "reserve"), 0))
				}
			}
		}
		c.Await("a full archive", func(s *report.Status) bool { return fixture.Warns(s, "archive-full") })
		time.Sleep(5 * time.Second)
		for i, client := range c.Clients {
			deleted := client.Delete(t.Context(), c.Stored[i].Key)
			judge(t, c, deleted, client.Get(t.Context(), c.Stored[i]) == nil)
		}
	})
}

func wantDeleted(t *testing.T, _ *labtest.Cluster, deleted error, stays bool) {
	if deleted != nil || stays {
		t.Errorf("the delete gave %v, and the object stays is %t", deleted, stays)
	}
}

func TestDeletesGoOnWhileOneSitesDisksHaveNoByteLeft(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]string{"copies": "", "coded": "--copies-up-to 0"} {
		t.Run(name, func(t *testing.T) { deleteBesideCrowdedDisks(t, flags, []string{"b"}, false, wantDeleted) })
	}
}

func TestDeletesGoOnWhileTwoSitesDisksHaveNoByteLeft(t *testing.T) {
	deleteBesideCrowdedDisks(t, "", []string{"b", "c"}, true, wantDeleted)
}

func TestADeleteThatNoThreeSitesCanRecordIsNotMade(t *testing.T) {
	deleteBesideCrowdedDisks(t, "", []string{"b", "c"}, false, func(t *testing.T, c *labtest.Cluster, deleted error, stays bool) {
		if stays != (deleted != nil) {
			t.Errorf("the delete gave %v, and the object stays is %t", deleted, stays)
		}
		goOn := func(p report.Problem) bool { return strings.Contains(p.Text, "deletes go on") }
		if problems := c.Status().Problems; slices.ContainsFunc(problems, goOn) != (deleted == nil) {
			t.Errorf("the delete gave %v, and the status says %+v", deleted, problems)
		}
	})
}
