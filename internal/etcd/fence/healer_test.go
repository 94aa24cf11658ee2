package fence

import (
	"context"
	"testing"
	"time"
)

func TestAHealerThatSawTheLostTokenObjectsAndTrustsTheMapNoMore(t *testing.T) {
	w := start(t)
	w.loseAToken(0)
	w.watches[0].Healer = true
	w.step(0, 0)
	w.want(1, false)
	w.mint()
	w.step(1, 2, 0)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if h := w.read(); h.Confirmed(3) != h.Head {
		t.Fatal("the sites that missed the token have not confirmed the next")
	} else if _, err := w.watches[0].trusted(ended); err == nil {
		t.Error("it may give out ids")
	}
	w.must(w.group.Fence(t.Context(), 0, "for a restore"))
	w.restore(7)
	w.step(0)
	w.mint()
	w.step(1, 2, 0)
	if _, err := w.watches[0].trusted(ended); err != nil {
		t.Errorf("after a restore: %v", err)
	}
}

func TestAGatewayMakesTheTokenThatAHealerWaitsForOnceTheLastIsConfirmed(t *testing.T) {
	w := start(t)
	healer, gateway := w.watches[0], w.watches[2]
	healer.Healer, gateway.Standby = true, true
	w.mint()
	w.step(0, 2)
	healer.wanted, healer.mintAt = w.read().Head, time.Time{}
	w.must(healer.renewIfDue(t.Context(), w.read()))
	if w.step(2); w.read().Head.Seq != 1 {
		t.Fatal("there is a second token before the first is confirmed")
	}
	if w.step(1, 2, 1, 2); w.read().Head.Seq != 2 {
		t.Errorf("the last token is number %d", w.read().Head.Seq)
	}
}
