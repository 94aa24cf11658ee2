package object

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestNeighboursAreReadInOneCallAndAForgedOneIsLeftOut(t *testing.T) {
	const objects, size = 3, stripe.BlockSize + 5
	for _, framing := range []stripe.Framing{stripe.Authenticated, stripe.Encrypted} {
		h := newHeld(t, code.Shape{Profile: "local", Sites: 4, PerSite: 4}.Copies())
		var data []byte
		var labels []stripe.Label
		for object := range slices.Chunk(h.object[:objects*size], size) {
			label := stripe.Label{Framing: framing, MACKey: writersKeys().Writing()}
			run := make([]byte, label.RunSize(size))
			label, _ = (&source{body: bytes.NewReader(object)}).whole(run, label, size)
			data, labels = append(data, run...), append(labels, label)
		}
		a := h.gateway(0, writersSecret)
		runs, err := a.attempt(t.Context(), new(blob), newHoldout(h.v), data, labels, 0)
		if err != nil || !Neighbours(runs[:1], runs[1]) || Neighbours(runs[:1], runs[2]) || Neighbours(runs[1:], runs[0]) {
			t.Fatalf("the runs are %+v: %v", runs, err)
		}
		h.extent = runs[1]
		h.forge(100, h.v.Everywhere())
		var taken []int
		a.ReadNeighbours(t.Context(), runs, func(i int, body io.Reader) {
			if got, err := io.ReadAll(body); err != nil || !bytes.Equal(got, h.object[i*size:][:size]) {
				t.Errorf("run %d has other bytes: %v", i, err)
			}
			taken = append(taken, i)
		})
		if !slices.Equal(taken, []int{0, 2}) || h.calls.Load() != 1 {
			t.Errorf("with framing %v, %d calls gave runs %v", framing, h.calls.Load(), taken)
		}
	}
}
