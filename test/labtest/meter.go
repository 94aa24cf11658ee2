package labtest

import (
	"encoding/json"
	"slices"
	"time"
)

// Reading is the link meter at one moment, which lies between Before and After.
type Reading struct {
	Before, After time.Time
	Total         int64 `json:"total_bytes"`
	Links         []Link
}

// Link is the count of one direction between two sites.
type Link struct {
	From, To string
	Bytes    int64
}

// Meter gives all the bytes that have crossed between sites, as the links count them.
func (c *Cluster) Meter() Reading {
	c.t.Helper()
	r := Reading{Before: time.Now()}
	c.Must(json.Unmarshal(c.Run("lab", "links", "--json"), &r))
	r.After = time.Now()
	return r
}

// Gauge measures what a step sends across the links, less what they would have carried without it.
type Gauge struct {
	c         *Cluster
	perSecond float64 // heartbeats
	perPoll   float64 // the test's own status calls
}

// Gauge measures the idle links. Nothing else may be going on.
func (c *Cluster) Gauge() Gauge {
	c.t.Helper()
	g := Gauge{c: c}
	c.Status() // opens the connections that a status call needs
	wait, polls := 4*time.Second, 5
	if c.Sim != nil { // whose timers keep in step, so that one second carries four times the next. All come round in ten
		wait, polls = 10*time.Second, 21
	}
	g.perSecond = g.Measure(func() { time.Sleep(wait) }) / wait.Seconds()
	var costs []float64
	for range polls {
		costs = append(costs, g.Measure(func() { c.Status() }))
	}
	slices.Sort(costs)
	g.perPoll = costs[polls/2] // a call that meets a stall seems to cost less than nothing, since heartbeats stop too
	c.Note("idle links carry %.0f B/s, and a status call %.0f B", g.perSecond, g.perPoll)
	return g
}

// Measure gives the bytes that crossed the links because of step.
func (g Gauge) Measure(step func()) float64 {
	g.c.t.Helper()
	start, polls := g.c.Meter(), g.c.polls
	step()
	end := g.c.Meter()
	idle := g.perSecond*end.After.Sub(start.After).Seconds() + g.perPoll*float64(g.c.polls-polls)
	return float64(end.Total-start.Total) - idle
}
