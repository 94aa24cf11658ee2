package gc_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestRulesAreCarriedOutWhileTheirOwnersSiteIsCutOff(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --lifecycle-day 5s --reclaim-after 2s", func(t *testing.T, c *labtest.Cluster) {
		ctx := t.Context()
		c.Fill(1e5, fixture.SmallObjects)
		doomed := []load.Object{{Key: "tmp/small", Size: 1000}, {Key: "tmp/large", Size: 3e6}}
		c.Must(c.Clients.PutAll(ctx, doomed, labtest.Batch).Err())
		fixture.ExpireAfterADay(t, c, "tmp/", "Enabled")
		wantExpired(t, c, "tmp/")
		c.Must(c.Clients.PutAll(ctx, doomed, labtest.Batch).Err())
		site, _, _ := strings.Cut(lifecycleShard(c.Status()).Owner, "-")
		c.Lab("cut", site)
		for i, name := range c.Sites {
			if name != site {
				c.Clients = c.Clients[i : i+1]
				break
			}
		}
		wantExpired(t, c, "tmp/")
		c.Verify(c.Clients)
	})
}

func TestTheStatusShowsABucketWhoseRulesAreBehind(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --lifecycle-day 1m --pack-after 20s", func(t *testing.T, c *labtest.Cluster) {
		awaitBacklog := func(buckets int64, seconds float64) {
			c.Await(fmt.Sprint("a backlog of ", buckets), func(s *report.Status) bool {
				return slices.ContainsFunc(s.Backlogs, func(b report.Backlog) bool {
					return b.Name == "lifecycle" && b.Waiting == buckets && b.OldestSeconds >= seconds
				})
			})
		}
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		c.Must(operator.PauseJob(t.Context(), "lifecycle", true))
		fixture.ExpireAfterADay(t, c, "tmp/", "Enabled")
		awaitBacklog(1, 5)
		c.Must(operator.PauseJob(t.Context(), "lifecycle", false))
		awaitBacklog(0, 0)
	})
}

func lifecycleShard(s *report.Status) (shard report.Shard) {
	for _, j := range s.Jobs {
		if j.Name == "lifecycle" && len(j.Shards) > 0 {
			return j.Shards[0]
		}
	}
	return shard
}

func wantExpired(t *testing.T, c *labtest.Cluster, prefix string) {
	t.Helper()
	c.Eventually("the objects expired", func() error {
		left, err := c.Clients[0].List(t.Context(), prefix)
		if len(left) > 0 {
			return fmt.Errorf("%d are left", len(left))
		}
		return err
	})
}

func TestExpiryKeepsUpWithTheTargetsWrites(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --lifecycle-day 5s", func(t *testing.T, c *labtest.Cluster) {
		const due = 6000
		var objects []*catalog.Object
		for i := range 2 * due { // every other one is not due yet
			objects = append(objects, &catalog.Object{Key: fmt.Sprint(i), Modified: time.Now().Add(time.Duration(2*(i%2)-1) * time.Hour)})
		}
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.Stock(t.Context(), labtest.Bucket, objects) })
		fixture.ExpireAfterADay(t, c, "", "Enabled")
		time.Sleep(due / 2000 * time.Second)
		left, err := c.Clients[0].List(t.Context(), "")
		if c.Must(err); len(left) != due {
			t.Errorf("%d of %d are still there", len(left)-due, due)
		}
	})
}
