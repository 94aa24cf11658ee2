package gc_test

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The catalog forgets within a day why they are garbage, and their grace period lasts a week.
func TestThePackedCopiesOfWriteOnceObjectsRaiseNoAlarmWhileTheyWait(t *testing.T) {
	labtest.Simulate(t, "--pack-after 1s --audit-every 10s --abandon-after 20s --grace-period 5m --spares 0 --in-memory", func(t *testing.T, c *labtest.Cluster) {
		const copies = 160 // more than is usual in a quarantine
		c.Run("bucket", "write-once", labtest.Bucket)
		for i := range copies {
			c.Stored = append(c.Stored, load.Object{Key: fmt.Sprint(i), Size: 1000, Seed: uint64(i)})
		}
		c.Must(c.Clients.PutAll(t.Context(), c.Stored, load.Batch{Workers: 4}).Err())
		c.Await("the copies reprieved", func(s *report.Status) bool { return s.Sites[0].Unreferenced.WriteOnce > copies-stripe.Crowd })
		time.Sleep(20 * time.Second) // they are examined every 5 s, as the grace period is short
		ledgers := fixture.DialAs(c, "admin", 1)
		defer ledgers.Close()
		c.Must(catalog.New([]*clientv3.Client{ledgers}).WithClock(dayLater{}).Prune(t.Context()))
		if s, warns := fixture.StatusWithin(c, 35*time.Second, func(s *report.Status) bool { return len(s.Problems) > 0 }); warns {
			t.Errorf("%+v, and in one site %+v", s.Problems, s.Sites[0].Unreferenced)
		}
	})
}
