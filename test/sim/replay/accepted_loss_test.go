package replay_test

import (
	"context"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// acceptLossUntil breaks a restore off at the first step that it begins after another.
func acceptLossUntil(t *testing.T, c *labtest.Cluster, last string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reached := false
	progress := func(step string, _, _ int) {
		if reached && step != last {
			cancel()
		}
		reached = reached || step == last
	}
	err := fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
		_, err := recovery.Restore(ctx, cluster, recovery.Options{AcceptLoss: true, Progress: progress})
		return err
	})
	if ctx.Err() == nil {
		t.Fatalf("it was not broken off, and gives %v", err)
	}
}

// wantMarksDistrusted fails if a search would give its key to a write from that time.
func wantMarksDistrusted(t *testing.T, c *labtest.Cluster, written time.Time) {
	fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
		f := catalog.Found{Entry: catalog.Entry{Bucket: labtest.Bucket, Object: &catalog.Object{Key: "gone"}}, Began: written}
		f.Object.Extents = []stripe.Extent{{Stripe: stripe.MakeBlob(0, written, 1).Stripe(0)}}
		vacant, err := cat.Vacant(t.Context(), f)
		if vacant {
			t.Error("the catalog is sure that a write from before the loss was never deleted")
		}
		return err
	})
}

func TestAnInterruptedRestoreForgetsNoLoss(t *testing.T) {
	t.Parallel()
	t.Run("of the log", func(t *testing.T) {
		labtest.Simulate(t, roomy, func(t *testing.T, c *labtest.Cluster) {
			eraseTheEnd(t, c)
			written := time.Now()
			fixture.EraseMembers(c, "catalog")
			acceptLossUntil(t, c, "storing it as a checkpoint")
			fixture.RestoreMetadata(c, "--accept-loss")
			wantMarksDistrusted(t, c, written)
		})
	})
	t.Run("of the map", func(t *testing.T) {
		labtest.Simulate(t, roomy, func(t *testing.T, c *labtest.Cluster) {
			time.Sleep(10 * time.Second) // for the roll
			eraseTheEnd(t, c)
			written := time.Now()
			fixture.EraseMembers(c, "map")
			c.Lab("start", ledgers(c)...)
			acceptLossUntil(t, c, "finding the volumes")
			fixture.RestoreMetadata(c)
			wantMarksDistrusted(t, c, written)

			// The ledgers had kept their disks. So the doubt about the log is over, and empty ones load it by themselves.
			time.Sleep(3 * time.Minute)
			fixture.EraseMembers(c, "catalog")
			c.Must(fixture.SettledRead(t, c, c.Clients[0], load.Object{Key: "written"}))
		})
	})
}

func TestALossThatIsAcceptedWithTheMapHoldsBackKeysAndBuckets(t *testing.T) {
	labtest.Simulate(t, roomy, func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		kept, after := load.Object{Key: "kept", Seed: 3, Size: 2e6}, load.Object{Key: "after", Seed: 4, Size: 10}
		c.Must(client.Put(ctx, kept))
		_, reader := newKey(t, c)
		time.Sleep(10 * time.Second) // for the roll
		eraseTheEnd(t, c)
		fixture.EraseMembers(c, "")
		fixture.RestoreMetadata(c, "--accept-loss")
		c.Eventually("a new object is stored", func() error { return client.Put(ctx, after) })
		if err := reader.Get(ctx, kept); load.StatusOf(err) != 403 {
			t.Errorf("a key that may have been revoked gets %v", err)
		}
		if err := client.Delete(ctx, kept.Key); load.StatusOf(err) != 403 {
			t.Errorf("a delete in a bucket that may have been write-once gets %v", err)
		}
		fixture.EraseMembers(c, "catalog")
		c.Must(fixture.SettledRead(t, c, client, after))
	})
}
