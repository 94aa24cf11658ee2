package gc_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestSpaceComesBack(t *testing.T) {
	labtest.Simulate(t, "--reclaim-after 2s --abandon-after 15s --audit-every 5s", spaceComesBack)
}

func spaceComesBack(t *testing.T, c *labtest.Cluster) {
	ctx, client := t.Context(), c.Clients[0]
	c.Fill(30e6, labtest.Mixed)
	kept := used(c.Status())
	awaitReturn := func(after string) {
		t.Helper()
		s := c.Await("space back after "+after, func(s *report.Status) bool { return used(s) <= kept+kept/20 })
		c.Note("%d bytes are used against %d, beside a log of %+v in one site", used(s), kept, s.Sites[0].Log)
	}

	doomed := c.Fresh(600e6, load.Sizes{Large: 10e6, SmallShare: 0.5})
	before := diskBlocks(c)
	c.Must(c.Clients.PutAll(ctx, doomed, labtest.Batch).Err())
	grown := diskBlocks(c) - before
	c.Must(c.Clients.DeleteAll(ctx, doomed, labtest.Batch).Err())
	awaitReturn("deletes")
	c.Eventually("space back on the real disks", func() error {
		if left := diskBlocks(c) - before; left > grown/10 {
			return fmt.Errorf("%d of %d bytes are still taken", left, grown)
		}
		return nil
	})

	for seed := range uint64(4) {
		c.Must(c.Clients[seed].Put(ctx, load.Object{Key: "overwritten", Seed: seed, Size: 20e6}))
	}
	last := load.Object{Key: "overwritten", Seed: 4, Size: 100}
	c.Must(client.Put(ctx, last))
	c.Stored = append(c.Stored, last)
	awaitReturn("overwrites")

	unfinished := load.Object{Key: "unfinished", Size: 200e6}
	upload, err := client.StartUpload(ctx, load.Object{Key: unfinished.Key, Size: 30e6})
	c.Must(err)
	c.Must(upload.SendParts(ctx, 8<<20))
	c.Must(upload.Abort(ctx))
	awaitReturn("an aborted multipart upload")

	// sendHalf breaks off a PUT once some of it has reached the nodes.
	sendHalf := func(then func()) {
		body, feed := io.Pipe()
		answer := make(chan error, 1)
		go func() {
			_, err := client.Do(ctx, load.Request{Method: http.MethodPut, Key: unfinished.Key, Body: body, Size: unfinished.Size})
			body.Close()
			answer <- err
		}()
		_, err := io.Copy(feed, unfinished.Reader(0, unfinished.Size/2))
		c.Must(err)
		c.Await("stripes of the unfinished PUT", func(s *report.Status) bool { return used(s) > kept+30e6 })
		then()
		feed.CloseWithError(errors.New("the client gave up"))
		if <-answer == nil {
			t.Fatal("half an upload was acknowledged")
		}
	}
	sendHalf(func() {})
	awaitReturn("a client that gave up")
	gateway := c.Processes("gateway", c.Sites[0])[0].Name
	sendHalf(func() { c.Lab("kill", gateway) })
	c.Lab("start", gateway)
	awaitReturn("a gateway that died in mid-write")

	c.Verify(c.Clients)
	for _, o := range []load.Object{doomed[0], unfinished} {
		if err := client.Get(ctx, o); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("%s should be absent: %v", o.Key, err)
		}
	}
}

func used(s *report.Status) (bytes int64) {
	for _, site := range s.Sites {
		bytes += site.Used
	}
	return bytes
}

// diskBlocks is the space that the nodes' folders really take.
func diskBlocks(c *labtest.Cluster) (bytes int64) {
	for _, p := range c.Processes("node", "") {
		_ = filepath.WalkDir(p.Dir, func(path string, _ fs.DirEntry, _ error) error {
			var stat syscall.Stat_t
			if syscall.Stat(path, &stat) == nil { // files come and go
				bytes += stat.Blocks * 512
			}
			return nil
		})
	}
	return bytes
}
