package backup

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
)

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func sampleBackup() (file []byte, h *Header, items []Item) {
	e := catalog.Entry{Bucket: "b", Object: &catalog.Object{
		Key: "k", Size: 3, Modified: epoch, Headers: catalog.Headers{ContentType: "image/tiff"},
		Extents: []stripe.Extent{{Stripe: stripe.NewBlob(1, epoch).Stripe(0), Volume: 5, Length: 3}},
	}}
	v := &volume.Volume{ID: 5, Epoch: 1, Shape: code.Shape{Profile: "rs", Sites: 4, PerSite: 10}, Sites: []topology.SiteID{0, 1, 2, 3}}
	for n := range topology.NodeID(v.Code().Fragments()) {
		v.Nodes = append(v.Nodes, n+1)
	}
	h = &Header{
		Cluster: "c", Groups: 2, Began: epoch.Add(time.Millisecond), Buckets: []catalog.Bucket{{Name: "b", Created: epoch}},
		Map: clustermap.Saved{
			Volumes: map[volume.ID]*volume.Volume{5: v},
			Budgets: map[clustermap.Link]int64{{From: 1, To: 2}: 3},
		},
	}
	items = []Item{{Released: []stripe.Ref{{Volume: 5}}}, {Entry: &e}}
	var b bytes.Buffer
	must(0, write(&b, h, func(g stripe.Group, add func(Item) error) error { return add(items[g]) }))
	return b.Bytes(), h, items
}

func readAll(file []byte) (h *Header, items []Item, err error) {
	b, err := Open(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return nil, nil, err
	}
	for g := 0; g < b.Header.Groups && err == nil; g++ {
		err = b.Read(stripe.Group(g), func(i Item) error { items = append(items, i); return nil })
	}
	return &b.Header, items, err
}

func TestADamagedBackupIsNeverMisread(t *testing.T) {
	file, wantHeader, wantItems := sampleBackup()
	right := func(file []byte) (bool, error) {
		h, items, err := readAll(file)
		return reflect.DeepEqual(h, wantHeader) && reflect.DeepEqual(items, wantItems), err
	}
	if ok, err := right(file); !ok || err != nil {
		t.Fatalf("the whole file is not read back; error %v", err)
	}
	for i := range file {
		if _, err := right(file[:i]); err == nil {
			t.Fatalf("the first %d bytes of %d passed for a backup", i, len(file))
		}
		flipped := bytes.Clone(file)
		flipped[i] ^= 4
		if ok, err := right(flipped); !ok && err == nil {
			t.Fatalf("a flip in byte %d was misread", i)
		}
	}
}

func FuzzBackup(f *testing.F) {
	file, _, _ := sampleBackup()
	f.Add(file)
	f.Fuzz(func(_ *testing.T, file []byte) {
		_, items, _ := readAll(file)
		for _, i := range items {
			if i.Entry != nil {
				i.Entry.Key()
			}
		}
	})
}

// write frames the items that fill passes to add, for each of the header's groups.
func write(w io.Writer, h *Header, fill func(_ stripe.Group, add func(Item) error) error) error {
	out := newCountingWriter(w, magic4)
	h.Sections = []int64{out.n}
	for g := range stripe.Group(h.Groups) {
		err := out.section(func(items *cbor.Encoder) error {
			return errors.Join(fill(g, func(i Item) error { return items.Encode(i) }), items.Encode(Item{End: true}))
		})
		if err != nil {
			return err
		}
		h.Sections = append(h.Sections, out.n)
	}
	return out.finish(h)
}
