package restore_test

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A paused node holds each run up for some seconds after it has stopped the erasing.
func TestAnInterruptedRestoreStopsNeitherClientsNorErasing(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.SmallAndSlowToFree)...)
	kept := fixture.PutSmall(t, c, "kept", 20)[0]
	_, keyed := fixture.NewKey(t, c)
	etcd := fixture.DialAs(c, "admin", 1)
	defer etcd.Close()
	holds := func(want int) error {
		r, err := etcd.Get(t.Context(), "h", clientv3.WithPrefix())
		if err == nil && len(r.Kvs) != want {
			err = fmt.Errorf("there are %d holds", len(r.Kvs))
		}
		return err
	}
	c.Lab("pause", c.Nodes("b")[0])
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		cmd := exec.Command(labtest.Binary(t), "restore", "--lost-objects", "--dir", c.Dir)
		c.Must(cmd.Start())
		c.Eventually("the erasing is held", func() error { return holds(1) })
		c.Must(c.Clients[0].Get(t.Context(), kept))
		if c.Must(cmd.Process.Signal(signal)); cmd.Wait() == nil {
			t.Fatal("the restore finished")
		}
		c.Eventually("the erasing goes on", func() error { return holds(0) })
		fixture.PutSmall(t, c, signal.String(), 5)
	}
	c.Lab("resume", c.Nodes("b")[0])
	if r := fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1"); r.FromFragments > 0 {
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
	erase := func() { fixture.EraseMembers(c, "catalog") }
	for i, step := range []struct {
		lose func()
		file string
	}{{rollBack, old}, {erase, backup}, {func() {}, old}} {
		step.lose()
		c.Await("", func(s *report.Status) bool { return s.Metadata[1].Quorum })
		fixture.RestoreMetadata(c, step.file, "--group", "catalog1")
		c.Eventually("the good key works", func() error { return good.Get(ctx, kept) })
		if err := revoked.Get(ctx, kept); load.StatusOf(err) != http.StatusForbidden {
			t.Fatalf("step %d: the revoked key gets %v", i, err)
		}
	}
}

func TestARestoreLiftsAFenceWhoseEvidenceWasWiped(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.SmallAndSlowToFree)...)
	kept := fixture.PutSmall(t, c, "kept", 20)[0]
	_, keyed := fixture.NewKey(t, c)
	foreign, era := slices.Concat(c.Nodes("a")[:2], c.Nodes("b")[:2]), c.Map().Era
	c.Must(fixture.WithMetadata(t, c, func(cluster recovery.Cluster) error {
		for _, name := range foreign {
			node, q := cluster.File.Process(name), &protocol.WitnessRequest{Group: "map", New: lineage.Token{Era: era, Seq: 1 << 40}}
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
	c.AwaitFence("map")
	c.Lab("destroy", foreign...)
	c.Lab("start", foreign...)
	if r := fixture.RestoreMetadata(c, "--no-backup"); !r.Remapped() {
		t.Fatalf("%+v", r)
	}
	c.Healed()
	c.Verify(c.Clients)
	c.Must(keyed.Get(t.Context(), kept))
}

// The first run loses half a site while it lists, the rest before it reads, and is then broken off.
func TestARestoreOutlivesNodesAndIsRunAgain(t *testing.T) {
	c := labtest.Start(t, append(strings.Fields(fixture.SmallAndSlowToFree), "--catalog-groups", "2")...)
	fixture.PutSmall(t, c, "before", 20)
	fixture.PutSmall(t, c, "lost", 100)
	c.Fill(20e6, labtest.Mixed)
	fixture.LoseRecords(t, c, "lost/", false)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var listing, reading sync.Once
	o := recovery.Options{LostObjects: true, Progress: func(step string, done, total int) {
		switch {
		case step == "listing the volumes" && done == 1:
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
	fixture.RestoreMetadata(c, "--lost-objects")
	c.Verify(c.Clients)
}

func TestKeysAndTheTopologyAreRestoredWithNothingSetUp(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.SmallAndSlowToFree)...)
	kept := fixture.PutSmall(t, c, "kept", 20)[0]
	_, keyed := fixture.NewKey(t, c)
	fixture.ApplyEdit(c, func(text string) string {
		return regexp.MustCompile(`hour_worth: \S+`).ReplaceAllString(text, "hour_worth: 17")
	})
	fixture.AwaitEdition(t, c, 2)
	fixture.EraseMembers(c, "")
	fixture.RestoreMetadata(c)
	c.Eventually("the S3 key works", func() error { return keyed.Get(t.Context(), kept) })
	fixture.AwaitEdition(t, c, 2)
	c.Verify(c.Clients)
}
