// Package clustermap keeps the volumes, and what is known about nodes, in one etcd group.
//
//	m/v/ID       a volume
//	m/n/ID       a node's health.Standing, written by its site's healer
//	m/d/ID       present while an operator drains the node
//	m/b/FROM/TO  a link's repair budget
//	m/l/SITE     a site's limit on repair
//	m/p/SITE     present while an operator has paused its repair
//	m/t/SITE     a site's repair totals
//	m/w          the windows of maintenance
//	m/loss       present from a restore that accepted a Loss until the catalog has that on record
//	m/next       the next volume id
//	m/stamp      what may never change in the cluster file
//	m/topology   the latest topology.Edition
//	m/tick       a random number, written with every change, so that a follower knows if it has missed one
//	m/s/...      the fence and the era, which package fence keeps
//	history/...  its tokens, which are not followed
//	leader/SITE  the healer that leads, under a lease
//	records/...  see Records
//
// Numbers in keys are decimal. A value is a version byte and CBOR. Readers follow the map by a watch
// on a member in their own site, and may be behind: nothing that is decided from a Snapshot takes
// effect unless etcd or a node's seal confirms it.
package clustermap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const (
	callLimit  = 5 * time.Second
	checkEvery = 3 * time.Second
)

// Map follows the cluster map.
type Map struct {
	etcd     *clientv3.Client
	log      *slog.Logger
	required func(context.Context) (lineage.Token, error)
	lost     func(context.Context, lineage.Era, string) error
	latest   func() *topology.Cluster // nil if any name may lead

	file   func() *topology.Cluster // nil if nothing is required
	refuse func(error)
	take   func(topology.Edition) bool

	mu      sync.Mutex
	current *Snapshot
	changed chan struct{}
}

// New returns a map that is empty until Follow has loaded it.
func New(etcd *clientv3.Client, log *slog.Logger) *Map {
	return &Map{etcd: etcd, lost: FenceOf(etcd).Fence, log: log, current: newSnapshot(), changed: make(chan struct{})}
}

// Get gives the latest snapshot, and a channel that closes when there is a later one.
func (m *Map) Get() (*Snapshot, <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.current, m.changed
}

// Snapshot gives the latest snapshot.
func (m *Map) Snapshot() *Snapshot {
	s, _ := m.Get()
	return s
}

func (m *Map) publish(s *Snapshot) {
	if !m.admits(s) {
		return
	}
	if m.take != nil && !s.Edition.Same(m.Snapshot().Edition) && !m.take(s.Edition) {
		return
	}
	if m.spoilt(m.checkVolumes(s)) { // only now, since they may lie in a site that the edition adds
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	close(m.changed)
	m.current, m.changed = s, make(chan struct{})
}

// Follow keeps the map up to date until ctx ends.
func (m *Map) Follow(ctx context.Context) {
	pace.Every(ctx, 100*time.Millisecond, func() {
		s, err := Load(ctx, m.etcd)
		if err == nil && s.Fenced == "" && s.behind(m.Snapshot()) {
			s.Fenced = "a gateway or a healer has read changes that it lacks"
			err = m.lost(ctx, s.Era, s.Fenced)
		}
		if err == nil {
			m.publish(s)
			err = m.watch(ctx, s)
		}
		if ctx.Err() == nil {
			m.log.Warn("reloading the cluster map", "error", err)
		}
	})
}

// Load reads the whole map from a quorum.
func Load(ctx context.Context, etcd *clientv3.Client) (*Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	all, err := etcd.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return nil, fmt.Errorf("reading the cluster map: %w", err)
	}
	s := newSnapshot()
	s.Revision = all.Header.Revision
	for _, kv := range all.Kvs {
		if err := s.apply(kv, false); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (m *Map) watch(ctx context.Context, s *Snapshot) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changes := m.etcd.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(s.Revision+1), clientv3.WithPrevKV())
	check := time.NewTicker(checkEvery)
	defer check.Stop()
	for differed := false; ; {
		select {
		case change, ok := <-changes:
			if !ok || change.Err() != nil {
				return errors.Join(errors.New("the watch ended"), change.Err())
			}
			s, differed = s.clone(), false
			for _, e := range change.Events {
				if !s.follows(e) {
					return errors.New("the watch has skipped a change")
				}
				if err := s.apply(e.Kv, e.Type == clientv3.EventTypeDelete); err != nil {
					return err
				}
				s.Revision = e.Kv.ModRevision
			}
			m.publish(s)
		case <-check.C:
			// A watch says nothing when it is stuck, or when the group was restored from a backup.
			tick, err := m.tick(ctx, clientv3.WithSerializable())
			differs := err == nil && tick != s.changedAt()
			if differs && differed {
				return errors.New("the watch fell out of step")
			}
			differed = differs
		}
	}
}

// tick gives the revision of the last change.
func (m *Map) tick(ctx context.Context, opts ...clientv3.OpOption) (revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	got, err := m.etcd.Txn(ctx).
		Then(clientv3.OpGet(tickKey, opts...), clientv3.OpGet(statePrefix, append(opts, clientv3.WithPrefix())...)).Commit()
	if err != nil {
		return 0, err
	}
	for _, r := range got.Responses {
		for _, kv := range r.GetResponseRange().Kvs {
			revision = max(revision, kv.ModRevision)
		}
	}
	return revision, nil
}

// Sync gives a snapshot that has every change made before the call.
func (m *Map) Sync(ctx context.Context) (*Snapshot, error) {
	revision, err := m.tick(ctx)
	if err != nil {
		return nil, fmt.Errorf("reading the cluster map: %w", err)
	}
	return m.await(ctx, max(revision, 1))
}

func (m *Map) await(ctx context.Context, revision int64) (*Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	for {
		s, changed := m.Get()
		if s.Revision >= revision {
			return s, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, fmt.Errorf("waiting for the cluster map: %w", ctx.Err())
		}
	}
}
