package clustermap

import (
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Create adds volumes that were numbered from a snapshot of a founded map, unless another process was quicker.
func (m *Map) Create(ctx context.Context, from *Snapshot, volumes []*volume.Volume) error {
	if !from.Founded() {
		return errors.New("the cluster map has no volumes yet")
	}
	return (&Term{m: m, began: from}).Create(ctx, from, volumes)
}

// Create is Map.Create for a healer, and also founds the map.
func (t *Term) Create(ctx context.Context, from *Snapshot, volumes []*volume.Volume) error {
	guards, ops := t.m.stamping(from)
	// A later edition may have retired one of their sites.
	guards = append(guards, unchanged(nextKey, from.revisions[nextKey]), unchanged(editionKey, from.revisions[editionKey]))
	ops = append(ops, put(nextKey, from.NextVolume+volume.ID(len(volumes))))
	for _, v := range volumes {
		first := *v
		first.Epoch = max(v.Epoch, volume.Epoch(from.Era))
		write, err := putVolume(v.ID, &first)
		if err != nil {
			return err
		}
		// An id can be taken already only by a forged record, which must not keep the others from being opened.
		key := volumeKey(v.ID)
		ops = append(ops, clientv3.OpTxn([]clientv3.Cmp{unchanged(key, 0)}, []clientv3.Op{write}, nil))
	}
	_, err := t.commitCurrent(ctx, guards, ops...)
	return err
}
