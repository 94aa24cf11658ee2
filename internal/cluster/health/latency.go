package health

import (
	"cmp"
	"time"
)

const (
	// Noticeable is the least delay for which a peer is late. A way round it through another site costs about half as much.
	Noticeable = 80 * time.Millisecond

	// oneOff is how late a single answer may be and mean nothing, as when TCP has sent a packet again.
	oneOff = 400 * time.Millisecond

	// A peer that is far away is not late, so its delay counts from its quickest answer of the last hour or two.
	// But no place is further than farthest, so one that has been late ever since it was first asked is noticed too.
	usualMemory = time.Hour
	farthest    = 300 * time.Millisecond

	// A peer that was late stays so for a while, and for twice as long each time that it relapses within relapseWindow.
	firstHold, longestHold = 3 * time.Second, 2 * time.Minute
	relapseWindow          = time.Minute
)

// Latency is the estimate of how soon one peer answers a question that needs no work. A busy peer answers those at once, so
// this tells one that is late from one that has much to do. The zero value is ready.
type Latency struct {
	last    [2]time.Duration // the latest first
	waiting time.Time        // since when it has left questions unanswered, or zero
	known   bool             // it has answered since it was last not running

	quickest [2]time.Duration // in this span of usualMemory, and in the one before
	since    time.Time        // when this one began
	worst    worst            // of its delays

	late   worst // the delays for which it has been found late without a break, and when it last was
	hold   time.Duration
	ailing bool // at the last judgement
}

// Asked takes in that a question has been sent. One that times out needs no further word.
func (l *Latency) Asked(now time.Time) { l.waiting = cmp.Or(l.waiting, now) }

// Refused takes in that the peer is not running, which is not to be late.
func (l *Latency) Refused() { l.waiting, l.known, l.last = time.Time{}, false, [2]time.Duration{} }

// Answered takes in an answer.
func (l *Latency) Answered(now time.Time, took time.Duration) {
	switch {
	case l.since.IsZero():
		l.quickest, l.since = [2]time.Duration{took, took}, now
	case now.Sub(l.since) >= usualMemory:
		l.quickest, l.since = [2]time.Duration{took, l.quickest[0]}, now
	}
	l.quickest[0] = min(l.quickest[0], took)
	if l.known { // the first answer has waited for a connection too
		l.last = [2]time.Duration{took, l.last[0]}
		l.worst.note(now, took-l.usual())
	}
	l.waiting, l.known = time.Time{}, true
}

func (l *Latency) usual() time.Duration { return min(l.quickest[0], l.quickest[1], farthest) }

// Waiting is for how long the peer has left questions unanswered.
func (l *Latency) Waiting(now time.Time) time.Duration { return now.Sub(cmp.Or(l.waiting, now)) }

// Delay is how much later than usual the peer answers now. It takes two answers to show that, or one that is very late.
// An answer that is still awaited counts with the time that it has taken so far.
func (l *Latency) Delay(now time.Time) time.Duration {
	if !l.known {
		return 0
	}
	shown := func(latest, before time.Duration) time.Duration { return max(min(latest, before), latest-oneOff) }
	return max(0, max(shown(l.last[0], l.last[1]), shown(l.Waiting(now), l.last[0]))-l.usual())
}

// Noise is the longest delay that the peer has lately had, even if only once.
func (l *Latency) Noise(now time.Time) time.Duration { return max(l.worst.asOf(now), l.Delay(now)) }

// Judge gives the delay of a peer that is late, and otherwise zero. It is told the Noise that is usual among its peers,
// so when all are slow nobody is late.
func (l *Latency) Judge(now time.Time, noise time.Duration) time.Duration {
	delay, was := l.Delay(now), l.ailing
	if l.ailing = delay > Noticeable+2*noise; l.ailing {
		if l.Late(now) == 0 {
			l.late.took = 0
		}
		if now.Sub(l.late.at) > l.hold+relapseWindow {
			l.hold = firstHold
		} else if !was {
			l.hold = min(2*l.hold, longestHold)
		}
		l.late.note(now, delay)
	}
	return l.Late(now)
}

// Late is what Judge last gave, for as long as that holds.
func (l *Latency) Late(now time.Time) time.Duration {
	if now.Sub(l.late.at) > l.hold {
		return 0
	}
	return l.late.took
}

// Expected is how long the peer's next answer should take.
func (l *Latency) Expected(now time.Time) time.Duration {
	return l.usual() + max(l.Delay(now), l.Late(now))
}
