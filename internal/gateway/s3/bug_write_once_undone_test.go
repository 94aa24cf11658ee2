package s3

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// Write-once "binds every key, the root key too, and cannot be undone". An operator sets it before the first object arrives.
func TestAKeyCannotUndoWriteOnceByMakingTheBucketAgain(t *testing.T) {
	bug.Known(t, "write_once_undone")
	f := start(t)
	f.must(f.catalog.SetWriteOnce(t.Context(), bucket))
	key := f.key(map[string]catalog.Access{bucket: write})
	send := func(method, path string, body []byte) reply {
		return f.send(f.sign(f.request(method, path, body), key, time.Now()))
	}
	// It is as good to refuse these as to keep the setting.
	t.Log("removing the bucket:", send("DELETE", "", nil).Status, "; making it:", send("PUT", "", nil).Status)

	if got := send("PUT", "/k", []byte("first")); got.StatusCode != 200 {
		t.Fatalf("the first write got %s", got.Status)
	}
	if got := send("PUT", "/k", []byte("second")); got.StatusCode != 403 {
		t.Errorf("an overwrite in a bucket that was made write-once got %s", got.Status)
	}
	if got := send("DELETE", "/k", nil); got.StatusCode != 403 {
		t.Errorf("a delete in a bucket that was made write-once got %s", got.Status)
	}
}
