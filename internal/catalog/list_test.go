package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// stock adds empty objects faster than Commit would.
func (w *world) stock(keys []string) {
	ops := make([][]clientv3.Op, len(w.groups))
	for _, key := range keys {
		g := w.Group(bucket, key)
		ops[g] = append(ops[g], w.groups[g].putListed(objectKey(bucket, key), encodeObject(&Object{}))...)
	}
	w.must(w.eachGroup(func(g *group) error { return g.writeAll(ctx, ops[g.id]) }))
}

// listAll follows the pages to the end. Common prefixes are marked with a final "*".
func (w *world) listAll(c *Catalog, q Query) (all []string) {
	for {
		page, err := c.List(ctx, bucket, q)
		w.must(err)
		names := slices.Clone(page.Prefixes)
		for _, o := range page.Entries {
			names = append(names, o.Key)
		}
		slices.Sort(names)
		for i, name := range names {
			if slices.Contains(page.Prefixes, name) {
				names[i] += "*"
			}
		}
		if page.Truncated && len(names) != q.Limit || len(names) == 0 && len(all) > 0 {
			w.t.Fatalf("%+v gave a page of %d", q, len(names))
		}
		if all = append(all, names...); !page.Truncated {
			return all
		}
		q.After = page.Next
	}
}

func naiveList(sorted []string, q Query) (all []string) {
	for _, key := range sorted {
		rest, matches := strings.CutPrefix(key, q.Prefix)
		mark := ""
		if folder, _, found := strings.Cut(rest, q.Delimiter); found && q.Delimiter != "" {
			key, mark = q.Prefix+folder+q.Delimiter, "*"
		}
		if matches && key > q.After {
			all = append(all, key+mark)
		}
	}
	return slices.Compact(all)
}

func TestListAgreesWithANaiveOne(t *testing.T) {
	t.Parallel()
	w := start(t, 3)
	w.must(w.CreateBucket(ctx, "imagez", false))
	w.must(w.Commit(ctx, "imagez", &Object{Key: "a"}, Condition{}))
	behind := w.lagging()
	r := rand.New(rand.NewPCG(1, 2))
	word := func(least, most int) string {
		b := make([]byte, least+r.IntN(most-least+1))
		for i := range b {
			b[i] = "ab/\x00\xff"[r.IntN(5)]
		}
		return string(b)
	}
	var keys []string
	for range 4000 {
		keys = append(keys, word(1, 8))
	}
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	w.stock(keys)
	for i := range 120 {
		q := Query{Prefix: word(0, 3), Delimiter: word(0, 2), After: word(0, 4)}
		q.Limit = 1 + len(naiveList(keys, q))/(1+i%5)%maxPage
		if got, want := w.listAll([]*Catalog{w.Catalog, behind}[i%2], q), naiveList(keys, q); !slices.Equal(got, want) {
			t.Fatalf("%#v\ngave %q\nwant %q", q, got, want)
		}
	}
}

// etcd's Count is the number of keys that it walked.
func TestListDoesNotMakeEtcdWalkTheBucket(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	var keys []string
	for i := range 50_000 {
		keys = append(keys, fmt.Sprintf("tiles/%d/%05d", i/10_000, i))
	}
	w.stock(keys)
	var walked atomic.Int64
	c := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		r, err := c.send()
		for _, op := range r.GetResponses() {
			walked.Add(op.GetResponseRange().GetCount())
		}
		return r, err
	})
	for _, q := range []Query{
		{Limit: 1000}, {Limit: 1000, After: keys[20_000]}, {Limit: 9, Prefix: "tiles/", Delimiter: "/"},
	} {
		_, err := c.List(ctx, bucket, q)
		if w.must(err); walked.Load() > 5000 {
			t.Errorf("%+v walked %d keys", q, walked.Load())
		}
		walked.Store(0)
	}
	if got := w.listAll(c, Query{Limit: 1000}); !slices.Equal(got, keys) {
		t.Fatalf("listed %d keys of %d", len(got), len(keys))
	}
}

func TestListUploads(t *testing.T) {
	t.Parallel()
	w := start(t, 3)
	var want, got []string
	for _, key := range []string{"a", "a", "a", "a!", "b", "dir/x", "dir/y", "e"} {
		if u := w.upload(key); !strings.Contains(key, "/") {
			want = append(want, key+" "+u.ID)
		}
	}
	want = append(want, "dir/")
	slices.Sort(want)
	for q, more := (Query{Delimiter: "/", Limit: 1}), true; more; {
		page, err := w.ListUploads(ctx, bucket, q)
		w.must(err)
		for _, u := range page.Entries {
			got = append(got, u.Key+" "+u.ID)
		}
		got = append(got, page.Prefixes...)
		q.After, q.AfterUpload, more = page.Next, page.NextUpload, page.Truncated
	}
	if !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
	page, err := w.ListUploads(ctx, bucket, Query{After: "a", Limit: 1})
	if w.must(err); page.Entries[0].Key != "a!" {
		t.Fatalf("after a comes %q", page.Entries[0].Key)
	}
}

// Folders of every size, of which some are emptied.
func TestManyFoldersTakeFewCalls(t *testing.T) {
	t.Parallel()
	w, r := start(t, 2), rand.New(rand.NewPCG(3, 4))
	var keys []string
	for folder := range 300 {
		for i := range []int{1, 20, 150, 300}[r.IntN(4)] {
			keys = append(keys, fmt.Sprintf("%03d/%03d", folder, i))
		}
		if folder%7 == 0 {
			keys = append(keys, fmt.Sprintf("%03dx", folder))
		}
	}
	w.stock(keys)
	var calls atomic.Int64
	c := w.gateway(func(c *call) (*pb.TxnResponse, error) { calls.Add(1); return c.send() })
	q := Query{Delimiter: "/", Limit: maxPage}
	if got := w.listAll(c, q); !slices.Equal(got, naiveList(keys, q)) || calls.Load() > 80 {
		t.Fatalf("%d calls gave %q", calls.Load(), got)
	}

	ops := make([][]clientv3.Op, len(w.groups))
	keys = slices.DeleteFunc(keys, func(key string) bool {
		gone := key < "020" || r.IntN(256) == 0
		if g := w.Group(bucket, key); gone {
			ops[g] = append(ops[g], clientv3.OpDelete(objectKey(bucket, key)))
		}
		return gone
	})
	w.must(w.eachGroup(func(g *group) error { return g.writeAll(ctx, ops[g.id]) }))
	for _, q.Limit = range []int{7, maxPage} {
		if got := w.listAll(c, q); !slices.Equal(got, naiveList(keys, q)) {
			t.Fatalf("pages of %d gave %q", q.Limit, got)
		}
	}
}
