package clustermap

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/etcd/fence"
)

// FenceOf gives the history of the map's group.
func FenceOf(etcd clientv3.KV) *fence.Group { return fence.New(etcd, statePrefix, historyPrefix) }

// Fence gives the history of the map's group.
func (m *Map) Fence() *fence.Group { return FenceOf(m.etcd) }

func unfenced(etcd clientv3.KV) []clientv3.Cmp { return []clientv3.Cmp{FenceOf(etcd).Open()} }

// RequireToken has each change that gives out a volume id or an epoch wait for a token that is known to be
// current, and apply only if the map still holds that. Call it before Lead.
func (m *Map) RequireToken(current func(context.Context) (lineage.Token, error)) {
	m.required = current
}

// OnLoss says what Follow does, in the place of fencing the map, on finding that it has gone back. Call it before Follow.
func (m *Map) OnLoss(report func(_ context.Context, _ lineage.Era, why string) error) {
	m.lost = report
}

// commitCurrent is commit for a change that gives out an id or an epoch.
func (t *Term) commitCurrent(ctx context.Context, guards []clientv3.Cmp, ops ...clientv3.Op) (*clientv3.TxnResponse, error) {
	if t.m.required != nil && t.began.Fenced == "" {
		limited, cancel := context.WithTimeout(ctx, callLimit)
		defer cancel()
		token, err := t.m.required(limited)
		if err != nil {
			return nil, fmt.Errorf("the cluster map cannot be changed: %w", err)
		}
		guards = append(guards, t.m.Fence().Has(token))
	}
	return t.commit(ctx, guards, ops...)
}

// Refusal is nil unless the map is fenced.
func (s *Snapshot) Refusal() error {
	if s.Fenced == "" {
		return nil
	}
	return errors.New("the cluster map: " + fence.Describe(&lineage.History{Fence: s.Fenced}))
}

func (s *Snapshot) applyState(kv *mvccpb.KeyValue, deleted bool) error {
	if kv.ModRevision > s.state.GetModRevision() {
		s.state = kv
	}
	if deleted { // which only the fence ever is
		s.Fenced = ""
		return nil
	}
	h, err := FenceOf(nil).Parse([]*mvccpb.KeyValue{kv})
	if err == nil {
		s.Era, s.Fenced = max(s.Era, h.Head.Era), cmp.Or(h.Fence, s.Fenced)
	}
	return err
}

// changedAt is the revision of the last change.
func (s *Snapshot) changedAt() int64 { return max(s.tick.GetModRevision(), s.state.GetModRevision()) }

// follows says that a change of the tick comes right after the snapshot. A watch goes on by revision, so after
// a rollback it brings the changes of another history.
func (s *Snapshot) follows(e *clientv3.Event) bool {
	return string(e.Kv.Key) != tickKey || bytes.Equal(e.PrevKv.GetValue(), s.tick.GetValue())
}

// behind says that s, which a quorum gave, lacks changes that an earlier snapshot has.
func (s *Snapshot) behind(earlier *Snapshot) bool {
	if s.Era != earlier.Era {
		return s.Era < earlier.Era
	}
	now, then := s.tick.GetVersion(), earlier.tick.GetVersion()
	return now < then || now == then && !bytes.Equal(s.tick.GetValue(), earlier.tick.GetValue())
}

// Lacks says that a node knows of a volume id or an epoch that the snapshot has yet to give out. What it has from
// an earlier era does not count.
func (s *Snapshot) Lacks(t *lineage.Testimony) bool {
	first := volume.Epoch(s.Era)
	for id, sealed := range t.Seals {
		if v := s.Volumes[id]; sealed >= first && (id >= s.NextVolume || v != nil && sealed > v.Epoch) {
			return true
		}
	}
	return t.Newest.Epoch >= first && t.Newest.Volume >= s.NextVolume || t.FirstEpoch > first
}

// Found begins the first era of a map that has had none, and is not Founded. That ends the healers' terms.
func (m *Map) Found(ctx context.Context, era lineage.Era) error {
	return m.Fence().Found(ctx, nextKey, era)
}

// Ahead counts the nodes that know of something which the map Lacks. It asks a quorum only if that is enough to object.
func (m *Map) Ahead(ctx context.Context, era lineage.Era, said lineage.Testimonies) (int, error) {
	if said.Count(m.Snapshot().Lacks) < lineage.Quorum {
		return 0, nil
	}
	s, err := Load(ctx, m.etcd)
	if err != nil || s.Era != era {
		return 0, errors.Join(err, errors.New("the map is being read again"))
	}
	return said.Count(s.Lacks), nil
}

// Holders are the nodes of a site that have a slot in the latest snapshot.
func (m *Map) Holders(site topology.SiteID) map[topology.NodeID]bool {
	return m.Snapshot().Holders(site)
}

// Holders are the nodes of a site that have a slot.
func (s *Snapshot) Holders(site topology.SiteID) map[topology.NodeID]bool {
	holders := make(map[topology.NodeID]bool)
	for _, v := range s.Volumes {
		for p := range v.Positions(site).All() {
			holders[v.Nodes[p]] = true
		}
	}
	return holders
}

// OpenIn says that the latest snapshot is of this era, and not fenced.
func (m *Map) OpenIn(era lineage.Era) bool {
	s := m.Snapshot()
	return s.Era == era && s.Fenced == ""
}
