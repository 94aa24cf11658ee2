package health

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	// A call is held against the last one of about its size to each of so many other peers, and against no fewer than leastCompared.
	mostCompared, leastCompared = 15, 2
	sizeClasses                 = 8 // each four times the last, from smallestClass
	smallestClass               = 4 << 10

	mostTrials = 8 // under way at a time
)

// Sample is one call that has been answered.
type Sample struct {
	Bytes int
	Took  time.Duration
	// Excused is the part of that for which the peer is not to blame, such as the wait for its disk. A busy disk has a long
	// queue and is well, and a slow one shows in the time of each access.
	Excused time.Duration
}

// Trial is a call that moves so many bytes each way, and needs no disk.
type Trial[Peer any] struct {
	Peer  Peer
	Bytes int
}

// Group keeps a Latency for each of some peers that get like calls, from those calls. So it finds a peer whose processor or
// network is starved, although that answers a probe at once. The zero value is ready, and safe for concurrent use.
//
// Calls avoid a peer that is late, and then show nothing more. So a peer that is in doubt is sent trials, until they are quick.
type Group[Peer cmp.Ordered] struct {
	// TrialsDecide lets real calls be only the first of the two signs that make a peer late. It is for peers at which a call may wait for more than they can say.
	TrialsDecide bool
	Own          *Stops // of this process, if it watches them

	mu     sync.Mutex
	peers  map[Peer]*member
	noise  time.Duration                 // at the last judgement
	recent [sizeClasses][]overhead[Peer] // the latest last, and one of each peer at most
}

type member struct {
	Latency
	doubt     int // the bytes of the largest call that has raised one, or zero
	doubtedAt time.Time
	triedAt   time.Time
}

type overhead[Peer any] struct {
	peer Peer
	took time.Duration
}

func classOf(bytes int) int { return min((bits.Len(uint(bytes/smallestClass))+1)/2, sizeClasses-1) }

func (g *Group[Peer]) member(peer Peer) *member {
	if g.peers == nil {
		g.peers = make(map[Peer]*member)
	}
	if g.peers[peer] == nil {
		g.peers[peer] = new(member)
	}
	return g.peers[peer]
}

// allowance is twice what calls of about this size take to other peers. That covers the sizes in one class.
func (g *Group[Peer]) allowance(peer Peer, bytes int) (_ time.Duration, known bool) {
	others := make([]time.Duration, 0, mostCompared+1)
	for _, o := range g.recent[classOf(bytes)] {
		if o.peer != peer {
			others = append(others, o.took)
		}
	}
	if len(others) < leastCompared {
		return 0, false
	}
	return 2 * median(others), true
}

// Served takes in a real call.
func (g *Group[Peer]) Served(now time.Time, peer Peer, s Sample) {
	g.mu.Lock()
	defer g.mu.Unlock()
	own, recent := max(0, s.Took-s.Excused), &g.recent[classOf(s.Bytes)]
	*recent = slices.DeleteFunc(*recent, func(o overhead[Peer]) bool { return o.peer == peer })
	*recent = append(slices.Delete(*recent, 0, max(0, len(*recent)-mostCompared)), overhead[Peer]{peer, own})
	allowed, known := g.allowance(peer, s.Bytes)
	m, excess := g.member(peer), max(0, own-allowed)
	switch {
	case !known:
	case excess > Noticeable:
		m.raiseDoubt(now, s.Bytes)
		if !g.TrialsDecide {
			m.Served(now, s.Took, excess)
			m.Judge(now, max(g.noise, g.Own.Longest(now))) // before a quick call follows
		} else if m.calls.last[0] <= Noticeable || now.Sub(m.servedAt) > callMemory {
			m.calls.last, m.servedAt = [2]time.Duration{excess}, now
		} else {
			m.calls.last[0] = max(m.calls.last[0], excess)
		}
	case !m.doubted(now) || !g.TrialsDecide && 2*s.Bytes >= m.doubt: // a small call that is quick says nothing of large ones
		m.acquit(now, s.Took, excess)
	}
}

