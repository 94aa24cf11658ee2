package store

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Whatever surrounds a record, the scanner finds it, and finds nothing that was not written.
func FuzzSegment(f *testing.F) {
	other := fragment(2, 2, 2, 40)
	lookalike := appendRecord(nil, &other)
	f.Add([]byte{}, []byte("data"), []byte{}, 1)
	f.Add([]byte(lookalike), []byte(lookalike), []byte(lookalike[:60]), 7)
	f.Add(make([]byte, 5000), make([]byte, 20000), []byte(magic), 9000)
	f.Fuzz(func(t *testing.T, before, data, after []byte, partSize int) {
		frag := Fragment{Slot: slotOf(1), Stripe: stripeOf(1), PartSize: partSize, Data: data}
		if frag.check() != nil {
			return
		}
		dir, at, h := folder{fs: vfs.NewMem()}, position{1<<32 | 0x5eed, int64(len(before))}, appendRecord(nil, &frag)
		h.bind(at)
		segment := slices.Concat(before, []byte(h), after)
		writeFile(t, dir.fs, "segment", segment)
		scan := scanner{folder: dir, name: "segment", via: atOnce, at: position{segment: at.segment}, size: int64(len(segment))}
		if r, p, err := scan.next(); err != nil || p.position != at || !bytes.Equal(r, h) {
			t.Fatalf("found a record at %v, want %v: %v", p.position, at, err)
		}
		if _, _, err := scan.next(); !errors.Is(err, io.EOF) {
			t.Fatalf("after the record: %v", err)
		}
	})
}

// A head with a right checksum and any fields at all is safe to use.
func FuzzHead(f *testing.F) {
	frag := fragment(1, 3, 1, 3000)
	f.Add([]byte(appendRecord(nil, &frag)[:headerSize+len(frag.Manifest)]))
	f.Fuzz(func(t *testing.T, p []byte) {
		size := record(p).headSize()
		if size == 0 || size > len(p) {
			return
		}
		h := record(bytes.Clone(p[:size]))
		if h.bind(position{}); !h.valid(position{}) || len(h.manifest()) != h.manifestSize() {
			t.Fatal("a bound head is not valid")
		}
		b := h.place(position{}).blocks()
		for n, offset := 0, 0; offset < h.length(); n++ {
			got, start, end := b.around(offset)
			if got != n || n >= b.count() || start != offset || end <= start || end-start > maxBlock {
				t.Fatalf("%+v: block %d at %d is block %d, from %d to %d", b, n, offset, got, start, end)
			}
			offset = end
		}
	})
}

// With anything at all in one copy of the table, no seal goes back.
func FuzzSeals(f *testing.F) {
	good := seals{rows: []seal{{volume: 1, epoch: 5}, {volume: 2, epoch: 1 << 40}}}
	f.Add(good.encode()[:40], true)
	f.Add([]byte{}, false)
	f.Fuzz(func(t *testing.T, table []byte, first bool) {
		dir, copies := folder{fs: vfs.NewMem()}, [][]byte{good.encode(), table}
		if first {
			slices.Reverse(copies)
		}
		for i, name := range sealFiles {
			writeFile(t, dir.fs, name, copies[i])
		}
		loaded, err := loadSeals(dir)
		must(t, err)
		for _, want := range good.rows {
			if got := loaded.get(want.volume); got.epoch < want.epoch {
				t.Fatalf("loaded %+v, want %+v", got, want)
			}
		}
	})
}
