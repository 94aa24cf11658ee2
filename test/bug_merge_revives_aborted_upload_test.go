package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Aborts race with completions in a write-once bucket. Where the abort won and the completion got 404, a merge into
// the sound group must not make an object, which nobody could then delete.
func TestAMergeDoesNotCompleteAnAbortedUploadInAWriteOnceBucket(t *testing.T) {
	bug.Known(t, "restore_group_ended_uploads")
	labtest.Simulate(t, "--grace-period 168h", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		var aborted []string
		for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 20 * time.Millisecond {
			o := load.Object{Key: fmt.Sprint("scene-", delay), Size: 1e5}
			upload, err := client.StartUpload(ctx, o)
			c.Must(err)
			c.Must(upload.SendParts(ctx, o.Size))
			completed := make(chan error)
			go func() { completed <- upload.Complete(ctx) }()
			time.Sleep(delay)
			if abort, completion := upload.Abort(ctx), <-completed; abort == nil && load.StatusOf(completion) == http.StatusNotFound {
				aborted = append(aborted, o.Key)
			}
		}
		if len(aborted) == 0 {
			t.Fatal("no abort won")
		}
		time.Sleep(30 * time.Second) // far longer than reclaim_after

		c.Run("restore", "--no-backup", "--group", "catalog1")
		c.Healed()
		for _, key := range aborted {
			if err := client.Get(ctx, load.Object{Key: key, Size: 1e5}); load.StatusOf(err) != http.StatusNotFound {
				t.Errorf("%s was aborted, and its completion refused, but a read gives error %v", key, err)
			}
		}
	})
}
