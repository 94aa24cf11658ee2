package repair_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestThreeSiteWritesAreRecodedToFour(t *testing.T) {
	const budget = 5e6
	// With one gateway in a site, the recoder has the whole budget to break.
	labtest.Simulate(t, "--gateways-per-site 1 --reclaim-after 1s", func(t *testing.T, c *labtest.Cluster) {
		ctx, backup := t.Context(), filepath.Join(t.TempDir(), "backup")
		out, majority := c.Sites[3], c.At(c.Sites[:3]...)
		c.Fill(20e6, labtest.Mixed)
		straddling, large := load.Object{Key: "straddling", Size: 8e6}, load.Object{Key: "large", Size: 90e6}
		upload, err := majority[0].StartUpload(ctx, straddling)
		c.Must(err)
		c.Must(upload.SendPart(ctx, 5<<20))

		c.Lab("cut", out)
		c.Eventually("a write on three sites", func() error { return majority[0].Put(ctx, load.Object{Key: "probe", Size: 1}) })
		c.Must(errors.Join(upload.SendParts(ctx, 5<<20), upload.Complete(ctx), majority[0].Put(ctx, large)))
		c.Stored = append(c.Stored, straddling, large)
		c.FillAt(majority, 20e6, labtest.Mixed)
		fixture.WriteOddObjects(t, c, "narrow")
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		c.Run("backup", backup)
		fixture.SetBudget(c, budget)
		objects, narrow := c.Stored, c.Status().ThreeSiteBytes
		described := heads(t, c, objects)

		traffic, finishRead := c.Load(majority), readSlowly(t, c, large)
		c.Lab("join", out)
		joined := time.Now()
		var readings []labtest.Reading
		s := c.Await("nothing on three sites", func(s *report.Status) bool {
			if readings = append(readings, fixture.RepairReading(c)); time.Since(joined) < 6*fixture.DeadAfter && fixture.RepairSent(s) > 0 {
				// The examination of write-once garbage shares repair's budget, and here has a byte's stripe to compare.
				billed := billedByCause(t, c)
				if sent := fixture.RepairSent(s); billed[bill.Recoding] > 0 || sent > min(billed[bill.Checks], 1000) {
					t.Fatalf("recoding began %s after the site was back: %d bytes count as repair, and the bill has %v", time.Since(joined), sent, billed)
				}
			}
			return s.Healthy && s.ThreeSiteBytes == 0
		})
		traffic.StopClean()
		c.Must(finishRead())
		c.Note("recoded %d bytes, and sent %d", narrow, fixture.RepairSent(s))
		fixture.AtMost(t, "recoding's share of the budget in the busiest 5 s", fixture.Busiest(t, readings)/budget, 1.05)
		fixture.AtMost(t, "bytes recoded per byte that the links count as repair", float64(narrow)/float64(fixture.RepairSent(s)), 1)
		sent, billed := sentOnceStill(c), billedByCause(t, c)
		fixture.AtMost(t, "bytes that count as repair, for each billed as recoding or checks", float64(sent)/float64(billed[bill.Recoding]+billed[bill.Checks]), 1.01)
		// Rebalancing may copy a slot meanwhile, which is one read and one write inside a site. A witness reads a byte of each stripe.
		n := s.Repair.MovedBytes
		witnessed := min(max(s.Repair.DiskBytes-2*n, 0), n, s.StripesByMissing[0])
		if s.Repair.Totals != (report.Totals{MovedBytes: n, SameSiteBytes: n, DiskBytes: 2*n + witnessed}) {
			t.Errorf("nothing was lost, yet repair counts %+v", s.Repair.Totals)
		}
		if got := heads(t, c, objects); !maps.Equal(got, described) {
			t.Fatalf("the objects were\n%v\nand after recoding are\n%v", described, got)
		}

		// The backup names stripes that are gone now.
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, backup)
		c.Healed()
		if got := heads(t, c, objects); !maps.Equal(got, described) {
			t.Fatalf("the objects were\n%v\nand after a restore are\n%v", described, got)
		}

		c.Healed()
		c.Lab("cut", c.Sites[1])
		c.Lab("destroy", c.Nodes(c.Sites[0])[0], c.Nodes(c.Sites[2])[0])
		c.Verify(c.At(c.Sites[0], c.Sites[2], out))
	})
}

func billedByCause(t *testing.T, c *labtest.Cluster) map[bill.Cause]int64 {
	operator, err := c.Admin()
	c.Must(err)
	defer operator.Close()
	statement, err := operator.Bill(t.Context(), 0)
	c.Must(err)
	billed := make(map[bill.Cause]int64)
	for _, item := range statement.Causes {
		billed[bill.Cause(item.Name)] = item.Bytes
	}
	return billed
}

func heads(t *testing.T, c *labtest.Cluster, objects []load.Object) map[string]string {
	described := make(map[string]string)
	for _, o := range objects {
		r, err := c.Clients[0].Do(t.Context(), load.Request{Method: http.MethodHead, Key: o.Key})
		c.Must(err)
		r.Body.Close()
		h := r.Header
		described[o.Key] = fmt.Sprint(r.ContentLength, h["Etag"], h["Last-Modified"], h["Content-Type"], h["X-Amz-Meta-Band"])
	}
	return described
}

// readSlowly starts a download that only trickles until finish is called.
func readSlowly(t *testing.T, c *labtest.Cluster, o load.Object) (finish func() error) {
	r, err := c.Clients[1].Do(t.Context(), load.Request{Method: http.MethodGet, Key: o.Key})
	c.Must(err)
	hurry, done := make(chan struct{}), make(chan error, 1)
	go func() {
		defer r.Body.Close()
		done <- o.Verify(trickle{r.Body, hurry}, 0, o.Size)
	}()
	return func() error {
		close(hurry)
		return <-done
	}
}

type trickle struct {
	io.Reader
	hurry chan struct{}
}

func (t trickle) Read(p []byte) (int, error) {
	select {
	case <-t.hurry:
	case <-time.After(100 * time.Millisecond):
		p = p[:min(len(p), 16<<10)]
	}
	return t.Reader.Read(p)
}

// sentOnceStill gives the bytes that count as repair, when the bill has had time to catch up. Checks go on after recoding has ended.
func sentOnceStill(c *labtest.Cluster) (sent int64) {
	const billTrails = 3 * time.Second
	since := time.Now()
	c.Await("repair's count stands still", func(s *report.Status) bool {
		if now := fixture.RepairSent(s); now != sent {
			sent, since = now, time.Now()
		}
		return time.Since(since) >= billTrails
	})
	return sent
}
