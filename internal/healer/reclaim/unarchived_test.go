package reclaim

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// notArchiving is a ledger that cannot store its log, as a healer sees it.
type notArchiving struct{ pb.KVClient }

func (l notArchiving) Txn(ctx context.Context, q *pb.TxnRequest, opts ...grpc.CallOption) (*pb.TxnResponse, error) {
	if sent, _ := metadata.FromOutgoingContext(ctx); !access.TakesUnarchived(metadata.NewIncomingContext(ctx, sent)) {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	return l.KVClient.Txn(ctx, q, opts...)
}

func TestARepairSkipsADeletedStripeOnlyOnceTheDeleteIsInTheArchive(t *testing.T) {
	s, uncommitted := newSite(t, 2, 1)
	s.config.Begin = func() func(context.Context) error { return func(context.Context) error { return nil } }
	r, v := New(s.config), s.config.Map.Snapshot().Volumes[1]
	s.must(s.config.Catalog.Delete(t.Context(), "bucket", "1", catalog.Condition{}))
	torn, deleted := uncommitted[0].ID, s.lists[1][2]
	skips := func(want ...stripe.ID) {
		t.Helper()
		var lacking []listing.Stripe
		for _, id := range []stripe.ID{torn, deleted} {
			lacking = append(lacking, listing.Stripe{Entry: stripe.Entry{ID: id, Length: uint32(v.Code().Parts())}, Has: code.SetOf(0, 2)})
		}
		if dead, _, err := r.Sift(t.Context(), v, lacking, code.SetOf(0, 1, 2)); err != nil || !slices.Equal(dead, want) {
			t.Errorf("it skips %v, want %v: %v", dead, want, err)
		}
	}
	ledger := s.KVClient
	s.KVClient = notArchiving{ledger}
	s.config.Catalog.SetPatience(3 * time.Second)
	skips(torn)
	s.KVClient = ledger
	skips(torn, deleted)
}
