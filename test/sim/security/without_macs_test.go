package security_test

import (
	"math"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestDataWithoutMACsIsFetchedIntoTheCacheWhileASiteIsOut(t *testing.T) {
	const shape = "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --local-parities 2 --gateways-per-site 2 --disk-cache 64MB"
	labtest.Simulate(t, shape, func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "forged", Seed: 1, Size: 6e6}
		uploadInParts(t, c, c.Clients[0], o)
		forgeOwnFragment(t, c, o)
		client := replaceRootKey(c)
		c.Lab("cut", c.Sites[3])
		time.Sleep(15 * time.Second)
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		p := admin.Prefetch{Bucket: labtest.Bucket, Sites: operator.Cluster().Sites[:1], Hold: time.Hour}
		if fetched, err := operator.Prefetch(t.Context(), p, func(admin.Prefetched) {}); err != nil || fetched.HeldBytes == 0 {
			t.Errorf("%+v was fetched: %v", fetched, err)
		}
		c.Must(readNothingWrong(t, client, o))
	})
}

func TestASlowSiteDelaysReadsWithoutMACsLittleMoreThanOthers(t *testing.T) {
	bug.Known(t, "first_read_waits_for_late_nodes")
	besideASlowSite(t, func(t *testing.T, without, with float64) {
		fixture.AtMost(t, "seconds more without MACs", without-with, 1)
	})
}

func TestAReadWithoutMACsWaitsForASlowSiteOnceMoreAtMost(t *testing.T) {
	besideASlowSite(t, func(t *testing.T, without, with float64) {
		fixture.AtMost(t, "more waits without MACs", math.Floor(without)-math.Floor(with), 1)
	})
}

// besideASlowSite gives check the seconds of a read without MACs and of one with, while a site's nodes are a second late.
func besideASlowSite(t *testing.T, check func(t *testing.T, without, with float64)) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		without, with := load.Object{Key: "without", Size: 6e6}, load.Object{Key: "with", Size: 6e6}
		uploadInParts(t, c, c.Clients[0], without)
		client := replaceRootKey(c)
		uploadInParts(t, c, client, with)
		c.Must(c.Sim.Slow(time.Second, c.Nodes("d")...))
		seconds := func(o load.Object) float64 {
			began := time.Now()
			c.Must(client.Get(t.Context(), o))
			return time.Since(began).Seconds()
		}
		check(t, seconds(without), seconds(with))
	})
}

func uploadInParts(t *testing.T, c *labtest.Cluster, client *load.Client, o load.Object) {
	u, err := client.StartUpload(t.Context(), o)
	c.Must(err)
	c.Must(u.SendParts(t.Context(), 5<<20))
	c.Must(u.Complete(t.Context()))
}
