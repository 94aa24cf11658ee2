package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Twenty pieces queue for a link that carries one a second, and there is room to keep eight. Their askers die once three have come.
func TestWhatHasBeenPaidForOutlastsALongQueueOfAskersThatDie(t *testing.T) {
	const pieceBytes, asked, room, arrived = 100_000, 20, 8, 3
	c, err := code.New(code.Shape{Profile: "local", Sites: 3, PerSite: 4})
	if err != nil {
		t.Fatal(err)
	}
	source, _ := c.Sample(0).MarshalBinary()
	question := func(i int) *protocol.SumRequest {
		cut := protocol.Cut{Stripe: stripe.ID{byte(i)}, PartSize: pieceBytes, Length: pieceBytes}
		return &protocol.SumRequest{Batch: protocol.Batch{Parts: c.Parts(), Cuts: []protocol.Cut{cut}}, Source: source}
	}
	synctest.Test(t, func(t *testing.T) {
		var sent [asked]int
		fetch := func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
			i := q.Batch.Cuts[0].Stripe[0]
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(time.Duration(1+i) * time.Second):
			}
			sent[i]++
			pieces := &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Source)}
			pieces.Chunks = [][]byte{make([]byte, answerBytes(q))}
			return pieces, nil
		}
		k := newRecentPieces(room * (answerBytes(question(0)) + keptOverhead))
		askers, die := context.WithCancel(t.Context())
		for i := range asked {
			go k.through(askers, question(i), fetch)
			synctest.Wait()
		}
		time.Sleep(arrived*time.Second + time.Second/2)
		die()
		time.Sleep(time.Minute)
		synctest.Wait()
		if sent[arrived] != 1 {
			t.Error("the piece that was on the link was given up")
		}
		for i := range asked {
			if _, err := k.through(t.Context(), question(i), fetch); err != nil || sent[i] != 1 {
				t.Errorf("piece %d was sent %d times: %v", i, sent[i], err)
			}
		}
	})
}

// There is room for four pieces. One stripe has had its first half when two others pass whole.
func TestAHalfFetchedStripeOutlastsThoseThatTheirWorkersHaveWhole(t *testing.T) {
	const half = 100_000
	c, err := code.New(code.Shape{Profile: "local", Sites: 3, PerSite: 4})
	if err != nil {
		t.Fatal(err)
	}
	source, _ := c.Sample(0).MarshalBinary()
	question := func(id byte, offset uint32) *protocol.SumRequest {
		cut := protocol.Cut{Stripe: stripe.ID{id}, PartSize: 2 * half, Offset: offset, Length: half}
		return &protocol.SumRequest{Batch: protocol.Batch{Parts: c.Parts(), Cuts: []protocol.Cut{cut}}, Source: source}
	}
	sent := 0
	fetch := func(_ context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
		sent++
		pieces := &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Source)}
		pieces.Chunks = [][]byte{make([]byte, answerBytes(q))}
		return pieces, nil
	}
	k := newRecentPieces(4 * (answerBytes(question(0, 0)) + keptOverhead))
	for _, q := range []*protocol.SumRequest{question(0, 0), question(1, 0), question(1, half), question(2, 0), question(2, half), question(0, 0)} {
		if _, err := k.through(t.Context(), q, fetch); err != nil {
			t.Fatal(err)
		}
	}
	if sent != 5 {
		t.Errorf("five pieces took %d fetches", sent)
	}
	if k.trim(0); len(k.pieces)+len(k.unfinished)+len(k.order) > 0 {
		t.Error("something stays in memory when all is given up")
	}
}
