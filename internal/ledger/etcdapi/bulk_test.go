package etcdapi

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

type lone struct {
	Ledger
	store *kv.Store
}

func (l lone) Local() (*kv.Store, error)                 { return l.store, nil }
func (l lone) Latest(context.Context) (*kv.Store, error) { return l.store, nil }

func TestOnlyBulkReadsWaitForOtherBulkReads(t *testing.T) {
	store, err := kv.Open(vfs.NewMem(), "store", slog.Default(), kv.Options{CacheBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	s := &server{ledger: lone{store: store}, bulk: make(chan struct{}, 1)}
	read := func(ctx context.Context, keys int, local bool) error {
		get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("key"), Serializable: local}}}
		_, err := s.Txn(ctx, &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{get}, keys)})
		return err
	}
	if err := errors.Join(read(t.Context(), leastBulkOps, true), read(t.Context(), leastBulkOps, true)); err != nil {
		t.Errorf("one after another: %v", err)
	}
	s.bulk <- struct{}{}
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	if err := errors.Join(read(impatient, leastBulkOps-1, true), read(impatient, leastBulkOps, false)); err != nil {
		t.Errorf("a client's read has waited: %v", err)
	}
	if err := read(impatient, leastBulkOps, true); !errors.Is(err, context.Canceled) {
		t.Errorf("a bulk read has not waited: %v", err)
	}
}
