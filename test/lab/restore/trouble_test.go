package restore_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A paused node holds each run up for some seconds after it has closed the group.
func TestAnInterruptedRestoreLeavesASoundGroupOpen(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.SmallAndSlowToFree)...)
	kept := fixture.PutSmall(t, c, "kept", 20)[0]
	_, keyed := fixture.NewKey(t, c)
	c.Lab("pause", c.Nodes("b")[0])
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		cmd := exec.Command(labtest.Binary(t), "restore", "--no-backup", "--group", "catalog1", "--group", "map", "--dir", c.Dir)
		c.Must(cmd.Start())
		c.Eventually("the group is closed", func() error {
			if err := c.Clients[0].Get(t.Context(), kept); load.StatusOf(err) != http.StatusServiceUnavailable {
				return fmt.Errorf("a read gives %v", err)
			}
			return nil
		})
		if c.Must(cmd.Process.Signal(signal)); cmd.Wait() == nil {
			t.Fatal("the restore finished")
		}
		c.Await("every group is open", fixture.MembersUp(5))
		fixture.PutSmall(t, c, signal.String(), 5)
	}
	c.Lab("resume", c.Nodes("b")[0])
	if r := fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1"); r.AccessKeys != 0 || r.Kept < len(c.Stored) {
		t.Fatalf("%+v", r)
	}
	c.Healed()
	c.Verify(c.Clients)
	c.Must(keyed.Get(t.Context(), kept))
}

// A key that was revoked before the copy and the backup is no reason to doubt the others.
func TestKeysStillWorkIfNoRevocationWasLost(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.SmallAndSlowToFree)...)
	ctx, old, backup := t.Context(), filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "backup")
	revokedID, revoked := fixture.NewKey(t, c)
	_, good := fixture.NewKey(t, c)
	c.Run("backup", old)
	c.Run("key", "revoke", revokedID)
	c.Run("backup", backup)
	rollBack := c.CopyGroup("catalog1")
	kept := fixture.PutSmall(t, c, "lost", 20)[0]
	erase := func() { fixture.EraseMembers(c, "catalog1") }
	for i, step := range []struct {
		lose        func()
		file        string
		unconfirmed int
	}{{rollBack, old, 0}, {erase, backup, 0}, {func() {}, old, 1}} {
		step.lose()
		c.Await("", func(s *report.Status) bool { return s.Metadata[1].Quorum })
		// By the last step the group has forgotten the revoked key, and the old backup brings it back.
		if r := fixture.RestoreMetadata(c, step.file, "--group", "catalog1"); r.AccessKeys != step.unconfirmed {
			t.Fatalf("step %d: %+v", i, r)
		}
		c.Eventually("the good key works", func() error { return good.Get(ctx, kept) })
		if err := revoked.Get(ctx, kept); load.StatusOf(err) != http.StatusForbidden {
			t.Fatalf("step %d: the revoked key gets %v", i, err)
		}
		c.Run("bucket", "write-once", labtest.Bucket, "--yes") // which waits until the nodes have a token of the new era
	}
}

// Two disks in each of two sites stay from a pilot. They have its tokens, and in the second round its data too.
func TestDisksFromAnEarlierClusterFenceNothing(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.SmallAndSlowToFree)...)
	left := slices.Concat(c.Nodes("a")[:2], c.Nodes("b")[:2])
	all := labtest.Names(slices.DeleteFunc(c.Processes("", ""), func(p labtest.Process) bool { return p.Role == "link" }))
	wiped := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return slices.Contains(left, name) })
	for _, withData := range []bool{false, true} {
		for range 3 { // each waits for a token, and those go round the nodes
			c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		}
		c.Lab("kill", all...)
		c.Lab("destroy", wiped...)
		if withData { // with which no cluster is founded
			c.Lab("start", wiped...)
		} else {
			c.Lab("start", all...)
		}
		c.Eventually("a new cluster", func() error { return c.Clients[0].CreateBucket(t.Context()) })
		c.Lab("start", left...)
		c.Stored = nil
		c.Healed()
		fixture.PutSmall(t, c, "new", 100)
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		if s := c.Healed(); !fixture.MembersUp(5)(s) {
			t.Fatalf("%+v", s.Metadata)
		}
		c.Verify(c.Clients)
	}
}

