package core

import (
	"maps"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Waits are what a leader hands on to the next, since they may outlast it. Times are in Unix milliseconds. Losing them, or a wrong
// clock, only has a rebuild begin later or sooner. As an Event it is the last leader's.
type Waits struct {
	OutSince      map[topology.SiteID]int64 `cbor:"1,keyasint,omitempty"`
	ExpectedUntil map[topology.NodeID]int64 `cbor:"2,keyasint,omitempty"` // see outage
	// WatchedUntil is when the leader would have saved OutSince again. From then until the next leader nobody was there to see a site
	// return, as in a shutdown of the whole cluster, so that time does not count.
	WatchedUntil int64 `cbor:"3,keyasint,omitempty"`
	// Filling says that the site has begun to fill itself from the others, and has not finished. See schedule.Shares.For.
	Filling bool `cbor:"4,keyasint,omitempty"`
}

// Equal says whether both have the same waits.
func (w Waits) Equal(other Waits) bool {
	return maps.Equal(w.OutSince, other.OutSince) && maps.Equal(w.ExpectedUntil, other.ExpectedUntil) &&
		w.WatchedUntil == other.WatchedUntil && w.Filling == other.Filling
}

// Waits gives those that are running.
func (c *Core) Waits() Waits {
	w := Waits{OutSince: make(map[topology.SiteID]int64), ExpectedUntil: make(map[topology.NodeID]int64), Filling: c.filling}
	for _, known := range []map[topology.SiteID]time.Time{c.outSince, c.wasOut} {
		for site, since := range known {
			w.OutSince[site] = since.UnixMilli()
		}
	}
	if len(w.OutSince) > 0 {
		w.WatchedUntil = c.now.Truncate(c.deadAfter()).Add(c.deadAfter()).UnixMilli()
	}
	for id, o := range c.outages {
		if c.now.Before(o.expectedUntil) {
			w.ExpectedUntil[id] = o.expectedUntil.UnixMilli()
		}
	}
	return w
}

func (w Waits) applyTo(c *Core) {
	c.wasOut, c.stale = make(map[topology.SiteID]time.Time), true
	c.filling = c.filling || w.Filling
	unwatched := max(0, c.now.UnixMilli()-w.WatchedUntil)
	for site, ms := range w.OutSince {
		c.wasOut[site] = c.now.Add(min(0, time.UnixMilli(ms+unwatched).Sub(c.now)))
	}
	c.noteReturns()
	for id, ms := range w.ExpectedUntil {
		if o, dead := c.outages[id]; dead {
			o.expectedUntil = c.now.Add(min(c.deadAfter(), time.UnixMilli(ms).Sub(c.now)))
			c.outages[id] = o
		}
	}
}
