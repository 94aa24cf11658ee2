package clustermap

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// unsettledKey says that the map was rebuilt from nothing, and has yet to get back what operators had set.
const unsettledKey = "m/unsettled"

func markSettled(ctx context.Context, etcd *clientv3.Client, from *Snapshot) error {
	_, err := commit(ctx, etcd, []clientv3.Cmp{older(unsettledKey, from.revisions[unsettledKey]), from.sameEra()}, clientv3.OpDelete(unsettledKey))
	return err
}

func (s *Snapshot) sameEra() clientv3.Cmp {
	era := FenceOf(nil).EraKey()
	return unchanged(era, s.revisions[era])
}

// Settings gives the value that a Mirror would have of a backup's map. That has no pauses and no maintenance.
func (s Saved) Settings() []byte {
	return mirrorFormat.Encode(mirrored{Era: s.Era, Draining: s.Draining, Budgets: s.Budgets, Limits: s.Limits})
}
