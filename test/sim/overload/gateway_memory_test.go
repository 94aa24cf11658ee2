package overload_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A copy needs memory for downloads and memory for uploads. If some copies hold the one while they wait for the other,
// and the rest do the reverse, none ever ends, and no other client of that gateway gets any memory either.
func TestManyCopiesAtOnceAllEndAndStopNoOtherClient(t *testing.T) {
	const flags = "--gateway-memory 2GiB --link 0 --nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --gateways-per-site 1"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		const copies = 32
		client := c.Clients[0]
		image := load.Object{Key: "image", Size: 60e6, Parts: load.Together} // in eight parts, as the aws CLI sends it
		c.Must(client.Put(t.Context(), image))

		ctx, hangUp := context.WithCancel(t.Context())
		var copying sync.WaitGroup
		defer copying.Wait()
		defer hangUp()
		var answered atomic.Int64
		for i := range copies {
			copying.Go(func() {
				answer, err := client.Do(ctx, load.Request{
					Method: http.MethodPut, Key: fmt.Sprint("copy-", i),
					Header: http.Header{"X-Amz-Copy-Source": {labtest.Bucket + "/" + image.Key}},
				})
				if err == nil {
					answer.Body.Close()
				}
				if err == nil || load.StatusOf(err) == http.StatusServiceUnavailable { // SlowDown is an answer too
					answered.Add(1)
				}
			})
		}
		for end := time.Now().Add(3 * time.Minute); answered.Load() < copies && time.Now().Before(end); {
			time.Sleep(time.Second)
		}
		if n := answered.Load(); n < copies {
			t.Errorf("after three minutes, %d of %d copies have no answer", copies-n, copies)
		}

		soon := func(what string, request func(context.Context, load.Object) error, o load.Object) {
			limited, cancel := context.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			if err := request(limited, o); err != nil {
				t.Errorf("another client's %s: %v", what, err)
			}
		}
		soon("GET", client.Get, image)
		soon("PUT", client.Put, load.Object{Key: "other", Size: 16 << 20})
	})
}

// slowUploadBody gives 40 kB a second, which is just above the least pace that a gateway allows.
type slowUploadBody struct{ ctx context.Context }

func (b slowUploadBody) Read(p []byte) (int, error) {
	select {
	case <-b.ctx.Done():
		return 0, b.ctx.Err()
	case <-time.After(100 * time.Millisecond):
		n := min(len(p), 4000)
		clear(p[:n])
		return n, nil
	}
}

// A hundred slow uploads are 4 MB a second in all: no flood, but a field station on a poor line.
func TestOneKeysSlowUploadsLeaveRoomForOtherKeys(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		key := catalog.NewAccessKey("", map[string]catalog.Access{labtest.Bucket + "/station/": catalog.AddOnly})
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.CreateAccessKey(t.Context(), key) })
		f := c.File()
		station := load.NewClient(f.Gateways[0].URL, labtest.Bucket, load.Credentials{AccessKey: key.ID, SecretKey: key.Secret, Region: f.Region})
		station.DialWith(c.Sim.DialS3(f.Gateways[0].Site))
		defer station.Close()
		c.Must(station.Put(t.Context(), load.Object{Key: "station/first", Size: 1e6}))

		ctx, stop := context.WithCancel(t.Context())
		var uploads sync.WaitGroup
		defer uploads.Wait()
		defer stop()
		for i := range 100 {
			uploads.Go(func() {
				r := load.Request{Method: http.MethodPut, Key: fmt.Sprint("station/", i), Body: slowUploadBody{ctx}, Size: 60e6}
				if answer, err := station.Do(ctx, r); err == nil {
					answer.Body.Close()
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(5 * time.Second)

		limited, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		if err := c.Clients[0].Put(limited, load.Object{Key: "other", Size: 20e6}); err != nil {
			t.Errorf("another key's upload of 20 MB, after %v: %v", time.Since(began), err)
		}
	})
}

// Each key leaves the next a quarter of what it found, so a few together hold all.
func TestSeveralKeysSlowUploadsShutNoOtherKeyOut(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --gateway-memory 2GiB", func(t *testing.T, c *labtest.Cluster) {
		ctx, stop := context.WithCancel(t.Context())
		var uploads sync.WaitGroup
		defer uploads.Wait()
		defer stop()
		var slowedDown, failed atomic.Int64
		f := c.File()
		for k := range 4 {
			key := catalog.NewAccessKey("", map[string]catalog.Access{labtest.Bucket + "/station/": catalog.AddOnly})
			fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.CreateAccessKey(t.Context(), key) })
			station := load.NewClient(f.Gateways[0].URL, labtest.Bucket, load.Credentials{AccessKey: key.ID, SecretKey: key.Secret, Region: f.Region})
			station.DialWith(c.Sim.DialS3(f.Gateways[0].Site))
			defer station.Close()
			c.Eventually("", func() error { return station.Put(ctx, load.Object{Key: fmt.Sprint("station/first", k), Size: 10}) })
			for i := range 6 {
				uploads.Go(func() {
					answer, err := station.Do(ctx, load.Request{Method: http.MethodPut, Key: fmt.Sprint("station/", k, i), Body: slowUploadBody{ctx}, Size: 16 << 20})
					if err == nil {
						answer.Body.Close()
					} else if load.StatusOf(err) == http.StatusServiceUnavailable {
						slowedDown.Add(1)
					} else if ctx.Err() == nil {
						failed.Add(1)
					}
				})
				time.Sleep(50 * time.Millisecond)
			}
			time.Sleep(7 * time.Second)
		}

		limited, cancel := context.WithTimeout(ctx, 15*time.Second)
		defer cancel()
		if err := c.Clients[0].Put(limited, load.Object{Key: "other", Size: 16 << 20}); err != nil {
			t.Errorf("another key's upload: %v", err)
		}
		if slowedDown.Load() > 3 || failed.Load() > 0 {
			t.Errorf("to let three keys in, %d uploads were told to slow down, and %d failed otherwise", slowedDown.Load(), failed.Load())
		}
	})
}
