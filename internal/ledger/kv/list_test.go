package kv_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

// naiveFold gives the first key of each folder, of those from a key on.
func naiveFold(keys []string, prefix, delimiter, from string) []string {
	folder := func(key string) string {
		if name, _, rolled := strings.Cut(key[len(prefix):], delimiter); rolled && delimiter != "" {
			return name + delimiter
		}
		return key[len(prefix):]
	}
	keys = slices.DeleteFunc(slices.Sorted(slices.Values(keys)), func(key string) bool { return key < from || !strings.HasPrefix(key, prefix) })
	return slices.CompactFunc(keys, func(a, b string) bool { return folder(a) == folder(b) })
}

func TestAFoldedRangeAgreesWithANaiveOne(t *testing.T) {
	t.Parallel()
	r, s := rand.New(rand.NewPCG(5, 5)), empty(t)
	word := func(most int) (w string) {
		for range r.IntN(most + 1) {
			w += []string{"\x00", "/", "a", "\xff"}[r.IntN(4)]
		}
		return w
	}
	var keys []string
	for len(keys) < 200 {
		if key := word(5); key != "" {
			keys = append(keys, key)
			s.do(put(key, key))
		}
	}
	for range 1000 {
		prefix, delimiter, from := word(2), word(2), word(3)
		q := &pb.RangeRequest{Key: []byte(max(prefix, from, "\x00")), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), Limit: r.Int64N(20)}
		ledgerapi.Fold(q, len(prefix), delimiter)
		answer, err := s.Read(txn(q))
		must(t, err)
		page, want := answer.Responses[0].GetResponseRange(), naiveFold(keys, prefix, delimiter, from)
		more := q.Limit > 0 && len(want) > int(q.Limit)
		if more {
			want = want[:q.Limit]
		}
		var got []string
		for _, found := range page.Kvs {
			got = append(got, string(found.Value))
		}
		if !slices.Equal(got, want) || page.More != more {
			t.Fatalf("%q by %q from %q gives %q and %v, want %q", prefix, delimiter, from, got, page.More, want)
		}
	}
}

func TestARangeInAnotherFormIsNeverLogged(t *testing.T) {
	t.Parallel()
	q := &pb.RangeRequest{Key: []byte("a")}
	ledgerapi.AskTotals(q)
	if refused, applied := kv.Validate(txn(q, put("b", ""))), empty(t).try(q, put("b", "")).Err; refused != kv.ErrUnsupported || applied != refused {
		t.Errorf("it is refused with %v, and applied with %v", refused, applied)
	}
}

func TestTotalsFollowEveryChange(t *testing.T) {
	t.Parallel()
	s := empty(t)
	for _, step := range []struct {
		requests []any
		want     string
	}{
		{[]any{weighed("a/1", 1, 10), weighed("a/2", 1, 20), weighed("b/1", 2, 0), put("a/3", "")}, "[{a 2 30} {b/ 1 0}]"},
		{[]any{weighed("a/1", 1, 5)}, "[{a 2 25} {b/ 1 0}]"},
		{[]any{&pb.PutRequest{Key: []byte("a/1"), IgnoreValue: true}}, "[{a 2 25} {b/ 1 0}]"},
		{[]any{weighed("a/4", 1, 99), &pb.PutRequest{Key: []byte("absent"), IgnoreValue: true}}, "[{a 2 25} {b/ 1 0}]"},
		{[]any{put("a/2", ""), weighed("b/1", 1, 7)}, "[{a 1 5} {b 1 7}]"},
		{[]any{&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}}, "[{b 1 7}]"},
	} {
		result := s.try(step.requests...)
		totals, revision, err := s.Totals([]byte("a"), []byte("c"), 0)
		if err != nil || revision != result.Revision || fmt.Sprint(totals) != step.want {
			t.Fatalf("after %v: %v at revision %d, %v", step.requests, totals, revision, err)
		}
	}
}
