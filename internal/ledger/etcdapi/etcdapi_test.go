package etcdapi_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
	"github.com/regrow-archive/regrow/internal/ledger/etcdapi"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

var requests = flag.Int64("requests", 1200, "how many random commands to compare with etcd")

// withoutHeaders leaves only the outermost revision, which is all that etcd fills in alike for every request.
func withoutHeaders(r *pb.TxnResponse) {
	r.Header = nil
	for _, op := range r.Responses {
		switch a := op.Response.(type) {
		case *pb.ResponseOp_ResponseRange:
			a.ResponseRange.Header = nil
		case *pb.ResponseOp_ResponsePut:
			a.ResponsePut.Header = nil
		case *pb.ResponseOp_ResponseDeleteRange:
			a.ResponseDeleteRange.Header = nil
		case *pb.ResponseOp_ResponseTxn:
			withoutHeaders(a.ResponseTxn)
		}
	}
}

func send(ctx context.Context, to *clientv3.Client, c kv.Command) (_ *pb.TxnResponse, revision int64, _ error) {
	leases := pb.NewLeaseClient(to.ActiveConnection())
	switch {
	case c.Lease == nil:
		r, err := pb.NewKVClient(to.ActiveConnection()).Txn(ctx, c.Txn)
		if err != nil {
			return nil, 0, err
		}
		defer withoutHeaders(r)
		return r, r.Header.Revision, nil
	case c.Lease.Action == kv.Revoke:
		r, err := leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: c.Lease.ID})
		return nil, r.GetHeader().GetRevision(), err
	case c.Lease.Action == kv.Renew:
		_, err := to.KeepAliveOnce(ctx, clientv3.LeaseID(c.Lease.ID))
		return nil, 0, err
	}
	_, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: c.Lease.ID, TTL: c.Lease.Seconds})
	return nil, 0, err
}

// eventsUntil reads a watch up to a revision that has an event on it.
func eventsUntil(t *testing.T, changes clientv3.WatchChan, revision int64) (events []*mvccpb.Event) {
	t.Helper()
	for r := range changes {
		events = append(events, r.Events...)
		if len(events) > 0 && events[len(events)-1].Kv.ModRevision == revision {
			return events
		}
	}
	t.Fatal("the watch ended")
	return nil
}

func TestALedgerAnswersAsEtcdDoes(t *testing.T) {
	t.Parallel()
	ctx, etcd, ledger := t.Context(), etcdtest.Start(t), ledgertest.Start(t)
	watch := func(c *clientv3.Client) []clientv3.WatchChan {
		return []clientv3.WatchChan{
			c.Watch(ctx, "\x00", clientv3.WithFromKey(), clientv3.WithRev(1), clientv3.WithPrevKV()),
			c.Watch(ctx, "a", clientv3.WithPrefix(), clientv3.WithRev(100)),
			c.Watch(ctx, "ab", clientv3.WithRev(1)),
		}
	}
	live := watch(ledger)
	r, refusals := ledgertest.Requests{Rand: rand.New(rand.NewPCG(1, 1)), Revision: 1}, map[string]int{}
	both := func(c kv.Command) {
		got, gotRevision, gotErr := send(ctx, ledger, c)
		if errors.Is(gotErr, rpctypes.ErrGRPCDuplicateKey) && strings.Contains(c.Txn.String(), "delete_range") {
			return // etcd overlooks some puts within a range that is deleted
		}
		want, wantRevision, wantErr := send(ctx, etcd, c)
		if !errors.Is(gotErr, wantErr) || gotRevision != wantRevision || !proto.Equal(got, want) {
			t.Fatalf("%v %v\ngives %d, %v\n%v\nwant %d, %v\n%v", c.Txn, c.Lease, gotRevision, gotErr, got, wantRevision, wantErr, want)
		}
		r.Revision = max(r.Revision, gotRevision)
		refusals[fmt.Sprint(gotErr)]++
	}
	for range *requests {
		both(r.Command())
		past := r
		past.Past = true
		both(kv.Command{Txn: ledgertest.Txn(past.Range(), past.Range())})
	}
	if r.Revision < *requests/3 || len(refusals) < 6 {
		t.Errorf("too little happened: %d revisions, and the outcomes %v", r.Revision, refusals)
	}

	both(kv.Command{Txn: ledgertest.Txn(ledgertest.Put("ab", "last"))})
	late := watch(ledger)
	for i, changes := range watch(etcd) {
		want := eventsUntil(t, changes, r.Revision)
		for _, ours := range []clientv3.WatchChan{live[i], late[i]} {
			if got := eventsUntil(t, ours, r.Revision); !slices.EqualFunc(got, want, func(a, b *mvccpb.Event) bool { return proto.Equal(a, b) }) {
				t.Errorf("watch %d shows %d events, want %d, or other ones", i, len(got), len(want))
			}
		}
	}
}

func TestAWatchSaysHowFarItHasComeAndWhatItHasMissed(t *testing.T) {
	t.Parallel()
	ctx, ledger := t.Context(), ledgertest.Start(t)
	for range 5 {
		if _, err := ledger.Put(ctx, "large", strings.Repeat("x", 600<<10)); err != nil {
			t.Fatal(err)
		}
	}
	if got := eventsUntil(t, ledger.Watch(ctx, "large", clientv3.WithRev(1)), 6); len(got) != 5 {
		t.Errorf("%d events came in several messages, want 5", len(got))
	}

	quiet := ledger.Watch(ctx, "other", clientv3.WithRev(2), clientv3.WithCreatedNotify())
	<-quiet
	if err := ledger.RequestProgress(ctx); err != nil {
		t.Fatal(err)
	}
	if r := <-quiet; !r.IsProgressNotify() || r.Header.Revision != 6 {
		t.Errorf("asked for progress: %v", r.Header)
	}

	if _, err := ledger.Compact(ctx, 4); err != nil {
		t.Fatal(err)
	}
	if r := <-ledger.Watch(ctx, "large", clientv3.WithRev(4)); !errors.Is(r.Err(), rpctypes.ErrCompacted) || r.CompactRevision != 5 {
		t.Errorf("a watch from before the history: %v, and it may begin at %d", r.Err(), r.CompactRevision)
	}
	if r := <-ledger.Watch(ctx, "large", clientv3.WithFilterPut()); r.Err() == nil {
		t.Error("a filter was ignored")
	}
}

type severable struct {
	etcdapi.Ledger
	cut atomic.Bool
}

func (s *severable) Connected() bool { return !s.cut.Load() }

func TestALedgerThatIsCutOffRefusesWhoeverRequiresALeader(t *testing.T) {
	t.Parallel()
	ledger := &severable{Ledger: ledgertest.Alone(t)}
	client, strict := ledgertest.Serve(t, ledger), clientv3.WithRequireLeader(t.Context())
	changes := client.Watch(strict, "k", clientv3.WithCreatedNotify())
	<-changes
	ledger.cut.Store(true)
	_, lenientErr := client.Get(t.Context(), "k", clientv3.WithSerializable())
	_, strictErr := client.Put(strict, "k", "")
	if r := <-changes; lenientErr != nil || !errors.Is(strictErr, rpctypes.ErrNoLeader) || !errors.Is(r.Err(), rpctypes.ErrNoLeader) {
		t.Errorf("a local read gives %v, a strict write %v, and the watch %v", lenientErr, strictErr, r.Err())
	}
}
