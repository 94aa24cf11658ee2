package test

import (
	"net/http"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A bucket is created and an upload is begun in the time that is lost. Neither has stored anything on the nodes.
func TestARestoreGivesBackABucketAndAnUploadThatHoldNothing(t *testing.T) {
	bug.Known(t, "restore_forgets_empty_bucket")
	labtest.Simulate(t, smallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, kept, empty := t.Context(), putSmall(t, c, "kept", 1)[0], clientOf(c, "empty", load.Credentials{})
		defer empty.Close()
		c.Must(empty.CreateBucket(ctx))
		_, err := c.Clients[0].StartUpload(ctx, load.Object{Key: "begun"})
		c.Must(err)
		eraseMembers(c, "catalog")
		restoreMetadata(c, "--no-backup")
		c.Must(settledRead(t, c, c.Clients[0], kept))
		if err := sendAndClose(ctx, empty, load.Request{Method: http.MethodHead}); err != nil {
			t.Errorf("the bucket gives %v", err)
		}
		if n := countOpenUploads(t, c.Clients[0]); n != 1 {
			t.Errorf("%d uploads are open", n)
		}
	})
}
