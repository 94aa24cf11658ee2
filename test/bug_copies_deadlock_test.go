package test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A copy needs memory for downloads and memory for uploads. If some copies hold the one while they wait for the other,
// and the rest do the reverse, none ever ends, and no other client of that gateway gets any memory either.
func TestManyCopiesAtOnceAllEndAndStopNoOtherClient(t *testing.T) {
	bug.Known(t, "copies_deadlock")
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
