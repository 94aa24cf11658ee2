package report

import (
	"slices"
	"sync"
)

// Counter is Totals that several goroutines add to.
type Counter struct {
	mu         sync.Mutex
	now, saved Reading
	offers     []Offer
}

// Add counts more.
func (c *Counter) Add(t Totals) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now.Totals = c.now.Totals.Plus(t)
}

// Reading is a Counter at one moment.
type Reading struct {
	Totals Totals
	Number uint64 // later readings have higher ones
}

// Mark names a site's totals. They only grow, so their sum will do.
type Mark int64

// Mark names these totals.
func (t Totals) Mark() Mark {
	return Mark(t.RebuiltBytes + t.CrossSiteBytes + t.SameSiteBytes + t.DiskBytes + t.MovedBytes + t.TakenBytes + t.TakenCrossSiteBytes)
}

// Offer says that a reading is part of totals that are about to be saved. It comes first because
// whoever saves them may never learn whether that worked.
type Offer struct {
	Reading Reading
	In      Mark
}

// keptOffers is more saves than a caller can try before it is replaced.
const keptOffers = 16

// Poll takes the caller's latest offer, and the mark of the totals that are saved. It gives a new
// reading, and the latest that is part of those totals, from which one that takes over can go on counting.
func (c *Counter) Poll(offer Offer, saved Mark) (now Reading, latest Totals) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if offer.Reading.Number > c.saved.Number && !slices.Contains(c.offers, offer) {
		c.offers = append(c.offers[max(0, len(c.offers)-keptOffers+1):], offer)
	}
	for _, o := range c.offers {
		if o.In == saved && o.Reading.Number > c.saved.Number {
			c.saved = o.Reading
		}
	}
	c.now.Number++
	return c.now, c.saved.Totals
}
