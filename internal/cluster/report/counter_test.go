package report

import (
	"testing"
	"time"
)

func TestWhoeverTakesOverStartsFromTheLatestSavedReading(t *testing.T) {
	var c Counter
	var offers []Offer
	for range 3 {
		c.Add(Totals{RebuiltBytes: 10})
		r, _ := c.Poll(Offer{}, 0)
		offers = append(offers, Offer{r, r.Totals.Mark()})
		c.Poll(offers[len(offers)-1], 0) // the caller never hears that a save worked
	}
	c.Poll(Offer{}, offers[1].In)
	c.Poll(offers[0], offers[0].In) // from a caller that was paused
	if now, saved := c.Poll(Offer{}, offers[1].In); now.Totals.RebuiltBytes != 30 || saved.RebuiltBytes != 20 {
		t.Fatalf("got %+v and %+v", now, saved)
	}
	if _, saved := c.Poll(Offer{}, 0); saved.RebuiltBytes != 20 {
		t.Fatalf("went back to %+v", saved)
	}
}

func TestANodeIsBelievedUpToWhatItWasOrderedToDo(t *testing.T) {
	var a Allowance
	work := Totals{RebuiltBytes: 1 << 30, RebuiltFragments: 9, ReedSolomonBytes: 30 << 30, MovedBytes: 1 << 30, SameSiteBytes: 5 << 30, DiskBytes: 1 << 30}
	for i := range 1000 {
		a.Order(2 << 30)
		if got := a.Admit(work, time.Duration(i)*time.Second, 0.02); got != work {
			t.Fatalf("batch %d counts as %+v", i, got)
		}
	}
	var unordered Totals
	for range 1000 {
		unordered = unordered.Plus(a.Admit(work, time.Hour, 0.02))
	}
	if n := unordered.RebuiltBytes + unordered.MovedBytes; n != handedOver || unordered.ReedSolomonBytes != 30*unordered.RebuiltBytes {
		t.Errorf("with no orders it added %+v", unordered)
	}
}

func TestANodeIsNotBelievedOnACostThatNoLinkCouldCharge(t *testing.T) {
	claim := Totals{RebuiltBytes: 1e9, PricedBytes: 1e9, ReedSolomonCost: CostOf(19e9, 0.02), OptimumCost: CostOf(1e12, 0.02)}
	want := claim
	want.OptimumCost = 0
	if got := new(Allowance).Admit(claim, time.Hour, 0.02); got != want {
		t.Errorf("got %+v", got)
	}
}
