package kv_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

func naiveListing(keys []string, q kv.Listing) (names []string) {
	for _, name := range keys {
		rest, under := strings.CutPrefix(name, q.Prefix)
		if folder, _, rolled := strings.Cut(rest, q.Delimiter); rolled && q.Delimiter != "" {
			name = q.Prefix + folder + q.Delimiter
		}
		if under && name > q.After {
			names = append(names, name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func TestPagesAddUpToTheNaiveListing(t *testing.T) {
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
		q := kv.Listing{Prefix: word(2), Delimiter: word(2), After: word(3), Limit: r.IntN(6)}
		asked, want := q, naiveListing(keys, q)
		var got []string
		for more := true; more; more = q.After != "" {
			page, err := s.List(q)
			must(t, err)
			names := page.Folders
			for _, found := range page.Keys {
				names = append(names, string(found.Value))
			}
			if page.Next != "" && len(names) != q.Limit || len(names) == 0 && len(want) > 0 {
				t.Fatalf("%#v gives a page of %d", q, len(names))
			}
			got, q.After = append(got, slices.Sorted(slices.Values(names))...), page.Next
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%#v gives %q, want %q", asked, got, want)
		}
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
