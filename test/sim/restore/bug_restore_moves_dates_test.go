package restore_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A slow PUT replaces a version that was written after it began. The catalog is lost when its verdict has been freed.
func TestARestoreKeepsAnObjectsDateWithoutAVerdict(t *testing.T) {
	bug.Known(t, "restore_moves_dates")
	labtest.Simulate(t, fixture.FreesVerdictsSoon+" --abandon-after 20s", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		first, last := load.Object{Key: "scene", Seed: 1, Size: 100e3}, load.Object{Key: "scene", Seed: 2, Size: 300e3}
		date := func(h http.Header) (string, error) {
			answer, err := client.Do(ctx, load.Request{Method: http.MethodHead, Key: last.Key, Header: h})
			if err != nil {
				return "", err
			}
			return answer.Header.Get("Last-Modified"), answer.Body.Close()
		}
		fixture.PutSmall(t, c, "other", 1)
		finish := fixture.PutHeldAtItsEnd(t, client, last, nil)
		c.Must(client.Put(ctx, first))
		cached, err := date(nil)
		c.Must(err)
		time.Sleep(2 * time.Second)
		c.Must(finish())
		want, err := date(nil)
		c.Must(err)
		now := time.Now()
		c.Await("none of those verdicts", func(*report.Status) bool { return !fixture.KeepsVerdictsBefore(t, c, now, 4) })

		fixture.EraseMembers(c, "catalog1")
		fixture.RestoreMetadata(c, "--no-backup")
		c.Must(fixture.SettledRead(t, c, client, last))
		if got, err := date(http.Header{"If-Modified-Since": {cached}}); got != want {
			t.Errorf("the object was of %s. A client that has the version of %s is told %q, %v", want, cached, got, err)
		}
	})
}
