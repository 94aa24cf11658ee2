package clustermap

import (
	"context"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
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
}

// Mirror keeps one value. It is the catalog.
type Mirror interface {
	// EditMapSettings gives edit the value, or nil. It stores what that returns, unless that is nil or the value has changed meanwhile.
	EditMapSettings(_ context.Context, edit func([]byte) ([]byte, error)) error
}

// MirrorSettings copies a map's drains, budgets and limits if they have changed. If the map has been restored since the last
// copy, it puts that back instead.
func MirrorSettings(ctx context.Context, etcd *clientv3.Client, m *Snapshot, to Mirror) error {
	if !m.Founded() || m.Fenced != "" {
		return nil
	}
	return to.EditMapSettings(ctx, func(stored []byte) ([]byte, error) {
		was, is := mirrored{Era: m.Era}, mirrored{m.Era, m.Revision, m.Draining, m.budgets, m.Limits}
		if stored != nil {
			if err := mirrorFormat.Decode(stored, &was); err != nil {
				return nil, err
			}
		}
		same := maps.Equal(was.Draining, is.Draining) && maps.Equal(was.Budgets, is.Budgets) && maps.Equal(was.Limits, is.Limits)
		switch {
		case was.Era < is.Era:
			revision, err := putBack(ctx, etcd, was, m)
			was.Era, was.Revision = is.Era, revision-1 // so that the map of that revision is copied next, and no earlier one
			return mirrorFormat.Encode(was), err
		case same || was.Era > is.Era || was.Revision >= is.Revision:
			return nil, nil
		}
		return mirrorFormat.Encode(is), nil
	})
}

// putBack leaves alone what has been set since the restore. It gives the map's revision afterwards.
func putBack(ctx context.Context, etcd *clientv3.Client, was mirrored, m *Snapshot) (int64, error) {
	ops := slices.Concat(
		differences(drainKey, was.Draining, m.Draining), differences(budgetKey, was.Budgets, m.budgets), differences(limitKey, was.Limits, m.Limits))
	restored, revision := m.revisions[FenceOf(nil).EraKey()], m.Revision
	for i, op := range ops {
		ops[i] = clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(string(op.KeyBytes())), "<", restored)}, []clientv3.Op{op}, nil)
	}
	for batch := range slices.Chunk(ops, maxBatch) {
		done, err := commit(ctx, etcd, unfenced(etcd), batch...)
		if err != nil {
			return 0, err
		}
		revision = done.Header.Revision
	}
	return revision, nil
}

func differences[K, V comparable](key func(K) string, want, has map[K]V) (ops []clientv3.Op) {
	for k, v := range want {
		if has[k] != v {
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
