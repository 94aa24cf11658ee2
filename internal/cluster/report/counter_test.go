package report

import "testing"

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
