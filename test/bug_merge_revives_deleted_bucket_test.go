package test

import (
	"net/http"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A bucket is deleted, and its unfinished upload ends with it. A merge into the sound group must not make it again.
func TestAMergeIntoASoundGroupLeavesADeletedBucketDeleted(t *testing.T) {
	bug.Known(t, "restore_group_ended_uploads")
	labtest.Simulate(t, "--reclaim-after 15m", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		bucket := func(method string) error {
			r, err := client.Do(ctx, load.Request{Method: method})
			if err == nil {
				err = r.Body.Close()
			}
			return err
		}
		upload, err := client.StartUpload(ctx, load.Object{Key: "unfinished", Size: 1e6})
		c.Must(err)
		c.Must(upload.SendParts(ctx, 1e6))
		c.Must(bucket(http.MethodDelete))
		if err := bucket(http.MethodHead); load.StatusOf(err) != http.StatusNotFound {
			t.Fatalf("the deleted bucket gives error %v", err)
		}

		c.Run("restore", "--no-backup", "--group", "catalog1")
		c.Healed()
		if err := bucket(http.MethodHead); load.StatusOf(err) != http.StatusNotFound {
			t.Fatalf("after the merge, the deleted bucket gives error %v", err)
		}
	})
}
