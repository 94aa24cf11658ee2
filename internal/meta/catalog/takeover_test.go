package catalog

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/namespace"
)

func TestLedgersAreGivenEveryRowThatTheyNeed(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	if w.home().ledger != nil {
		t.Skip("only a catalog in etcd is taken over")
	}
	old := OldGroup{KV: namespace.NewKV(w.etcd, w.prefix+"0/"), Of: 1}
	all := func() map[string]string {
		r, err := old.KV.Get(ctx, "\x00", clientv3.WithFromKey())
		w.must(err)
		rows := make(map[string]string)
		for _, kv := range r.Kvs {
			rows[string(kv.Key)] = string(kv.Value)
		}
		return rows
	}
	for i := range 20 {
		w.image(fmt.Sprint("image-", i))
	}
	w.upload("open")
	w.must(w.CreateAccessKey(ctx, NewAccessKey("", nil)))
	w.must(w.Delete(ctx, bucket, "absent", Condition{}))
	want := all()
	maps.DeleteFunc(want, func(key, _ string) bool { return !strings.HasPrefix(key, refSpace) })
	w.must(age(w.Catalog))
	var many []clientv3.Op
	for i := range 2 * samplesPerCut << sampleBits { // so that the objects are read in several ranges
		many = append(many, w.home().putListed(objectKey(bucket, fmt.Sprint(i)), encodeObject(new(Object)))...)
	}
	w.must(w.home().writeAll(ctx, many))
	bundles := 0
	for key, value := range all() {
		if strings.HasPrefix(key, bundleSpace) {
			bundles++
		} else if !strings.ContainsAny(key[:1], "12n") && key != tallyKey {
			want[key] = value
		}
	}

	var mu sync.Mutex
	got := make(map[string]string)
	w.must(old.Rows(ctx, func(rows []*keyValue) error {
		mu.Lock()
		defer mu.Unlock()
		for _, kv := range rows {
			got[string(kv.Key)] = string(kv.Value)
		}
		return nil
	}))
	if stamped, err := old.Stamped(ctx); bundles == 0 || !maps.Equal(got, want) || !stamped {
		t.Errorf("with %d bundles it gives %d rows, want %d; stamped: %v, %v", bundles, len(got), len(want), stamped, err)
	}
}
