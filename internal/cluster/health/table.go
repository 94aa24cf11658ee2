package health

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// Call is a kind of call, whose times can be compared between peers.
type Call uint8

// The kinds. An object's write is none: it is never hedged or given up for being late.
const (
	SmallRead Call = iota // for a client
	LargeRead
	Run     // a read for repair, which queues behind clients by design
	Segment // a write of the ledgers' log, to all the holders of a volume
	Lookup  // of single keys in a ledger
	calls
)

// patience has the bounds of Table.Patience.
var patience = [calls]struct{ least, most time.Duration }{
	SmallRead: {60 * time.Millisecond, 6 * time.Second},
	LargeRead: {150 * time.Millisecond, 15 * time.Second},
	Run:       {10 * time.Second, 15 * time.Minute},
	Lookup:    {100 * time.Millisecond, 6 * time.Second},
	Segment:   {100 * time.Millisecond, 6 * time.Second},
}

const (
	// Memory is how long a call that went wrong counts against a peer: until its healer's view has arrived.
	Memory = 1500 * time.Millisecond
	// Grace is for a call to a peer that may just have come back, or that may be finishing its calls before it stops.
	Grace = 3 * time.Second

	// LeastProbeLimit is Table.ProbeLimit while the peers are quick.
	LeastProbeLimit = 1500 * time.Millisecond

	probeGap = 200 * time.Millisecond
)

// Table is what one process has learned of its peers from its own calls. The zero value is ready, and safe for
// concurrent use. Peers go by their names.
//
// A call is late only beside the other calls of its kind, to all peers, so when all are slow nobody is. A late peer may
// just be busy. It is gone only if it fails a probe too.
type Table struct {
	Budget Budget // for going round them
	Own    *Stops // of this process, if it watches them

	mu    sync.Mutex
	usual [calls]struct{ mean, spread time.Duration }
	peers map[string]record

	usualWorst time.Duration // of the peers that were lately probed
	judgedAt   time.Time
}

type record struct {
	lateAt, failedAt time.Time // its last call that ended so

	latency          Latency
	answers, probing bool
	askedAt, heardAt time.Time // when the last probe began, and when the last one ended
	goneSince        time.Time // or zero
	goneAsOf         time.Time // when the last probe began that found it so
}

func (t *Table) update(peer string, change func(*record)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.peers == nil {
		t.peers = make(map[string]record)
	}
	p := t.peers[peer]
	change(&p)
	t.peers[peer] = p
}

func (t *Table) get(peer string) record {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peers[peer]
}

// Took takes in how long a call to any peer took.
func (t *Table) Took(kind Call, d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	u := &t.usual[kind]
	u.spread += ((d - u.mean).Abs() - u.spread) / 32
	u.mean += (d - u.mean) / 32
}

// Patience is the time after which a call is late. It follows the calls in the way that TCP's timeout does.
func (t *Table) Patience(kind Call) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	u := t.usual[kind]
	return min(max(patience[kind].least, 2*u.mean+6*u.spread), patience[kind].most)
}

// ProbeLimit is how long a peer may take to answer a question that needs no disk, and its disk to finish any call.
func (t *Table) ProbeLimit(now time.Time) time.Duration {
	return absentAfter(t.Noise(now), LeastProbeLimit)
}

// Noise is the median of the worst delays of the peers that were lately probed.
func (t *Table) Noise(now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.judgedAt) >= probeGap {
		worsts := []time.Duration{0} // so that one peer alone is no measure of itself
		for _, p := range t.peers {
			if now.Sub(p.latency.probes.worst.at) < 2*worstHalfLife {
				worsts = append(worsts, p.latency.Worst(now))
			}
		}
		t.usualWorst, t.judgedAt = median(worsts), now
	}
	return t.usualWorst
}

// Late takes in that a peer held up a read.
func (t *Table) Late(now time.Time, peer string) { t.update(peer, func(p *record) { p.lateAt = now }) }

// Failed takes in that a peer did not do what it was asked, and not for being busy.
func (t *Table) Failed(now time.Time, peer string) {
	t.update(peer, func(p *record) { p.failedAt = now })
}

// State is Absent for a peer that has just failed, Slow for one that has just been late, and otherwise Up.
func (t *Table) State(now time.Time, peer string) State {
	switch p := t.get(peer); {
	case now.Sub(p.failedAt) <= Memory:
		return Absent
	case now.Sub(p.lateAt) <= Memory:
		return Slow
	}
	return Up
}

// Ask says whether a peer is due for a probe. If so, the caller sends one, and then calls Probed.
func (t *Table) Ask(now time.Time, peer string) (due bool) {
	t.update(peer, func(p *record) {
		due = !p.probing && now.Sub(p.heardAt) >= probeGap
		if due {
			p.probing, p.askedAt = true, now
			p.latency.Asked(now)
		}
	})
	return due
}

// Probed takes in how a probe ended. One that was neither answered nor timed out was refused.
func (t *Table) Probed(now time.Time, peer string, o Observation, timedOut bool) {
	well := o.Answered && o.Stalled < t.ProbeLimit(now)
	t.update(peer, func(p *record) {
		if o.Answered {
			p.latency.Answered(now, o.Took)
		} else if !timedOut {
			p.latency.Refused()
		}
		p.answers, p.probing, p.heardAt = well, false, now
		switch {
		case well:
			p.goneSince = time.Time{}
		case o.Answered || timedOut:
			p.goneSince, p.goneAsOf = cmp.Or(p.goneSince, now), p.askedAt
		default:
			p.goneSince = cmp.Or(p.goneSince, now.Add(Grace))
		}
	})
}

// Answers says that the last probe found a peer well.
func (t *Table) Answers(peer string) bool { return t.get(peer).answers }

// Latency is the estimate for a peer, from its probes.
func (t *Table) Latency(peer string) *Latency { return new(t.get(peer).latency) }

// Overdue says that a peer's latest probe alone is later than its peers' have been.
func (t *Table) Overdue(now time.Time, peer string) bool {
	l := t.Latency(peer)
	return l.known && Outlying(max(l.Waiting(now), l.probes.last[0])-l.Usual(), max(t.Noise(now), t.Own.Longest(now)))
}

// JudgeLatencies decides who is late, among the peers of some sites. Each is held against the median of the other sites,
// so neither a site with many peers nor two that are late together can set the measure.
func (t *Table) JudgeLatencies(now time.Time, sites [][]string) {
	noise := make([]time.Duration, len(sites))
	for i, peers := range sites {
		for _, peer := range peers {
			noise[i] = max(noise[i], t.Latency(peer).Noise(now))
		}
	}
	for i := 0; len(sites) > 1 && i < len(sites); i++ {
		usual := max(median(slices.Concat(noise[:i], noise[i+1:])), t.Own.Longest(now))
		for _, peer := range sites[i] {
			t.update(peer, func(p *record) { p.latency.Judge(now, usual) })
		}
	}
}

// Gone says that a call should be given up, since its peer has been failing probes for extraWait. What was
// known before the call began counts only after Grace, or once another probe has confirmed it.
func (t *Table) Gone(now time.Time, peer string, began time.Time, extraWait time.Duration) bool {
	p := t.get(peer)
	switch {
	case p.goneSince.IsZero():
		return false
	case p.goneSince.After(began):
		began = p.goneSince
	case p.goneAsOf.Before(began):
		began = began.Add(Grace)
	}
	return now.Sub(began) >= extraWait
}
