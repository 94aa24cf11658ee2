package security_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestWriteOnceDataThatLacksARecordWaitsForAnOperator(t *testing.T) {
	const grace = 20 * time.Second
	labtest.Simulate(t, fixture.Eager+" --grace-period 20s", func(t *testing.T, c *labtest.Cluster) {
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		inParts := load.Object{Key: "lost/parts", Size: 9e6, Thin: true, Parts: load.Together}
		c.Stored = append(fixture.PutEach(t, c, "lost/", 1), inParts)
		c.Must(c.Clients[0].Put(t.Context(), inParts))
		waits := func(s *report.Status) bool {
			return !slices.ContainsFunc(s.Sites, func(site report.Site) bool {
				return !slices.ContainsFunc(s.Problems, func(p report.Problem) bool {
					return p.Kind == report.UnreferencedWriteOnce && p.Subject == site.Name
				})
			})
		}

		fixture.LoseRecords(t, c, "lost/", true)
		c.Await("every site waits", waits)
		time.Sleep(3 * grace)
		if s := c.Status(); !waits(s) || !slices.Equal(s.Check.WriteOnce, fixture.PathsOf(c.Stored...)) {
			t.Fatalf("the status names %v, with the problems %+v", s.Check.WriteOnce, s.Problems)
		}
		fixture.RestoreMetadata(c, "--lost-objects")
		c.Verify(c.Clients)
		c.Await("nothing waits", reprieves(0))

		fixture.LoseRecords(t, c, "lost/", true)
		c.Await("every site waits again", waits)
		time.Sleep(grace)
		c.Run("reclaim", "resume")
		c.Await("they are erased", func(s *report.Status) bool { return s.StoredBytes == 0 && len(s.Problems) == 0 })
	})
}
