package kv_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

func weighed(key string, account int, amount uint64) *pb.PutRequest {
	q := put(key, "")
	ledgerapi.Weigh(q, ledgerapi.Weight{Account: account, Amount: amount})
	return q
}

func TestWhatIsWrongInItselfNeverReachesTheLog(t *testing.T) {
	t.Parallel()
	deep := txn()
	for range 1025 {
		deep = txn(deep)
	}
	k := []byte("k")
	for i, c := range []struct {
		request *pb.TxnRequest
		want    error
	}{
		{txn(put("k", strings.Repeat("x", kv.MostRequestBytes))), rpctypes.ErrGRPCRequestTooLarge},
		{txn(slices.Repeat([]any{everything()}, 1025)...), rpctypes.ErrGRPCTooManyOps},
		{deep, rpctypes.ErrGRPCTooManyOps},
		{txn(put("", "")), rpctypes.ErrGRPCEmptyKey},
		{txn(&pb.DeleteRangeRequest{RangeEnd: k}), rpctypes.ErrGRPCEmptyKey},
		{txn(put(strings.Repeat("k", 8193), "")), kv.ErrLongKey},
		{txn(put("k", ""), txn(put("k", ""))), rpctypes.ErrGRPCDuplicateKey},
		{txn(put("k", ""), &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte{0}}), rpctypes.ErrGRPCDuplicateKey},
		{txn(put("k", ""), &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: k}), nil},
		{&pb.TxnRequest{Success: txn(put("k", "")).Success, Failure: txn(&pb.DeleteRangeRequest{Key: k}).Success}, nil},
		{txn(&pb.PutRequest{Key: k, Value: k, IgnoreValue: true}), rpctypes.ErrGRPCValueProvided},
		{txn(&pb.PutRequest{Key: k, Lease: 1, IgnoreLease: true}), rpctypes.ErrGRPCLeaseProvided},
		{txn(weighed("k", 2, 0)), kv.ErrWeight},
		{txn(weighed("k", -1, 0)), kv.ErrWeight},
		{txn(put("k", ""), txn(&pb.RangeRequest{Key: k, Revision: 1})), kv.ErrPastInWrite},
		{txn(&pb.RangeRequest{Key: k, SortOrder: pb.RangeRequest_DESCEND}), kv.ErrUnsupported},
		{txn(&pb.RangeRequest{Key: k, MinModRevision: 1}), kv.ErrUnsupported},
		{&pb.TxnRequest{Compare: []*pb.Compare{{Key: k, Target: 9}}}, kv.ErrUnsupported},
		{&pb.TxnRequest{Failure: []*pb.RequestOp{{}}}, kv.ErrUnsupported},
	} {
		if err := kv.Validate(c.request); !errors.Is(err, c.want) {
			t.Errorf("request %d: got %v, want %v", i, err, c.want)
		}
	}
}

func TestATransactionThatVisitsTooMuchChangesNothing(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ keys, bytes, reads int }{{1000, 0, 132}, {4, 1 << 20, 17}} {
		s := empty(t)
		var puts []any
		for i := range c.keys {
			puts = append(puts, put(fmt.Sprint(i), strings.Repeat("x", c.bytes)))
		}
		s.do(puts...)
		count, before := everything(), s.Digest()
		count.CountOnly = true
		requests := append([]any{put("new", ""), &pb.DeleteRangeRequest{Key: []byte("none")}}, slices.Repeat([]any{count}, c.reads)...)
		if err := s.try(requests...).Err; err != ledgerapi.ErrTooBroad || s.Digest() != before || s.get(count).Count != int64(c.keys) {
			t.Errorf("%d keys of %d bytes: %v", c.keys, c.bytes, err)
		}
	}
}

func TestALimitedRangeIsCountedOnlySoFar(t *testing.T) {
	t.Parallel()
	s := empty(t)
	var puts []any
	for i := range 1500 {
		puts = append(puts, put(fmt.Sprint(i), ""))
	}
	s.do(puts...)
	for limit, want := range map[int64]int64{0: 1500, 1: 1024, 1200: 1201, 1500: 1500} {
		q := everything()
		q.Limit = limit
		if r := s.get(q); r.Count != want || r.More != (want < 1500) {
			t.Errorf("with a limit of %d it counts %d, and more is %v", limit, r.Count, r.More)
		}
	}
}

func TestALeaseExpiresOnlyInTheTermThatRanOut(t *testing.T) {
	t.Parallel()
	s := empty(t)
	lease := func(action kv.LeaseAction, term uint64) {
		must(t, s.command(kv.Command{Lease: &kv.LeaseCommand{Action: action, ID: 7, Seconds: 5, Term: term}}).Err)
	}
	lease(kv.Grant, 1)
	s.do(&pb.PutRequest{Key: []byte("leased"), Lease: 7}, &pb.PutRequest{Key: []byte("replaced"), Lease: 7})
	s.do(put("replaced", ""))
	lease(kv.Renew, 2)
	lease(kv.Expire, 1)
	renewed := s.get(everything()).Count
	lease(kv.Expire, 2)
	if left := s.get(everything()); renewed != 2 || left.Count != 1 || string(left.Kvs[0].Key) != "replaced" {
		t.Errorf("%d keys outlived the first term, and %v the second", renewed, left)
	}
}

func TestLeasesAreFew(t *testing.T) {
	t.Parallel()
	s := empty(t)
	var leases, keys int
	for id := range int64(300) {
		if s.command(kv.Command{Lease: &kv.LeaseCommand{Action: kv.Grant, ID: id + 1}}).Err == nil {
			leases++
		}
		if s.try(&pb.PutRequest{Key: fmt.Append(nil, id), Lease: 1}).Err == nil {
			keys++
		}
	}
	if leases != 256 || keys != 64 {
		t.Errorf("it took %d leases, and %d keys for one", leases, keys)
	}
}
