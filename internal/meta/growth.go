package meta

import (
	"bytes"
	"context"
	"hash/crc32"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// The port sees a request before it is applied, so it can judge a put against the old value only if the transaction
// itself makes sure that this is still the old value then. A put to a growing key must therefore be conditional on
// the key's not having been written after some revision, which the member has applied.

var errShrinks = status.Error(codes.PermissionDenied, "the certificate of a healer may only add to this record")

// growth is a put that applies only if its key has not been written after a revision.
type growth struct {
	*pb.PutRequest
	since int64
}

// growthIn gives nil unless op, which is among the transaction's successes, is such a put to a growing key.
func (a access) growthIn(t *pb.TxnRequest, op *pb.RequestOp) *growth {
	put := op.GetRequestPut()
	if put == nil || put.Lease != 0 || put.IgnoreValue || put.IgnoreLease || !a.touches(a.healers.Growing, put.Key, nil) {
		return nil
	}
	for _, c := range t.Compare {
		covers := bytes.Equal(c.Key, put.Key) && bytes.Compare(put.Key, c.RangeEnd) < 0
		if covers && c.Target == pb.Compare_MOD && c.Result == pb.Compare_LESS && c.GetModRevision() > 0 {
			return &growth{put, c.GetModRevision() - 1}
		}
	}
	return nil
}

func (a access) growths(t *pb.TxnRequest) (all []*growth) {
	for _, op := range t.GetSuccess() {
		if g := a.growthIn(t, op); g != nil {
			all = append(all, g)
		}
	}
	for _, op := range slices.Concat(t.GetSuccess(), t.GetFailure()) {
		all = append(all, a.growths(op.GetRequestTxn())...)
	}
	return all
}

// checkGrowth refuses a healer's transaction that would take something out of a growing record.
func (p *clientPort) checkGrowth(ctx context.Context, req any) error {
	t, ok := req.(*pb.TxnRequest)
	if role, err := p.access.caller(ctx); !ok || role != topology.Healer {
		return err
	}
	store := p.run.KV()
	for _, g := range p.access.growths(t) {
		if store.Rev() < g.since && p.barrier.wait(ctx) != nil {
			return rpctypes.ErrGRPCNoLeader // which says that nothing was done
		}
		now, err := store.Range(ctx, g.Key, nil, mvcc.RangeOptions{})
		if err != nil {
			return err
		}
		var old []byte
		for _, kv := range now.KVs {
			if !checksumHolds(kv.Key, kv.Value) {
				return errGarbled
			}
			if kv.ModRevision <= g.since { // or else the condition fails
				old = kv.Value[:len(kv.Value)-crc32.Size]
			}
		}
		key := strings.TrimPrefix(string(g.Key), p.access.namespace)
		if now.Rev < g.since || !checksumHolds(g.Key, g.Value) || !p.access.healers.Grows(key, old, g.Value[:len(g.Value)-crc32.Size]) {
			return errShrinks
		}
	}
	return nil
}
