// Package ledgerapi lets etcd's client ask a ledger for what etcd lacks: weights, their totals, and ranges that seek past folders.
// They travel as extra fields of etcd's own requests, so they are routed, guarded and checked for access like any other.
package ledgerapi

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/namespace"
	"google.golang.org/grpc"
)

// KV is a clientv3.KV that is known to reach ledgers. Its methods give one whose transactions are amended.
type KV struct {
	clientv3.KV
	raw    pb.KVClient
	client *clientv3.Client // for its call options; may be nil
	prefix string
}

// NewKV is confined to the keys under a prefix.
func NewKV(raw pb.KVClient, c *clientv3.Client, prefix string) KV {
	return KV{namespace.NewKV(clientv3.NewKVFromKVClient(raw, c), prefix), raw, c, prefix}
}

// Weighing gives each put the weight that weigh does, if that has an account.
func (k KV) Weighing(weigh func(key, value []byte) Weight) clientv3.KV {
	return k.amended(func(op *pb.RequestOp) {
		if put := op.GetRequestPut(); put != nil {
			if w := weigh(put.Key[len(k.prefix):], put.Value); w.Account > 0 {
				Weigh(put, Weight{Account: len(k.prefix) + w.Account, Amount: w.Amount})
			}
		}
	})
}

// Folding is Fold for each range.
func (k KV) Folding(after int, delimiter string) clientv3.KV {
	return k.ranges(func(q *pb.RangeRequest) { Fold(q, len(k.prefix)+after, delimiter) })
}

// Totalling is AskTotals for each range.
func (k KV) Totalling() clientv3.KV { return k.ranges(AskTotals) }

func (k KV) ranges(amend func(*pb.RangeRequest)) clientv3.KV {
	return k.amended(func(op *pb.RequestOp) {
		if q := op.GetRequestRange(); q != nil {
			amend(q)
		}
	})
}

func (k KV) amended(amend func(*pb.RequestOp)) clientv3.KV {
	return NewKV(amender{k.raw, amend}, k.client, k.prefix).KV
}

type amender struct {
	pb.KVClient
	amend func(*pb.RequestOp)
}

func (a amender) Txn(ctx context.Context, request *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	a.walk(request)
	return a.KVClient.Txn(ctx, request, options...)
}

func (a amender) walk(request *pb.TxnRequest) {
	for _, op := range slices.Concat(request.GetSuccess(), request.GetFailure()) {
		a.amend(op)
		a.walk(op.GetRequestTxn())
	}
}
