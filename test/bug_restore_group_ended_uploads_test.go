package test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The group has lost nothing, and knows that each of these has ended. A merge must not bring any of them back.
func TestAMergeIntoASoundGroupRevivesNothingThatHasEnded(t *testing.T) {
	bug.Known(t, "restore_group_ended_uploads")
	t.Parallel()
	o := load.Object{Key: "draft", Seed: 1, Size: 300e3}
	beginUpload := func(t *testing.T, c *labtest.Cluster) *load.Upload {
		time.Sleep(20 * time.Second) // past the healers' first pruning; the next is ten minutes later
		u, err := c.Clients[0].StartUpload(t.Context(), o)
		c.Must(err)
		c.Must(u.SendParts(t.Context(), 5<<20))
		return u
	}
	merge := func(t *testing.T, c *labtest.Cluster) error {
		time.Sleep(5 * time.Second)
		restoreMetadata(c, "--no-backup", "--group", "catalog1")
		return settledRead(t, c, c.Clients[0], o)
	}
	deleteBucket := load.Request{Method: http.MethodDelete}

	t.Run("a deleted bucket", func(t *testing.T) {
		labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			beginUpload(t, c)
			c.Must(sendAndClose(t.Context(), c.Clients[0], deleteBucket))
			_ = merge(t, c)
			if err := sendAndClose(t.Context(), c.Clients[0], load.Request{Method: http.MethodHead}); load.StatusOf(err) != http.StatusNotFound {
				t.Errorf("the deleted bucket is back: a HEAD gives %v", err)
			}
		})
	})
	t.Run("a deleted bucket that the backup has", func(t *testing.T) {
		labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			backup := filepath.Join(t.TempDir(), "backup")
			c.Run("backup", backup)
			c.Must(sendAndClose(t.Context(), c.Clients[0], deleteBucket))
			restoreMetadata(c, backup, "--group", "catalog1")
			_ = settledRead(t, c, c.Clients[0], o)
			if err := sendAndClose(t.Context(), c.Clients[0], load.Request{Method: http.MethodHead}); load.StatusOf(err) != http.StatusNotFound {
				t.Errorf("the deleted bucket is back: a HEAD gives %v", err)
			}
		})
	})
	t.Run("an earlier bucket's upload", func(t *testing.T) {
		labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			u := beginUpload(t, c)
			c.Must(errors.Join(sendAndClose(t.Context(), c.Clients[0], deleteBucket), c.Clients[0].CreateBucket(t.Context())))
			_ = merge(t, c)
			if n := countOpenUploads(t, c.Clients[0]); n > 0 {
				t.Errorf("the new bucket lists %d uploads of the deleted one, and completing it gives %v", n, u.Complete(t.Context()))
			}
		})
	})
	t.Run("an aborted upload in a write-once bucket", func(t *testing.T) {
		labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			c.Run("bucket", "write-once", labtest.Bucket, "--yes")
			c.Must(beginUpload(t, c).Abort(t.Context()))
			_ = merge(t, c)
			if n := countOpenUploads(t, c.Clients[0]); n > 0 {
				t.Errorf("%d aborted uploads are open again", n)
			}
		})
	})
	t.Run("a refused completion in a write-once bucket", func(t *testing.T) {
		labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
			ctx, client := t.Context(), c.Clients[0]
			c.Run("bucket", "write-once", labtest.Bucket, "--yes")
			u := beginUpload(t, c)
			answer, err := client.Do(ctx, load.Request{Method: http.MethodGet, Query: url.Values{"uploads": {""}}})
			c.Must(err)
			listed, _ := io.ReadAll(answer.Body)
			answer.Body.Close()
			id := regexp.MustCompile(`<UploadId>(\w+)<`).FindSubmatch(listed)[1]
			data, _ := io.ReadAll(o.Reader(0, o.Size))
			list := fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum(data))
			err = sendAndClose(ctx, client, load.Request{
				Method: http.MethodPost, Key: o.Key, Query: url.Values{"uploadId": {string(id)}},
				Header: http.Header{"If-Match": {"*"}}, Body: bytes.NewReader(list), Size: int64(len(list)),
			})
			if load.StatusOf(err) != http.StatusNotFound {
				t.Fatalf("the completion got %v", err)
			}
			c.Must(u.Abort(ctx))
			if err := merge(t, c); load.StatusOf(err) != http.StatusNotFound {
				t.Errorf("an upload that was refused and aborted is now an object: a read gives %v, and a delete %v", err, client.Delete(ctx, o.Key))
			}
		})
	})
}
