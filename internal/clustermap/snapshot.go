package clustermap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/maintenance"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	prefix  = "m/"
	nextKey = "m/next"
	tickKey = "m/tick"

	windowsKey     = "m/w"
	volumePrefix   = "m/v/"
	drainPrefix    = "m/d/"
	standingPrefix = "m/n/"
	statePrefix    = "m/s/"
	historyPrefix  = "history/"
)

func volumeKey(id volume.ID) string           { return fmt.Sprint(volumePrefix, id) }
func standingKey(node topology.NodeID) string { return fmt.Sprint(standingPrefix, node) }
func drainKey(node topology.NodeID) string    { return fmt.Sprint(drainPrefix, node) }
func totalsKey(site topology.SiteID) string   { return fmt.Sprint("m/t/", site) }
func pauseKey(site topology.SiteID) string    { return fmt.Sprint("m/p/", site) }
func limitKey(site topology.SiteID) string    { return fmt.Sprint("m/l/", site) }
func budgetKey(l Link) string                 { return fmt.Sprint("m/b/", l.From, "/", l.To) }

// Link is one direction between two sites.
type Link struct{ From, To topology.SiteID }

// Snapshot is the map at one revision. It is never changed.
type Snapshot struct {
	Revision   int64 // zero until the map is loaded
	Stamp      topology.Stamp
	Edition    topology.Edition // as it is stored: its signature has not been checked
	Volumes    map[volume.ID]*volume.Volume
	NextVolume volume.ID
	Nodes      map[topology.NodeID]health.Standing
	Draining   map[topology.NodeID]bool
	Paused     map[topology.SiteID]bool  // see PausedIn
	Limits     map[topology.SiteID]int64 // see LimitIn
	Totals     map[topology.SiteID]report.Totals
	Era        lineage.Era // which is also the first epoch that may be used
	Fenced     string      // why, if the map has gone back in time
	Loss       Loss
	Unsettled  bool // see unsettledKey

	Maintenance maintenance.Windows // some may have ended

	tick, state *mvccpb.KeyValue   // the tick, and whichever of the fence's keys changed last
	id          topology.ClusterID // as the stamp has it
	budgets     map[Link]int64
	revisions   map[string]int64
}

func newSnapshot() *Snapshot {
	return &Snapshot{
		NextVolume: 1,
		Volumes:    map[volume.ID]*volume.Volume{}, Nodes: map[topology.NodeID]health.Standing{},
		Draining: map[topology.NodeID]bool{}, Totals: map[topology.SiteID]report.Totals{},
		Paused: map[topology.SiteID]bool{}, Limits: map[topology.SiteID]int64{},
		budgets: map[Link]int64{}, revisions: map[string]int64{},
	}
}

func (s *Snapshot) clone() *Snapshot {
	return &Snapshot{
		Revision: s.Revision, Stamp: s.Stamp, id: s.id, Edition: s.Edition, NextVolume: s.NextVolume,
		Era: s.Era, Fenced: s.Fenced, Loss: s.Loss, Unsettled: s.Unsettled, tick: s.tick, state: s.state, Maintenance: s.Maintenance,
		Volumes: maps.Clone(s.Volumes), Nodes: maps.Clone(s.Nodes),
		Draining: maps.Clone(s.Draining), Totals: maps.Clone(s.Totals),
		Paused: maps.Clone(s.Paused), Limits: maps.Clone(s.Limits),
		budgets: maps.Clone(s.budgets), revisions: maps.Clone(s.revisions),
	}
}

// Founded is false for a new cluster, and for one whose map was lost and is not yet restored in full.
func (s *Snapshot) Founded() bool { return s.revisions[nextKey] != 0 }

// Budget is the bytes a second that repair may send over a link, or zero for no limit.
func (s *Snapshot) Budget(c *topology.Cluster, l Link) int64 {
	budget := firstSet(s.budgets, l, Link{l.From, LaterSites}, Link{LaterSites, l.To}, Link{LaterSites, LaterSites})
	return cmp.Or(budget, int64(c.RepairShare*float64(c.Links[l.From][l.To].Rate)))
}

// PausedIn says whether an operator has paused a site's repair.
func (s *Snapshot) PausedIn(site topology.SiteID) bool { return firstSet(s.Paused, site, LaterSites) }

// LimitIn is the bytes a second that repair may rebuild or move in a site, or zero for no limit.
func (s *Snapshot) LimitIn(site topology.SiteID) int64 { return firstSet(s.Limits, site, LaterSites) }

