package protocol

import (
	"reflect"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const rows = 2

var recipe = []byte("position 3 of some plan")

func question() *Batch {
	return &Batch{Volume: 7, Parts: 3, Manifests: true, Cuts: []Cut{
		{Stripe: stripe.ID{1}, PartSize: 10, Length: 2},
		{Stripe: stripe.ID{2}, PartSize: 10, Length: 3},
		{Stripe: stripe.ID{3}, PartSize: 10, Offset: 9, Length: 1},
	}}
}

func answer() *Pieces {
	p := &Pieces{RequestHash: question().RequestHash(recipe), Lacks: []Lack{{Cut: 1}}, Manifests: make([][]byte, 3)}
	p.Chunks = [][]byte{[]byte("aaaacc")}
	return p
}

func TestPiecesAreSplitByCut(t *testing.T) {
	got, err := answer().Split(question(), recipe, rows)
	if want := [][]byte{[]byte("aaaa"), nil, []byte("cc")}; err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %q: %v", got, err)
	}
}

func TestStaleOrMislabelledPiecesAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Batch, *Pieces){
		"another stripe":           func(b *Batch, _ *Pieces) { b.Cuts[2].Stripe[17]++ },
		"another volume":           func(b *Batch, _ *Pieces) { b.Volume++ },
		"another range":            func(b *Batch, _ *Pieces) { b.Cuts[0].Offset++ },
		"another order":            func(b *Batch, _ *Pieces) { slices.Reverse(b.Cuts) },
		"another position or plan": func(b *Batch, p *Pieces) { p.RequestHash = b.RequestHash([]byte("position 4 of some plan")) },
		"too short":                func(_ *Batch, p *Pieces) { p.Chunks[0] = p.Chunks[0][1:] },
		"too long":                 func(_ *Batch, p *Pieces) { p.Chunks[0] = []byte("aaaabbbbbbcc") },
		"a chunk too many":         func(_ *Batch, p *Pieces) { p.Chunks = append(p.Chunks, []byte("d")) },
		"lacking no such cut":      func(_ *Batch, p *Pieces) { p.Lacks[0].Cut = 3 },
		"a manifest too few":       func(_ *Batch, p *Pieces) { p.Manifests = p.Manifests[1:] },
	} {
		b, p := question(), answer()
		spoil(b, p)
		if got, err := p.Split(b, recipe, rows); err == nil {
			t.Errorf("%s: passed as %q", name, got)
		}
	}
}

func FuzzSplit(f *testing.F) {
	head, _ := cbor.Marshal(answer())
	f.Add(head, answer().Bytes())
	f.Fuzz(func(t *testing.T, head, payload []byte) {
		b, p := question(), new(Pieces)
		if cbor.Unmarshal(head, p) != nil {
			return
		}
		p.Chunks = [][]byte{payload}
		byCut, _ := p.Split(b, recipe, rows)
		for i, piece := range byCut {
			if piece != nil && (len(piece) != rows*int(b.Cuts[i].Length) || i >= len(p.Manifests)) {
				t.Fatalf("cut %d has %d bytes, among %d manifests", i, len(piece), len(p.Manifests))
			}
		}
	})
}
