package metadata_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// An object is deleted, and every site but a frees it. The catalog then goes back to before the delete.
func TestARollbackLeavesNoGapOfADeletedObjectAndNothingToSetAside(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --reclaim-after 1s --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, deleted := t.Context(), c.Clients[0], load.Object{Key: "deleted", Size: 1e6}
		c.Must(client.Put(ctx, deleted))
		c.Stored = append(c.Stored, deleted)
		ref := fixture.StoredStripes(t, c)[0]
		v := c.Map().Volumes[ref.Volume]
		rollBack := c.CopyGroup("catalog1")
		c.Lab("kill", labtest.Names(c.Processes("healer", "a"))...)
		c.Eventually("", func() error { return client.Delete(ctx, deleted.Key) })
		c.Stored = nil
		c.Eventually("only a has the stripe", func() error {
			if n := fixture.FragmentsOf(t, c, ref, v); n != v.Width() {
				return fmt.Errorf("%d fragments are left", n)
			}
			return nil
		})

		fixture.GoBackUnnoticed(c, rollBack)
		c.Lab("start", labtest.Names(c.Processes("healer", ""))...)
		if r := fixture.RestoreMetadata(c, "--lost-objects"); r.SetAside > 0 {
			t.Errorf("the restore set aside an object that was deleted, and that nobody can read: %+v", r)
		}
		if err := fixture.SettledRead(t, c, c.Clients[0], deleted); load.StatusOf(err) != http.StatusNotFound {
			t.Fatalf("the deleted object gives %v", err)
		}
		const patience = time.Minute
		if s, healthy := fixture.StatusWithin(c, patience, func(s *report.Status) bool { return s.Healthy }); !healthy {
			t.Errorf("%v after the restore, the problems are %+v", patience, s.Problems)
		}
	})
}
