package test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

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
	bug.Known(t, "slow_uploads_starve_others")
	labtest.Simulate(t, idlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		key := catalog.NewAccessKey("", map[string]catalog.Access{labtest.Bucket + "/station/": catalog.AddOnly})
		editCatalog(c, func(cat *catalog.Catalog) error { return cat.CreateAccessKey(t.Context(), key) })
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
