package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
)

func encodeBundle(refs []bundled) string {
	compressor, _ := zstd.NewWriter(nil)
	return encode(compressor.EncodeAll([]byte(encode(refs)), nil))
}

// The rows are laid out in etcd as 0.1.1 did: with samples, a tally, and most references in a bundle.
func TestLedgersAreGivenEveryRowThatTheyNeed(t *testing.T) {
	t.Parallel()
	w, old := start(t, 1), OldGroup{KV: etcdtest.Start(t), Of: 1}
	w.dropRows(exactSinceKey, accountedKey) // which 0.1.1 never had
	for i := range 20 {
		w.image(fmt.Sprint("image-", i))
	}
	w.part(w.upload("open"), 1, 1)
	w.must(w.CreateAccessKey(ctx, NewAccessKey("", nil)))
	deleted := ids(w.put("deleted", "").Extents)
	w.must(w.Delete(ctx, bucket, "deleted", Condition{}))
	w.must(age(w.Catalog))
	w.wantDead(w.Catalog, deleted, deleted)
	want, stored := make(map[string]string), map[string]string{"N": "a tally", "n" + bucket: "a total", "2o": ""}
	w.must(w.home().walk(ctx, 0, span{from: "\x00", to: "\xff"}, func(kv *keyValue) error {
		want[string(kv.Key)] = string(kv.Value)
		return nil
	}))
	for i := range 6 * samplesPerCut { // so that the objects are read in several ranges
		want[objectKey(bucket, fmt.Sprint(i))] = encodeObject(new(Object))
	}
	var refs []bundled
	for i, key := range slices.Sorted(maps.Keys(want)) {
		if strings.HasPrefix(key, refSpace) && i%4 > 0 {
			refs = append(refs, bundled{Key: []byte(key), Value: []byte(want[key])})
		} else if stored[key] = want[key]; i%2 == 0 {
			stored[firstSamples+key] = ""
		}
	}
	bundle := blobKey(bundleSpace, blobOf(refs[len(refs)-1].Key))
	stored[bundle] = encodeBundle(refs)
	for key, value := range stored {
		_, err := old.KV.Put(ctx, key, value)
		w.must(err)
	}

	var mu sync.Mutex
	got := make(map[string]string)
	take := func(rows []*keyValue) error {
		mu.Lock()
		defer mu.Unlock()
		for _, kv := range rows {
			got[string(kv.Key)] = string(kv.Value)
		}
		return nil
	}
	w.must(old.Rows(ctx, take))
	if stamped, err := old.Stamped(ctx); !maps.Equal(got, want) || !stamped {
		t.Errorf("it gives %d rows, want %d; stamped: %v, %v", len(got), len(want), stamped, err)
	}
	_, err := old.KV.Put(ctx, bundle, "rubbish")
	w.must(err)
	w.want(old.Rows(ctx, take), ErrCorrupt) // or its stripes would seem to be garbage
}
