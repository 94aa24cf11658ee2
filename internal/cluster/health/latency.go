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

	// callMemory is for how long real calls count, if no others follow.
	callMemory = 10 * time.Second

	// A peer that was late stays so for a while, and for twice as long each time that it relapses within relapseWindow.
	firstHold, longestHold = 3 * time.Second, 2 * time.Minute
	relapseWindow          = time.Minute
)

// Latency is the one estimate of how late a peer is. It takes in probes, which show a delay even while nothing else is sent, and
// real calls, which also show a peer that is slow only with much to move. Neither includes the wait for a disk, so this tells
// one that is late from one that has much to do. The zero value is ready.
type Latency struct {
	probes series // their whole times
	known  bool   // it has answered one since it was last not running

	quickest [2]time.Duration // probe in this span of usualMemory, and in the one before
	since    time.Time        // when this one began

	calls    series // how much longer each took than it should. Only a trial counts while it waits
	servedAt time.Time

	late   worst // the delays for which it has been found late without a break, and when it last was
	hold   time.Duration
	ailing bool // at the last judgement
}

// series is the last answers to one kind of question.
type series struct {
	last    [2]time.Duration // the latest, and the one that it is taken with
	waiting time.Time        // since when one has been awaited, or zero
	worst   worst            // of their delays

	lateTook time.Duration // the last one that was noticeably late
	lateAt   time.Time
}

// add takes a late answer together with one shortly before it, even if quick ones came between. A starved process runs in
// bursts, and the question that follows a late answer finds it running.
func (s *series) add(now time.Time, took, delay time.Duration) {
	s.last = [2]time.Duration{took, s.last[0]}
	if delay > Noticeable {
		if now.Sub(s.lateAt) <= Memory {
			s.last[1] = max(s.last[1], s.lateTook)
		}
		s.lateTook, s.lateAt = took, now
	}
	s.worst.note(now, delay)
}

func (s *series) waited(now time.Time) time.Duration { return now.Sub(cmp.Or(s.waiting, now)) }

// shown is how late two answers show a peer to be. It takes both, unless the latest is very late.
func shown(latest, before time.Duration) time.Duration {
	return max(min(latest, before), latest-oneOff)
}

// Asked takes in that a probe has been sent. One that times out needs no further word.
func (l *Latency) Asked(now time.Time) { l.probes.waiting = cmp.Or(l.probes.waiting, now) }

// Refused takes in that the peer is not running, which is not to be late.
func (l *Latency) Refused() {
	l.probes, l.calls, l.known = series{worst: l.probes.worst}, series{worst: l.calls.worst}, false
}

// Answered takes in the answer to a probe.
func (l *Latency) Answered(now time.Time, took time.Duration) {
	switch {
	case l.since.IsZero():
		l.quickest, l.since = [2]time.Duration{took, took}, now
	case now.Sub(l.since) >= usualMemory:
		l.quickest, l.since = [2]time.Duration{took, l.quickest[0]}, now
	}
	l.quickest[0] = min(l.quickest[0], took)
	if l.known { // the first answer has waited for a connection too
		l.probes.add(now, took, took-l.Usual())
	}
	l.probes.waiting, l.known = time.Time{}, true
}

// Served takes in a call that took so long, which was longer than it should by excess. Calls that were under way together may have
// met the same hitch, so a late one counts only if it began after the last that was.
func (l *Latency) Served(now time.Time, took, excess time.Duration) {
	if now.Sub(l.servedAt) > callMemory {
		l.calls.last = [2]time.Duration{}
	}
	if excess > Noticeable && now.Add(-took).Before(l.calls.lateAt) {
		return
	}
	l.calls.add(now, excess, excess)
	l.servedAt = now
}

// Usual is how long a probe takes while all is well.
func (l *Latency) Usual() time.Duration { return min(l.quickest[0], l.quickest[1], farthest) }

// Steady is the delay that both of the last two answers to probes had. Unlike Delay, it does not grow while a peer hangs.
func (l *Latency) Steady() time.Duration {
	return max(0, min(l.probes.last[0], l.probes.last[1])-l.Usual())
}

// Waiting is for how long the peer has left probes unanswered.
func (l *Latency) Waiting(now time.Time) time.Duration { return l.probes.waited(now) }

// Delay is how much later than usual the peer answers now. An answer that is still awaited counts with the time that it has taken
// so far. One real call shows nothing however late it is, since the caller may have stood still.
func (l *Latency) Delay(now time.Time) (delay time.Duration) {
	if p := &l.probes; l.known {
		delay = max(shown(p.last[0], p.last[1]), shown(p.waited(now), p.last[0])) - l.Usual()
	}
	last := l.calls.last
	if now.Sub(l.servedAt) > callMemory {
		last = [2]time.Duration{}
	}
	return max(delay, min(last[0], last[1]), shown(l.calls.waited(now), last[0]))
}

// Worst is the longest delay that the peer's answers have lately had, even if only once.
func (l *Latency) Worst(now time.Time) time.Duration {
	return max(l.probes.worst.asOf(now), l.calls.worst.asOf(now))
}

// Noise is Worst, with the answer that is awaited.
func (l *Latency) Noise(now time.Time) time.Duration { return max(l.Worst(now), l.Delay(now)) }

// UsualNoise is the median Noise of some peers, or zero if there are none.
func UsualNoise(now time.Time, peers []*Latency) time.Duration {
	noises := make([]time.Duration, max(1, len(peers)))
	for i, l := range peers {
		noises[i] = l.Noise(now)
	}
	return median(noises)
}

// Noisy says that most peers have lately been late, as where processors are short. What a process times is then mostly its own
// wait for a processor, or its peer's, so it shows nothing of one disk or port, and to act on it would only add to the load.
func Noisy(usualNoise time.Duration) bool { return usualNoise > Noticeable }

// Outlying says that a delay is well above the Noise that is usual among peers.
func Outlying(delay, noise time.Duration) bool { return delay > Noticeable+2*noise }

// Judge gives the delay of a peer that is late, and otherwise zero. It is told the Noise that is usual among its peers,
// so when all are slow nobody is late.
func (l *Latency) Judge(now time.Time, noise time.Duration) time.Duration {
	delay, was := l.Delay(now), l.ailing
	if l.ailing = Outlying(delay, noise); l.ailing {
		if l.Late(now) == 0 {
			l.late.took = 0
		}
		if now.Sub(l.late.at) > l.hold+relapseWindow {
			l.hold = firstHold
		} else if now.Sub(l.late.at) > l.hold && !was { // a starved peer relapses many times within one hold
			l.hold = min(2*l.hold, longestHold)
		}
		l.late.note(now, delay)
	} else if !Outlying(l.late.took, noise) { // it was only the first of many
		l.late.took = 0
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
	return l.Usual() + max(l.Delay(now), l.Late(now))
}
