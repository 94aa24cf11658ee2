package traffic_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

const fewNodes = "--nodes-per-site 12 --racks-per-site 6 --link 0 "

// crossedToRead gives the bytes between sites for each byte that site a reads.
func crossedToRead(t *testing.T, c *labtest.Cluster, objects []load.Object) float64 {
	before := c.Meter().Total
	c.Must(c.At("a").GetAll(t.Context(), objects, labtest.Batch).Err())
	return float64(c.Meter().Total-before) / float64(load.TotalSize(objects))
}

func TestTheDiskCacheOutlastsAPowerCutAndNoReadDependsOnIt(t *testing.T) {
	labtest.Simulate(t, fewNodes+"--disk-cache 64MB --in-memory", func(t *testing.T, c *labtest.Cluster) {
		objects, gateways := c.Fill(16e6, load.Sizes{Large: 2e6}), labtest.Names(c.Processes("gateway", "a"))
		expectHits := func(when string) {
			t.Helper()
			if crossed := crossedToRead(t, c, objects); crossed > 0.03 {
				t.Errorf("%s, %.3f crossed for each byte read", when, crossed)
			}
		}
		if crossed := crossedToRead(t, c, objects); crossed < 0.5 {
			t.Fatalf("only %.3f crossed with an empty cache", crossed)
		}
		expectHits("at the second read")

		time.Sleep(6 * time.Second) // for the cache to be synced
		c.Must(c.Sim.PowerCut(rand.New(rand.NewPCG(1, 1)), gateways...))
		c.Lab("start", gateways...)
		time.Sleep(5 * time.Second)
		expectHits("after a power cut")

		c.Sim.Disk(gateways[0]).SetHung(true)
		c.Sim.Disk(gateways[1]).SetFailed(true)
		began := time.Now()
		if crossed := crossedToRead(t, c, objects); crossed < 0.5 || time.Since(began) > 4*time.Second {
			t.Errorf("with a hung disk and a failed one, %.3f crossed in %v", crossed, time.Since(began))
		}
		c.Sim.Disk(gateways[0]).Resume()
		c.Sim.Disk(gateways[1]).Resume()
		time.Sleep(time.Second)
		expectHits("with the disks back")
	})
}

func TestAPrefixIsFetchedAheadOfAJob(t *testing.T) {
	labtest.Simulate(t, fewNodes+"--disk-cache 8MB", func(t *testing.T, c *labtest.Cluster) {
		job, tooLarge := load.Dataset("job", 1, 8e6, load.Sizes{Large: 2e6}), load.Dataset("large", 2, 60e6, load.Sizes{Large: 30e6})
		c.Must(errors.Join(c.At("b").PutAll(t.Context(), job, labtest.Batch).Err(), c.At("b").PutAll(t.Context(), tooLarge, labtest.Batch).Err()))
		operator, err := c.Sim.Admin()
		c.Must(err)
		defer operator.Close()
		fetch := func(prefix string) (admin.Prefetched, error) {
			p := admin.Prefetch{Bucket: labtest.Bucket, Prefix: prefix, Sites: operator.Cluster().Sites[:1], Hold: time.Hour}
			return operator.Prefetch(t.Context(), p, func(admin.Prefetched) {})
		}
		fetched, err := fetch("job")
		if err != nil || fetched.Objects != int64(len(job)) || fetched.LeftOutBytes > 0 {
			t.Fatalf("%+v, %v", fetched, err)
		}
		before := c.Meter().Total
		if again, err := fetch("job"); again != fetched || err != nil || c.Meter().Total-before > 400e3 {
			t.Errorf("a second time: %+v, %v, and %d bytes crossed", again, err, c.Meter().Total-before)
		}
		if got, err := fetch("large"); got.LeftOutBytes < 20e6 || err != nil {
			t.Errorf("of more than fits: %+v, %v", got, err)
		}
		if crossed := crossedToRead(t, c, job); crossed > 0.03 {
			t.Errorf("%.3f crossed for each byte that the job read", crossed)
		}
		caches, err := operator.Caches(t.Context())
		c.Must(err)
		var hit, missed int64
		for _, g := range caches.Gateways {
			hit, missed = hit+g.DiskHitBytes, missed+g.MissedBytes
		}
		if hit != fetched.HeldBytes || missed != 0 {
			t.Errorf("%d bytes are held, and the gateways report %d hit and %d missed", fetched.HeldBytes, hit, missed)
		}
	})
}