// LaterSites stands for those that have no record of their own. A setting for everywhere is given to it too, and so holds for a site that joins.
const LaterSites = topology.SiteID(math.MaxUint8)

func firstSet[K comparable, V any](settings map[K]V, keys ...K) (none V) {
	for _, k := range keys {
		if v, ok := settings[k]; ok {
			return v
		}
	}
	return none
}

// apply heeds a record only under its own key. Another spelling would escape the rules about who writes what, and would never be deleted.
func (s *Snapshot) apply(kv *mvccpb.KeyValue, deleted bool) error {
	key := string(kv.Key)
	s.revisions[key] = kv.ModRevision
	fields := append(strings.Split(key, "/"), "", "")
	id, _ := strconv.ParseUint(fields[2], 10, 32)
	to, _ := strconv.ParseUint(fields[3], 10, 8)
	node, site := topology.NodeID(id), topology.SiteID(id)
	link := Link{site, topology.SiteID(to)}
	var err error
	switch key {
	case volumeKey(volume.ID(id)):
		if err = set(s.Volumes, volume.ID(id), kv.Value, deleted); err == nil && !deleted {
			err = check(s.Volumes[volume.ID(id)], volume.ID(id))
		}
	case standingKey(node):
		err = set(s.Nodes, node, kv.Value, deleted)
	case drainKey(node):
		err = set(s.Draining, node, kv.Value, deleted)
	case pauseKey(site):
		err = set(s.Paused, site, kv.Value, deleted)
	case limitKey(site):
		err = set(s.Limits, site, kv.Value, deleted)
	case totalsKey(site):
		err = set(s.Totals, site, kv.Value, deleted)
	case budgetKey(link):
		err = set(s.budgets, link, kv.Value, deleted)
	case stampKey:
		var stamp stampRecord // not into the last one, whose lists earlier snapshots share
		if !deleted {
			err = format.Decode(kv.Value, &stamp)
		}
		s.Stamp, s.id = stamp.Stamp, stamp.ID
	case editionKey:
		s.Edition = topology.Edition{}
		_ = format.Decode(kv.Value, &s.Edition) // junk fails its signature, and a healer replaces it
	case windowsKey:
		s.Maintenance = nil // earlier snapshots share the last one
		if !deleted {
			err = format.Decode(kv.Value, &s.Maintenance)
		}
	case lossKey:
		s.Loss = Loss{}
		if !deleted {
			err = format.Decode(kv.Value, &s.Loss)
		}
	case unsettledKey:
		s.Unsettled = !deleted
	case tickKey:
		s.tick = kv
	case nextKey:
		err = format.Decode(kv.Value, &s.NextVolume)
	default:
		if strings.HasPrefix(key, statePrefix) {
			err = s.applyState(kv, deleted)
		}
	}
	if err != nil {
		return fmt.Errorf("the cluster map's record %s: %w", key, err)
	}
	return nil
}

func check(v *volume.Volume, id volume.ID) error {
	if v == nil || v.ID != id {
		return errors.New("it is empty, or of another volume")
	}
	return v.Check()
}

// putVolume refuses a record with which no process could load the map, not even a restore.
func putVolume(id volume.ID, v *volume.Volume) (clientv3.Op, error) {
	if err := check(v, id); err != nil {
		return clientv3.Op{}, fmt.Errorf("%s was not written to the cluster map: %w", volumeKey(id), err)
	}
	return put(volumeKey(id), v), nil
}

func set[K comparable, V any](m map[K]V, key K, value []byte, deleted bool) error {
	if deleted {
		delete(m, key)
		return nil
	}
	var v V
	err := format.Decode(value, &v)
	m[key] = v
	return err
}

func put(key string, value any) clientv3.Op { return clientv3.OpPut(key, string(format.Encode(value))) }

// ErrChanged is the outcome of a change whose conditions no longer hold.
var ErrChanged = errors.New("the cluster map was changed by another healer or an operator, or is fenced (see `regrow status`)")

// commit is the one way in which the map changes.
func commit(ctx context.Context, etcd *clientv3.Client, guards []clientv3.Cmp, ops ...clientv3.Op) (*clientv3.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	done, err := etcd.Txn(ctx).If(guards...).Then(append(ops, put(tickKey, rand.Uint64()))...).Commit()
	if err != nil {
		return nil, fmt.Errorf("changing the cluster map: %w", err)
	}
	if !done.Succeeded {
		return nil, ErrChanged
	}
	return done, nil
}
