package object

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func holdWithASiteOut(t *testing.T) *held {
	h := hold(t, code.Shape{Profile: "local", Sites: 4, PerSite: 4}, false)
	h.lost = h.v.Positions(2)
	return h
}

// A node can put junk on its neighbours that fits with its own, and only another site could show that.
func TestASiteOfJunkIsNotBelievedWhileAnotherIsOut(t *testing.T) {
	forEachStripe(t, func(h *held, secret string, _ bool) {
		h.forge(forgedAt, h.v.Positions(0))
		h.lost = h.v.Positions(2)
		_ = h.readAll(secret) // but no wrong bytes
	})
}

func TestAReaderWithNoHashGetsNothingThatIsUnconfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := holdWithASiteOut(t)
		if _, err := h.gateway(0, writersSecret).Read(t.Context(), []stripe.Extent{h.extent}, 0, 100); !errors.Is(err, errUnconfirmed) {
			t.Errorf("the read gives %v", err)
		}
	})
}

func TestAnObjectThatTakesLongerToHashThanClientsWaitIsHashedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := holdWithASiteOut(t)
		a, whole, passes := h.gateway(0, writersSecret), wholeOf(h.object, h.extent), 0
		quick := whole.NewVerifier
		whole.NewVerifier = func() stripe.Verifier {
			passes++
			time.Sleep(150 * time.Second)
			return quick()
		}
		for try := range 5 {
			ctx, cancel := context.WithTimeout(stripe.Within(t.Context(), []stripe.Whole{whole}), time.Minute)
			body, err := a.Read(ctx, whole.Extents, int64(try)*stripe.BlockSize, 100)
			if err == nil {
				body.Close()
			}
			cancel()
			if (err == nil) != (try >= 2) {
				t.Errorf("try %d gives %v", try, err)
			}
		}
		if passes != 1 {
			t.Errorf("it was hashed %d times", passes)
		}
	})
}

func TestMadeMACsStayWithinTheirRoom(t *testing.T) {
	e := stripe.Extent{Length: stripe.MaxRun}
	all := newWholes(3 * tableWeight(e))
	for _, e.Offset = range []uint32{0, 1, 1, 2, 3, 4, 4} {
		made := madeMACs{e: {1}}
		if _, err := all.await(t.Context(), wholeOf(nil, e), func() (madeMACs, error) { return made, nil }); err != nil {
			t.Fatal(err)
		}
	}
	if all.kept.Len() != 3 || all.room != 0 || all.macsOf(e) == nil {
		t.Errorf("%d are kept, with room for %d bytes", all.kept.Len(), all.room)
	}
}