func TestARestoreLiftsAFenceWhoseEvidenceWasWiped(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.SmallAndSlowToFree)...)
	kept := fixture.PutSmall(t, c, "kept", 20)[0]
	_, keyed := fixture.NewKey(t, c)
	foreign, era := slices.Concat(c.Nodes("a")[:2], c.Nodes("b")[:2]), c.Map().Era
	c.Must(fixture.WithMetadata(t, c, func(cluster recovery.Cluster) error {
		for _, name := range foreign {
			node, q := cluster.File.Process(name), &protocol.WitnessRequest{Group: "catalog1", New: lineage.Token{Era: era, Seq: 1 << 40}}
			for q.Old != q.New {
				said, err := protocol.Witness.Call(t.Context(), cluster.Via(node.Site), wire.Control, node, q)
				if err != nil {
					return err
				}
				q.Old = said.Tokens[q.Group]
			}
		}
		return nil
	}))
	c.AwaitFence("catalog1")
	c.Lab("destroy", foreign...)
	c.Lab("start", foreign...)
	if r := fixture.RestoreMetadata(c, "--no-backup"); r.Gone+r.SetAside+r.AccessKeys != 0 {
		t.Fatalf("%+v", r)
	}
	c.Healed()
	c.Verify(c.Clients)
	c.Must(keyed.Get(t.Context(), kept))
}

// The first run loses half a site before it lists, the rest before it reads, and is then broken off.
func TestARestoreOutlivesNodesAndResumes(t *testing.T) {
	c := labtest.Start(t, append(strings.Fields(fixture.SmallAndSlowToFree), "--catalog-groups", "2")...)
	fixture.PutSmall(t, c, "before", 20)
	rollBack := c.CopyGroup("catalog2")
	fixture.PutSmall(t, c, "lost", 100)
	c.Fill(20e6, labtest.Mixed)
	rollBack()
	c.AwaitFence("catalog2")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var listing, reading sync.Once
	o := recovery.Options{Resume: filepath.Join(c.Dir, "restoring"), Progress: func(step string, done, total int) {
		switch {
		case step == "finding the volumes" && done == total:
			listing.Do(func() { c.Lab("kill", c.Nodes("a")[:3]...) })
		case step == "listing the volumes" && done == total:
			reading.Do(func() { c.Lab("kill", c.Nodes("a")[3:]...) })
		case step == "filling the catalog":
			cancel()
		}
	}}
	var first *recovery.Report
	err := fixture.WithMetadata(t, c, func(cluster recovery.Cluster) (err error) {
		first, err = recovery.Restore(ctx, cluster, o)
		return err
	})
	if ctx.Err() == nil || err == nil || first.ReadBytes == 0 || len(first.Doubts) > 0 {
		t.Fatalf("%+v, error %v", first, err)
	}
	if r := fixture.RestoreMetadata(c, "--no-backup"); r.ReadBytes != 0 || r.FromFragments != first.FromFragments {
		t.Fatalf("%+v, after %+v", r, first)
	}
	if _, err := os.Stat(o.Resume); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("what was read is still kept, or %v", err)
	}
	c.Verify(c.Clients)
}

func TestTheClusterTakesItsOwnBackups(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.SmallAndSlowToFree)...)
	kept := fixture.PutSmall(t, c, "kept", 20)[0]
	_, keyed := fixture.NewKey(t, c)
	c.Await("there is one by default", func(s *report.Status) bool { return s.Backup != nil })
	dir := t.TempDir()
	c.Must(os.WriteFile(filepath.Join(dir, "b-gateway1"), nil, 0o600)) // in the place of its folder
	c.Must(os.WriteFile(filepath.Join(dir, "b-gateway2"), nil, 0o600))
	schedule := fmt.Sprintf("\nbackups: {every: 2s, keep: 2, dir: %q}\n", dir)
	fixture.ApplyEdit(c, func(text string) string { return text + schedule })

	seen := make(map[string]bool)
	c.Await("a site has taken four, and the one that fails is named", func(s *report.Status) bool {
		files, _ := filepath.Glob(filepath.Join(dir, "a-gateway1", "regrow-*"))
		if len(files) > 3 { // the oldest goes once the newest is whole
			t.Fatalf("it keeps %v", files)
		}
		for _, file := range files {
			seen[file] = true
		}
		failed := slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return p.Kind == report.NoRecentBackup && p.Subject == "b" })
		return len(seen) >= 4 && failed && s.Backup != nil && s.Backup.AgeSeconds < time.Minute.Seconds()
	})
	fixture.ApplyEdit(c, func(text string) string { return strings.Replace(text, "every: 2s", "every: 2h", 1) })
	c.Lab("restart", labtest.Names(c.Processes("gateway", ""))...)
	latest := c.Await("", func(s *report.Status) bool { return s.Backup != nil }).Backup.File
	if text := string(c.Run("status")); !strings.Contains(text, "The last backup began") {
		t.Errorf("the status is\n%s", text)
	}

	fixture.EraseMembers(c, "")
	if r := fixture.RestoreMetadata(c, latest); r.FromBackup < 20 || r.FromFragments != 0 {
		t.Fatalf("%+v", r)
	}
	c.Eventually("the S3 key works", func() error { return keyed.Get(t.Context(), kept) })
	fixture.AwaitEdition(t, c, 3) // no backup has it
	c.Verify(c.Clients)
}
