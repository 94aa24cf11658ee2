package pack_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"context"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
	"sync"
)

func TestVersionsOfOneKeyMayShareAStripe(t *testing.T) {
	labtest.Simulate(t, racing, func(t *testing.T, c *labtest.Cluster) {
		var writes sync.WaitGroup
		for i := range 12 {
			writes.Go(func() {
				for range 5 {
					if err := c.Clients[0].Put(t.Context(), load.Object{Key: "hot", Size: 10e3, Seed: uint64(i)}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		writes.Wait()
		if n := c.Logged("S3 request failed"); n > 0 {
			t.Errorf("%d requests failed", n)
		}
		c.Must(c.Clients[0].Delete(t.Context(), "hot"))
		awaitOverhead(t, c, 0)
	})
}

func TestClientsThatHangUpHarmNoOtherAndLeaveNothing(t *testing.T) {
	labtest.Simulate(t, racing, func(t *testing.T, c *labtest.Cluster) {
		var writes sync.WaitGroup
		var hasty []load.Object
		for i := range 150 {
			o := load.Object{Key: fmt.Sprint("hasty-", i), Size: 10e3}
			hasty = append(hasty, o)
			writes.Go(func() {
				time.Sleep(time.Duration(i%10) * 50 * time.Millisecond)
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i+1)*time.Millisecond)
				defer cancel()
				_ = c.Clients[0].Put(ctx, o)
			})
		}
		put(t, c, "patient", 100, 10e3, together)
		writes.Wait()
		time.Sleep(10 * time.Second)
		c.Verify(c.Clients)
		remove(t, c, slices.Concat(c.Stored, hasty))
		awaitOverhead(t, c, 0)
	})
}

func TestSharedStripesOfAnOutageAreRecodedAndFreed(t *testing.T) {
	labtest.Simulate(t, racing, func(t *testing.T, c *labtest.Cluster) {
		c.Lab("kill", "d")
		c.Await("three sites", func(s *report.Status) bool { return s.WriteSites == 3 })
		time.Sleep(10 * time.Second)
		put(t, c, "small", 100, 10e3, together)
		put(t, c, "large", 12, 1.5e6, together)
		c.Lab("start", "d")
		c.Await("recoded", func(s *report.Status) bool { return s.Healthy && s.ThreeSiteBytes == 0 })
		c.Verify(c.Clients)
		remove(t, c, slices.Clone(c.Stored))
		awaitOverhead(t, c, 0)
	})
}

func TestAWriteOncePackIsMergedWithNoWarning(t *testing.T) {
	labtest.Simulate(t, "--pack-after 20s --grace-period 20s --in-memory", func(t *testing.T, c *labtest.Cluster) {
		c.Run("bucket", "write-once", labtest.Bucket)
		for _, n := range []int{40, 400} {
			put(t, c, fmt.Sprint(n), n, 20e3, together)
			c.Await("the old stripes freed", func(s *report.Status) bool {
				if len(s.Problems) > 0 {
					t.Log(s.Problems)
				}
				if fixture.Warns(s, report.ErasingWriteOnce) || fixture.Warns(s, report.ConflictingWriteOnce) {
					t.Fatal(s.Problems)
				}
				return float64(s.FragmentBytes) < 1.75*float64(load.TotalSize(c.Stored))
			})
		}
		c.Verify(c.Clients)
	})
}
