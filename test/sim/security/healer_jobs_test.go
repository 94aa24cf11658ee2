package security_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// buryAll has a healer of site a bury each new stripe that it sees, until stop is called. That fails the test if it saw none, or any is dead.
func buryAll(t *testing.T, c *labtest.Cluster) (stop func()) {
	ledgers := fixture.DialAs(c, "a-healer1", 1)
	records, nodes := catalog.New([]*clientv3.Client{ledgers}), nodesAsHealer(t, c)
	volumes := make(map[volume.ID]*volume.Volume)
	for id, v := range c.Map().Volumes {
		if v.Index(0) >= 0 && !v.Shape.Whole() {
			volumes[id] = v
		}
	}
	var thief sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	seen := make(map[stripe.ID]bool)
	thief.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, ref := range listIn(ctx, nodes, volumes) {
				if seen[ref.ID] {
					continue
				}
				seen[ref.ID] = true
				thief.Go(func() {
					if dead, _ := records.Settle(ctx, []stripe.ID{ref.ID}, time.Time{}); len(dead) > 0 {
						t.Errorf("the healer has buried stripe %v", ref.ID)
					}
				})
			}
		}
	})
	return func() {
		cancel()
		thief.Wait()
		ledgers.Close()
		if len(seen) == 0 {
			t.Error("the healer saw no stripe")
		}
	}
}

func pauseJob(t *testing.T, c *labtest.Cluster, name string, paused bool) {
	operator, err := c.Admin()
	c.Must(err)
	defer operator.Close()
	c.Must(operator.PauseJob(t.Context(), name, paused))
}

// putCrowd writes enough small objects for a pack, and leaves packing paused.
func putCrowd(t *testing.T, c *labtest.Cluster) {
	pauseJob(t, c, "pack", true)
	time.Sleep(2 * time.Second)
	for i := range 2 * stripe.Crowd {
		c.Stored = append(c.Stored, load.Object{Key: fmt.Sprint("small/", i), Size: 10e3, Seed: uint64(i)})
	}
	c.Must(c.At("b").PutAll(t.Context(), c.Stored, load.Batch{Workers: 24}).Err())
	time.Sleep(3 * time.Second)
}

func awaitPacking(t *testing.T, c *labtest.Cluster) {
	pauseJob(t, c, "pack", false)
	for range 5 {
		time.Sleep(5 * time.Second)
		refs, volumes := fixture.StoredStripes(t, c), c.Map().Volumes
		if slices.ContainsFunc(refs, func(ref stripe.Ref) bool { return !volumes[ref.Volume].Shape.Whole() }) {
			return
		}
	}
	t.Error("nothing is packed")
}

const packingLab = fixture.TinySites + " --pack-after 1s"

func TestAHealerThatBuriesAllItSeesStopsNoPacking(t *testing.T) {
	labtest.Simulate(t, packingLab, func(t *testing.T, c *labtest.Cluster) {
		putCrowd(t, c)
		defer buryAll(t, c)()
		awaitPacking(t, c)
		c.Verify(c.At("d"))
	})
}

func TestAHealerThatClosesEveryVolumeStopsNoPacking(t *testing.T) {
	labtest.Simulate(t, packingLab, func(t *testing.T, c *labtest.Cluster) {
		putCrowd(t, c)
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...) // or a pack could slip into a volume that they ask for
		usurp(t, c, func(ctx context.Context, u usurper) {
			var thief sync.WaitGroup
			defer thief.Wait()
			ctx, stop := context.WithCancel(ctx)
			defer stop()
			thief.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
					for _, v := range u.Snapshot().Volumes {
						if v.Open() && v.Index(0) >= 0 {
							u.change(ctx, v, func(v *volume.Volume) *volume.Volume { return v.Seal(0, nil) })
						}
					}
				}
			})
			time.Sleep(5 * time.Second)
			awaitPacking(t, c)
		})
		c.Verify(c.At("d"))
	})
}

func TestAHealerThatBuriesAllItSeesStopsNoRecoding(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		pauseJob(t, c, "recode", true)
		c.Lab("cut", "a")
		c.Stored = []load.Object{{Key: "narrow", Size: 40e6}}
		c.Eventually("a write on three sites", func() error { return c.At("b")[0].Put(t.Context(), load.Object{Key: "probe", Size: 1}) })
		c.Must(c.At("b")[0].Put(t.Context(), c.Stored[0]))
		c.Lab("join", "a")
		c.Healed()
		fixture.SetBudget(c, 5e6)          // so that its first stripe is seen well before its commit
		time.Sleep(10 * fixture.DeadAfter) // for which a site must be back
		defer buryAll(t, c)()
		pauseJob(t, c, "recode", false)
		c.Await("nothing on three sites", func(s *report.Status) bool { return s.ThreeSiteBytes == 0 })
		c.Verify(c.At("d"))
	})
}

// A burial does not wait for a hung gateway, or that would stop all repair. Its writes are safe again as soon as it runs.
func TestAGatewayThatHasHungProtectsItsWritesAgainAtOnce(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		ledgers := fixture.DialAs(c, "a-healer1", 1)
		defer ledgers.Close()
		c.Lab("pause", "b-gateway1")
		unwritten := []stripe.ID{stripe.NewBlob(0, time.Now()).Stripe(0)}
		if dead, err := catalog.New([]*clientv3.Client{ledgers}).Settle(t.Context(), unwritten, time.Time{}); len(dead) == 0 {
			t.Fatalf("beside a hung gateway nothing is buried: %v", err)
		}
		c.Lab("resume", "b-gateway1")
		time.Sleep(5 * time.Second)
		defer buryAll(t, c)()
		finish := fixture.PutHeldAtItsEnd(t, c.At("b")[0], load.Object{Key: "slow", Size: 40e6}, nil)
		time.Sleep(2 * time.Second)
		c.Must(finish())
	})
}

func TestAHealerThatClosesEveryVolumeStopsNoRecoding(t *testing.T) {
	bug.Known(t, "healer_stops_recoding")
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		pauseJob(t, c, "recode", true)
		c.Lab("cut", "a")
		c.Stored = []load.Object{{Key: "narrow", Size: 10e6}}
		c.Eventually("a write on three sites", func() error { return c.At("b")[0].Put(t.Context(), c.Stored[0]) })
		c.Lab("join", "a")
		c.Healed()
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
		usurp(t, c, func(ctx context.Context, u usurper) {
			var thief sync.WaitGroup
			defer thief.Wait()
			ctx, stop := context.WithCancel(ctx)
			defer stop()
			thief.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
					for _, v := range u.Snapshot().Volumes {
						if v.Open() && v.Index(0) >= 0 {
							u.change(ctx, v, func(v *volume.Volume) *volume.Volume { return v.Seal(0, nil) })
						}
					}
				}
			})
			time.Sleep(5 * time.Second)
			pauseJob(t, c, "recode", false)
			time.Sleep(12 * fixture.DeadAfter) // twice as long as a site must be back for
			volumes := c.Map().Volumes
			if slices.ContainsFunc(fixture.StoredStripes(t, c), func(ref stripe.Ref) bool { return len(volumes[ref.Volume].Sites) < 4 }) {
				t.Error("the object is still on three sites")
			}
		})
	})
}
