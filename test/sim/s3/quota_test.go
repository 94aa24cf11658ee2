package s3_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A quota may be passed by what is written in a few seconds. This client writes one part in ten seconds.
func TestUploadsInPartsPassAQuotaByNoMoreThanAFewSecondsOfWrites(t *testing.T) {
	const quota, size = 8_000_000, 6_000_000
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			return cat.Configure(ctx, labtest.Bucket, func(s *catalog.Settings) { s.Quota = quota })
		})
		time.Sleep(5 * time.Second)
		if err := client.Put(ctx, load.Object{Key: "too-large", Size: quota + 1}); load.StatusOf(err) != 403 {
			t.Fatalf("the quota is not in force: %v", err)
		}
		var open []*load.Upload
		for i := range 6 {
			u, err := client.StartUpload(ctx, load.Object{Key: fmt.Sprint("image", i), Seed: uint64(i), Size: size})
			if err == nil && u.SendParts(ctx, size) == nil {
				open = append(open, u)
			}
			time.Sleep(10 * time.Second)
		}
		var completions sync.WaitGroup
		var held atomic.Int64
		for _, u := range open {
			completions.Go(func() {
				if u.Complete(ctx) == nil {
					held.Add(size)
				}
			})
		}
		if completions.Wait(); held.Load() > quota+size {
			t.Errorf("the bucket holds %d bytes, with a quota of %d", held.Load(), quota)
		}
		if held.Load() == 0 {
			t.Error("the upload that fits was not completed")
		}
		time.Sleep(5 * time.Second)
		c.Must(client.Put(ctx, load.Object{Key: "rest", Size: quota - size})) // its parts no longer count
	})
}

func TestACompletedUploadCountsOnce(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			return cat.Configure(ctx, labtest.Bucket, func(s *catalog.Settings) { s.Quota = 1e6 })
		})
		for round := range time.Duration(12) { // each at another moment of the count
			u, err := client.StartUpload(ctx, load.Object{Key: "large", Size: 600e3})
			c.Must(err)
			c.Must(u.SendParts(ctx, 5<<20))
			time.Sleep(5*time.Second + round*170*time.Millisecond)
			c.Must(u.Complete(ctx))
			for range 25 {
				c.Must(client.Put(ctx, load.Object{Key: "small", Size: 10}))
				time.Sleep(100 * time.Millisecond)
			}
			c.Must(client.Delete(ctx, "large"))
			time.Sleep(6 * time.Second)
		}
	})
}
