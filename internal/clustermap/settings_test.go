package clustermap

import (
	"context"
	"errors"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/maintenance"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
)

// group is a map with no volumes.
type group struct {
	*testing.T
	etcd *clientv3.Client
}

func startGroup(t *testing.T, s Saved) group {
	g := group{t, etcdtest.Start(t)}
	s.NextVolume = 1
	g.must(Restore(t.Context(), g.etcd, s))
	return g
}

func (g group) must(errs ...error) {
	g.Helper()
	if err := errors.Join(errs...); err != nil {
		g.Fatal(err)
	}
}

func (g group) now() *Snapshot {
	m, err := Load(g.Context(), g.etcd)
	g.must(err)
	return m
}

func TestASettingForEverywhereHoldsInASiteThatJoinsUntilItIsLiftedThere(t *testing.T) {
	ctx, g := t.Context(), startGroup(t, Saved{})
	const old, joined, share = 0, 1, 50
	c := &topology.Cluster{RepairShare: .5, Links: [][]topology.Link{{{}, {Rate: 2 * share}}}}
	set := func(sites []topology.SiteID, links []Link, value int64) {
		g.must(SetPaused(ctx, g.etcd, sites, value > 0), SetLimit(ctx, g.etcd, sites, value), SetBudget(ctx, g.etcd, links, value))
	}
	want := func(limit, budget int64) {
		t.Helper()
		if m := g.now(); m.PausedIn(joined) != (limit > 0) || m.LimitIn(joined) != limit || m.Budget(c, Link{old, joined}) != budget {
			t.Errorf("want a limit of %d and a budget of %d, and the map has %+v", limit, budget, m)
		}
	}
	set([]topology.SiteID{old, LaterSites}, []Link{{old, LaterSites}, {LaterSites, LaterSites}}, 7)
	want(7, 7)
	set([]topology.SiteID{joined}, []Link{{old, joined}}, 0)
	want(0, share)
	set([]topology.SiteID{old, joined, LaterSites}, []Link{{old, joined}, {old, LaterSites}, {LaterSites, LaterSites}}, 0)
	if m := g.now(); len(m.Paused)+len(m.Limits)+len(m.budgets) > 0 {
		t.Errorf("records are left: %+v", m)
	}
}

type mirrorInMemory struct{ value []byte }

func (m *mirrorInMemory) EditMapSettings(_ context.Context, edit func([]byte) ([]byte, error)) error {
	next, err := edit(m.value)
	if next != nil && err == nil {
		m.value = next
	}
	return err
}

func TestPausesAndMaintenanceOutliveTheMap(t *testing.T) {
	ctx, lost, restored, mirror := t.Context(), startGroup(t, Saved{Era: 1}), startGroup(t, Saved{Era: 2}), new(mirrorInMemory)
	lost.must(
		SetPaused(ctx, lost.etcd, []topology.SiteID{1}, true),
		SetMaintenance(ctx, lost.etcd, lost.now(), maintenance.Windows{"rack": 7}),
		Controls{SharedRecords(lost.etcd)}.Set(ctx, map[string]any{PausedJobs + "pack": true}),
		MirrorSettings(ctx, lost.etcd, lost.now(), mirror))
	if err := MirrorSettings(ctx, restored.etcd, lost.now(), mirror); !errors.Is(err, ErrChanged) {
		t.Errorf("a gateway that still has the lost map got %v", err)
	}
	var jobPaused bool
	restored.must(MirrorSettings(ctx, restored.etcd, restored.now(), mirror), SharedRecords(restored.etcd).Read(ctx, PausedJobs+"pack", &jobPaused))
	if m := restored.now(); !m.PausedIn(1) || m.Maintenance["rack"] != 7 || !jobPaused {
		t.Errorf("the job is paused: %t, and the map has %+v", jobPaused, m)
	}
}

func TestARequestToEncryptOutlivesTheMapUnlessItIsEndedAfterTheRestore(t *testing.T) {
	for _, ended := range []bool{false, true} {
		ctx, lost, restored, mirror := t.Context(), startGroup(t, Saved{Era: 1}), startGroup(t, Saved{Era: 2}), new(mirrorInMemory)
		lost.must(Controls{SharedRecords(lost.etcd)}.AskForEncryption(ctx, true), MirrorSettings(ctx, lost.etcd, lost.now(), mirror))
		if ended {
			restored.must(Controls{SharedRecords(restored.etcd)}.AskForEncryption(ctx, false))
		}
		restored.must(MirrorSettings(ctx, restored.etcd, restored.now(), mirror))
		if asked, err := SharedRecords(restored.etcd).EncryptionAsked(ctx); err != nil || asked == ended {
			t.Errorf("it was ended: %t, and is asked for: %t, %v", ended, asked, err)
		}
	}
}

func TestWhatIsLiftedAfterARestoreIsNotPutBack(t *testing.T) {
	ctx, lost, restored, mirror := t.Context(), startGroup(t, Saved{Era: 1}), startGroup(t, Saved{Era: 2}), new(mirrorInMemory)
	everywhere := []topology.SiteID{0, 1, LaterSites}
	lost.must(SetPaused(ctx, lost.etcd, everywhere, true), SetLimit(ctx, lost.etcd, everywhere, 7), SetDraining(ctx, lost.etcd, []topology.NodeID{1, 2}, true))
	lost.must(SetMaintenance(ctx, lost.etcd, lost.now(), maintenance.Windows{"ended": 7, "open": 7}))
	lost.must(MirrorSettings(ctx, lost.etcd, lost.now(), mirror))

	etcd, one := restored.etcd, []topology.SiteID{1}
	restored.must(SetPaused(ctx, etcd, one, false), SetLimit(ctx, etcd, one, 0), SetDraining(ctx, etcd, []topology.NodeID{1}, false))
	restored.must(EndMaintenance(ctx, etcd, restored.now(), "ended"))
	restored.must(SetMaintenance(ctx, etcd, restored.now(), maintenance.Windows{"new": 8}))
	restored.must(MirrorSettings(ctx, etcd, restored.now(), mirror))
	m := restored.now()
	if m.PausedIn(1) || m.LimitIn(1) != 0 || m.Draining[1] || m.Maintenance["ended"] != 0 {
		t.Errorf("something that was lifted is back: %+v", m)
	}
	if !m.PausedIn(0) || m.LimitIn(2) != 7 || !m.Draining[2] || m.Maintenance["open"] != 7 || m.Maintenance["new"] != 8 {
		t.Errorf("something that was not lifted is gone: %+v", m)
	}
}
