package clustermap

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/maintenance"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// The nodes can tell a restore all of the map but what operators have set. So the ledgers keep a copy of that.

var mirrorFormat = versioned.Format{Version: 1}

type mirrored struct {
	Era      lineage.Era               `cbor:"1,keyasint"`
	Revision int64                     `cbor:"2,keyasint"` // of the map that had these
	Draining map[topology.NodeID]bool  `cbor:"3,keyasint,omitempty"`
	Budgets  map[Link]int64            `cbor:"4,keyasint,omitempty"`
	Limits   map[topology.SiteID]int64 `cbor:"5,keyasint,omitempty"`

	Paused      map[topology.SiteID]bool `cbor:"6,keyasint,omitempty"`
	Maintenance maintenance.Windows      `cbor:"7,keyasint,omitempty"`
	PausedJobs  map[string]bool          `cbor:"8,keyasint,omitempty"`
	Encrypting  bool                     `cbor:"9,keyasint,omitempty"`
}

func (m mirrored) sameSettings(other mirrored) bool {
	return maps.Equal(m.Draining, other.Draining) && maps.Equal(m.Budgets, other.Budgets) && maps.Equal(m.Limits, other.Limits) &&
		maps.Equal(m.Paused, other.Paused) && maps.Equal(m.Maintenance, other.Maintenance) && maps.Equal(m.PausedJobs, other.PausedJobs) &&
		m.Encrypting == other.Encrypting
}

// PausedJobs begins the shared record that says whether an operator has paused a job. No snapshot has those.
const PausedJobs = "jobs/paused/"

func jobKey(job string) string { return sharedRecords + PausedJobs + job }

// settingsOf adds to a snapshot's settings those that are records. It gives ErrChanged if the map's group is no longer the snapshot's.
func settingsOf(ctx context.Context, etcd *clientv3.Client, m *Snapshot) (mirrored, error) {
	is := mirrored{
		Era: m.Era, Revision: m.Revision, Draining: m.Draining, Budgets: m.budgets, Limits: m.Limits,
		Paused: m.Paused, Maintenance: m.Maintenance, PausedJobs: make(map[string]bool),
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	got, err := etcd.Txn(ctx).If(append(unfenced(etcd), m.sameEra())...).
		Then(clientv3.OpGet(jobKey(""), clientv3.WithPrefix()), clientv3.OpGet(sharedRecords+encryptKey)).Commit()
	if err != nil {
		return is, fmt.Errorf("reading the cluster map: %w", err)
	} else if !got.Succeeded || got.Header.Revision < m.Revision {
		return is, ErrChanged
	}
	for _, kv := range got.Responses[0].GetResponseRange().Kvs {
		if err := set(is.PausedJobs, strings.TrimPrefix(string(kv.Key), jobKey("")), kv.Value, false); err != nil {
			return is, err
		}
	}
	if asked := got.Responses[1].GetResponseRange().Kvs; len(asked) > 0 {
		err = format.Decode(asked[0].Value, &is.Encrypting)
	}
	return is, err
}

// Mirror keeps one value. It is the catalog.
type Mirror interface {
	// EditMapSettings gives edit the value, or nil. It stores what that returns, unless that is nil or the value has changed meanwhile.
	EditMapSettings(_ context.Context, edit func([]byte) ([]byte, error)) error
}

// MirrorSettings copies what operators have set in a map, if it has changed. If the map has been restored since the last
// copy, it puts that back instead.
func MirrorSettings(ctx context.Context, etcd *clientv3.Client, m *Snapshot, to Mirror) error {
	if !m.Founded() || m.Fenced != "" {
		return nil
	}
	err := to.EditMapSettings(ctx, func(stored []byte) ([]byte, error) {
		var was mirrored
		if stored != nil {
			if err := mirrorFormat.Decode(stored, &was); err != nil {
				return nil, err
			}
		} else if !m.Unsettled {
			was.Era = m.Era
		}
		if was.Era > m.Era || was.Era == m.Era && was.Revision > m.Revision {
			return nil, nil
		}
		is, err := settingsOf(ctx, etcd, m)
		switch {
		case err != nil:
			return nil, err
		case was.Era < is.Era:
			revision, err := putBack(ctx, etcd, was, is, m.revisions[FenceOf(nil).EraKey()])
			was.Era, was.Revision = is.Era, revision // so that the map of that revision is copied next, and no earlier one
			return mirrorFormat.Encode(was), err
		case was.sameSettings(is):
			return nil, nil
		}
		return mirrorFormat.Encode(is), nil
	})
	if err != nil || !m.Unsettled {
		return err
	}
	return markSettled(ctx, etcd, m)
}

// putBack leaves alone what has been set or lifted since the restore. It gives the map's revision afterwards.
func putBack(ctx context.Context, etcd *clientv3.Client, was, is mirrored, restored int64) (int64, error) {
	lifted, looked, err := liftedSince(ctx, etcd, restored)
	if err != nil {
		return 0, err
	}
	ops := slices.Concat(
		differences(drainKey, was.Draining, is.Draining), differences(budgetKey, was.Budgets, is.Budgets), differences(limitKey, was.Limits, is.Limits),
		differences(pauseKey, was.Paused, is.Paused), differences(jobKey, was.PausedJobs, is.PausedJobs))
	if was.Encrypting != is.Encrypting {
		ops = append(ops, put(sharedRecords+encryptKey, was.Encrypting))
	}
	ops = slices.DeleteFunc(ops, func(op clientv3.Op) bool { return lifted[string(op.KeyBytes())] })
	ops = append(ops, exemptions(ops, lifted)...)
	for i, op := range ops {
		ops[i] = clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(string(op.KeyBytes())), "<", restored)}, []clientv3.Op{op}, nil)
	}
	windows := make(maintenance.Windows)
	maps.Copy(windows, was.Maintenance)
	maps.DeleteFunc(windows, func(name string, _ int64) bool { return lifted[windowKey(name)] })
	if maps.Copy(windows, is.Maintenance); !maps.Equal(windows, is.Maintenance) {
		ops = append(ops, put(windowsKey, windows))
	}
	revision := is.Revision
	for batch := range slices.Chunk(ops, maxBatch) {
		done, err := commit(ctx, etcd, append(unfenced(etcd), older(controlKey, looked), older(windowsKey, is.Revision)), batch...)
		if err != nil {
			return 0, err
		}
		revision = done.Header.Revision
	}
	return revision, nil
}