// Doubt takes in that a call of so many bytes is overdue, for whatever reason.
func (g *Group[Peer]) Doubt(now time.Time, peer Peer, bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.member(peer).raiseDoubt(now, bytes)
}

func (m *member) raiseDoubt(now time.Time, bytes int) {
	if !m.doubted(now) {
		m.doubt = 0
	}
	m.doubt, m.doubtedAt = max(m.doubt, bytes, 1), now
}

func (m *member) doubted(now time.Time) bool { return m.doubt > 0 && now.Sub(m.doubtedAt) < callMemory }

// acquit takes in a call that was quick. The doubt stays while the peer is held out, so that trials go on.
func (m *member) acquit(now time.Time, took, excess time.Duration) {
	m.Served(now, took, excess)
	if m.Late(now) == 0 {
		m.doubt = 0
	}
}

// Trials gives those that are due, of at most so many bytes, and none while the calls are Noisy. The caller sends each,
// and then calls Tried. It is told what is excused in each, or that the peer is not worth trying.
func (g *Group[Peer]) Trials(now time.Time, mostBytes int, excuse func(Trial[Peer]) (_ time.Duration, worth bool)) (due []Trial[Peer]) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if Noisy(g.noise) {
		return nil
	}
	var doubted []Peer
	room := mostTrials
	for peer, m := range g.peers {
		if !m.calls.waiting.IsZero() {
			room--
		} else if m.doubted(now) {
			doubted = append(doubted, peer)
		}
	}
	slices.SortFunc(doubted, func(a, b Peer) int { return cmp.Or(g.peers[a].triedAt.Compare(g.peers[b].triedAt), cmp.Compare(a, b)) })
	for _, peer := range doubted {
		m := g.peers[peer]
		trial := Trial[Peer]{peer, min(m.doubt, mostBytes)}
		allowed, known := g.allowance(peer, trial.Bytes)
		for larger := trial.Bytes; !known && classOf(larger) < sizeClasses-1; larger *= 4 { // that of larger calls will do
			allowed, known = g.allowance(peer, 4*larger)
		}
		if !known || len(due) >= room {
			continue
		}
		if excused, worth := excuse(trial); worth {
			m.triedAt, m.calls.waiting = now, now.Add(2*(allowed+excused)) // it goes both ways
			due = append(due, trial)
		}
	}
	return due
}

// Tried takes in that a trial has ended. One that timed out counts with the time that it had.
func (g *Group[Peer]) Tried(now time.Time, t Trial[Peer], refused bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	m := g.peers[t.Peer]
	if m == nil || m.calls.waiting.IsZero() { // it has been forgotten since
		return
	}
	took, excess := now.Sub(m.triedAt), max(0, m.calls.waited(now))
	m.calls.waiting = time.Time{}
	switch {
	case refused:
		m.Refused()
		m.doubt = 0
	case excess > Noticeable:
		m.raiseDoubt(now, t.Bytes)
		m.Served(now, took, excess)
	case g.TrialsDecide || 2*t.Bytes >= m.doubt || m.calls.last[0] <= Noticeable:
		m.acquit(now, took, excess)
	}
}

// Forget is for a peer that has turned out to be absent. It is not to count as late when it returns.
func (g *Group[Peer]) Forget(peer Peer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.peers, peer)
}

// Judge gives the peers that are late, with their delays. Each is held against the median of those that have lately had calls.
func (g *Group[Peer]) Judge(now time.Time) (late map[Peer]time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.peers, func(_ Peer, m *member) bool {
		return now.Sub(m.servedAt) > usualMemory && !m.doubted(now) && m.calls.waiting.IsZero()
	})
	noises := []time.Duration{0}
	for _, m := range g.peers {
		if now.Sub(m.servedAt) < callMemory {
			noises = append(noises, m.Noise(now))
		}
	}
	g.noise = max(median(noises), g.Own.Longest(now))
	for peer, m := range g.peers {
		if by := m.Judge(now, g.noise); by > 0 {
			if late == nil {
				late = make(map[Peer]time.Duration)
			}
			late[peer] = by
		}
	}
	return late
}
