package clustermap

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const editionKey = "m/topology"

// OnEdition has take called with each edition before any snapshot that has it is published. So a process never
// judges volumes by a topology that is older than they are: if take says no, the snapshot is held back. It must come before Follow.
func (m *Map) OnEdition(take func(topology.Edition) bool) { m.take = take }

// SetEdition replaces the edition that a snapshot has, and gives ErrChanged if the map has another by now, or a later drain, window or volume.
func SetEdition(ctx context.Context, etcd *clientv3.Client, from *Snapshot, e topology.Edition) error {
	guards := append(noneSince(etcd, from.Revision), unchanged(editionKey, from.revisions[editionKey]), unchanged(nextKey, from.revisions[nextKey]))
	_, err := commit(ctx, etcd, guards, put(editionKey, e))
	return err
}