// liftedSince gives the keys of the settings that were lifted after a revision, and the revision at which it looked.
func liftedSince(ctx context.Context, etcd *clientv3.Client, since int64) (map[string]bool, int64, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	marks, err := etcd.Get(ctx, liftedPrefix, clientv3.WithPrefix(), clientv3.WithMinModRev(since))
	if err != nil {
		return nil, 0, fmt.Errorf("reading the cluster map: %w", err)
	}
	lifted := make(map[string]bool)
	for _, kv := range marks.Kvs {
		lifted[strings.TrimPrefix(string(kv.Key), liftedPrefix)] = true
	}
	return lifted, marks.Header.Revision, nil
}

// exemptions are the zeros that keep lifted settings from inheriting a record of LaterSites that is put back.
func exemptions(back []clientv3.Op, lifted map[string]bool) (ops []clientv3.Op) {
	for _, key := range slices.Sorted(maps.Keys(lifted)) {
		inherited := slices.ContainsFunc(back, func(op clientv3.Op) bool {
			return op.IsPut() && kindOf(string(op.KeyBytes())) == kindOf(key) && ofLaterSites(string(op.KeyBytes()))
		})
		if inherited && kindOf(key) == kindOf(pauseKey(0)) {
			ops = append(ops, put(key, false))
		} else if inherited {
			ops = append(ops, put(key, int64(0)))
		}
	}
	return ops
}

func differences[K, V comparable](key func(K) string, want, has map[K]V) (ops []clientv3.Op) {
	for k, v := range want {
		if now, ok := has[k]; !ok || now != v {
			ops = append(ops, put(key(k), v))
		}
	}
	for k := range has {
		if _, wanted := want[k]; !wanted {
			ops = append(ops, clientv3.OpDelete(key(k)))
		}
	}
	return ops
}
