package clustermap

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
)

const lossKey = "m/loss"

// Loss says that a restore may have left volumes out. The map opens with it, and keeps it until the catalog has it on record.
type Loss struct {
	Era lineage.Era // of that restore, or zero if there is no Loss
	Log bool        // those volumes may hold the end of the ledgers' log
}

// ForgetLoss removes the Loss that a snapshot has. It gives ErrChanged if the map has another by now.
func ForgetLoss(ctx context.Context, etcd *clientv3.Client, from *Snapshot) error {
	if from.Loss == (Loss{}) {
		return nil
	}
	_, err := commit(ctx, etcd, []clientv3.Cmp{unchanged(lossKey, from.revisions[lossKey])}, clientv3.OpDelete(lossKey))
	return err
}
