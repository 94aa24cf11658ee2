package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
)

// history is one run of etcd. Its watches may deliver long after another has taken its place.
type history struct{ events []Proposal }

// disk is a ledger's saved log.
type disk struct {
	promised Epoch
	stable   Prefix
	entries  []Entry
	trimmed  uint64
	perFetch int
}

func (d disk) clone() disk {
	d.entries = slices.Clone(d.entries)
	return d
}

func (d disk) State() State {
	end, _ := d.Position(uint64(len(d.entries)))
	return State{Promised: d.promised, End: end, Stable: d.stable.Position, Trimmed: d.trimmed}
}

func (d disk) Position(index uint64) (Position, error) {
	if index == 0 {
		return Position{}, nil
	}
	return d.entries[index-1].Position, nil
}

func (d disk) holds(p Position) bool {
	own, _ := d.Position(min(p.Index, uint64(len(d.entries))))
	return own == p
}

func (d disk) After(index uint64) ([]Entry, error) {
	return slices.Clone(d.entries[index:min(len(d.entries), int(index)+d.perFetch)]), nil
}

// ledger is a machine with all that surrounds it.
type ledger struct {
	*Machine // nil while it is down
	id       ID
	disk     disk
	copies   []disk
	forgot   bool // it started on an old disk, and has not recovered yet

	etcd      *history // where its puts and new watches go
	watched   *history // nil without a watch
	delivered int
	deaf      bool // its watch delivers nothing for now
	fetches   int
	owed      []uint64 // by poll, from the first since its start
}

// packet is anything on its way.
type packet struct {
	from, to *ledger
	arrive   func()
	lose     func() // optional
}

// world runs the real machines, and checks the package's promises at every output.
type world struct {
	t       testing.TB
	name    string
	ledgers []*ledger
	voters  []ID
	packets []packet
	cut     map[[2]ID]bool // packets wait, from one to the other
	boots   uint64
	claimed Epoch             // is heeded at each start
	reading bool              // ledgers poll at random
	mayFork bool              // a watch has outlived a rollback
	tangled bool              // that happened twice, or a disk was old, or the voters changed
	made    map[Position]Hash // by epoch and index

	last      Prefix         // of the chain
	chain     []Entry        // all that any ledger has called stable
	opened    map[Epoch]disk // the log with which each epoch began
	proposed  []Proposal     // by the number in the data
	committed map[uint64]bool
}

// newWorld starts a voter in each site, and a standby in the first few.
func newWorld(t testing.TB, sites, standbys int) *world {
	w := &world{t: t, cut: map[[2]ID]bool{}, committed: map[uint64]bool{}, opened: map[Epoch]disk{}, made: map[Position]Hash{}}
	etcd := new(history)
	for i := range sites + standbys {
		id := NewID(uint8(i%sites), uint8(i/sites))
		w.ledgers = append(w.ledgers, &ledger{id: id, etcd: etcd, disk: disk{perFetch: 8}})
		if i < sites {
			w.voters = append(w.voters, id)
		}
	}
	for _, l := range w.ledgers {
		w.start(l)
	}
	return w
}

func (w *world) broken(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("%s: broken promise: %s%s", w.name, fmt.Sprintf(format, args...), w.statuses())
}

func (w *world) ledger(id ID) *ledger {
	return w.ledgers[slices.IndexFunc(w.ledgers, func(l *ledger) bool { return l.id == id })]
}

func (w *world) start(l *ledger) {
	w.boots++
	saved := Saved{l.disk.promised, l.disk.stable, l.disk.entries[l.disk.stable.Index:]}
	m, err := New(Config{Self: l.id, Boot: w.boots, Voters: w.voters}, saved)
	if err != nil {
		w.t.Fatal(err)
	}
	m.Heed(w.claimed)
	l.Machine, l.watched, l.owed = m, nil, nil
}

func (l *ledger) stop() { l.Machine, l.watched = nil, nil }

// openWatch begins so many events in the past, as on a member that lags.
func (l *ledger) openWatch(lag int) {
	l.watched, l.delivered = l.etcd, max(0, len(l.etcd.events)-lag)
	l.WatchOpened()
}

func (l *ledger) closeWatch() {
	if l.watched != nil {
		l.watched = nil
		l.WatchClosed()
	}
}

func (l *ledger) hear(most int) {
	for ; most > 0 && !l.deaf && l.watched != nil && l.delivered < len(l.watched.events); most-- {
		l.delivered++
		l.Watched(l.watched.events[l.delivered-1], int64(l.delivered))
	}
}

func (w *world) propose(l *ledger) (number uint64) {
	number = uint64(len(w.proposed))
	w.proposed = append(w.proposed, l.Propose(binary.BigEndian.AppendUint64(nil, number)))
	return number
}

// act does what a machine wants done.
func (w *world) act(l *ledger) {
	if l.Machine == nil {
		return
	}
	out, err := l.Output()
	if err != nil {
		w.broken("ledger %v: %v", l.id, err)
	}
	if out.Sync {
		l.disk.promised = out.Promised
		if len(out.Entries) > 0 {
			l.disk.entries = append(l.disk.entries[:out.Entries[0].Index-1], out.Entries...)
		}
	}
	for _, e := range out.Entries {
		place := Position{Epoch: e.Epoch, Index: e.Index}
		if other, made := w.made[place]; made && other != e.Hash && !w.mayFork {
			w.broken("the log has forked at %v, although no watch showed two histories", e.Position)
		}
		w.made[place] = e.Hash
	}
	w.check(l, out.Stable)
	l.disk.stable, l.forgot = out.Stable, l.forgot && l.recovering
	if _, known := w.opened[l.promised]; l.open() && !known {
		w.opened[l.promised] = l.disk.clone()
	}
	w.checkKept()
	w.checkReads(l)
	for _, r := range out.Reports {
		to := w.ledger(r.To)
		w.packets = append(w.packets, packet{from: l, to: to, arrive: func() { to.Receive(r) }})
	}
	for _, p := range out.Proposals {
		put := false
		w.packets = append(w.packets, packet{from: l, arrive: func() {
			if !put {
				l.etcd.events, put = append(l.etcd.events, p), true
			}
		}})
	}
	if out.Fetch != nil {
		w.fetch(l, *out.Fetch)
	}
	if out.Rewatch {
		l.closeWatch()
	}
}

func (w *world) fetch(l *ledger, f Fetch) {
	l.fetches++
	peer, asker, number := w.ledger(f.To), l.Machine, l.fetches
	fail := func() {
		if number == l.fetches {
			asker.FetchFailed()
		}
	}
	w.packets = append(w.packets, packet{from: l, to: peer, lose: fail, arrive: func() {
		supply, _ := f.Answer(peer.disk)
		w.packets = append(w.packets, packet{from: peer, to: l, lose: fail, arrive: func() { asker.Fetched(f.To, supply) }})
	}})
}

func (w *world) check(l *ledger, stable Prefix) {
	if own, _ := l.disk.Position(l.disk.stable.Index); own != l.disk.stable.Position || stable.Index < own.Index {
		w.broken("ledger %v has undone %v", l.id, l.disk.stable.Position)
	}
	previous := l.disk.stable.Position
	for _, e := range l.disk.entries[previous.Index:stable.Index] {
		if !e.Follows(previous) {
			w.broken("ledger %v has a gap before %v", l.id, e.Position)
		}
		previous = e.Position
		if e.Index > uint64(len(w.chain)) {
			w.commit(e)
		} else if other := w.chain[e.Index-1]; other.Position != e.Position {
			w.broken("both %v and %v are stable", other.Position, e.Position)
		}
	}
}

// checkKept finds a loss before a second chain shows it.
func (w *world) checkKept() {
	last := w.last.Position
	for epoch, d := range w.opened {
		if epoch > last.Epoch && !d.holds(last) {
			w.broken("epoch %d began without %v, which is stable", epoch.round(), last)
		}
	}
	keepers := 0
	for _, l := range w.ledgers {
		if l.forgot || l.disk.holds(last) {
			keepers++
		}
	}
	if last.Index > 0 && 2*keepers <= len(w.last.Members.Voters) {
		w.broken("only %d ledgers have %v, which is stable", keepers, last)
	}
}

func (w *world) commit(e Entry) {
	before := w.last.Members
	w.last = w.last.With(e)
	if now := w.last.Members.Voters; e.Index > 1 && !slices.Equal(now, before.Voters) && !slices.Equal(now, before.Next) {
		w.broken("the voters went from %v to %v in one step", before, now)
	}
	w.chain = append(w.chain, e)
	if len(e.Data) == 0 {
		if slices.ContainsFunc(w.proposed, func(p Proposal) bool { return p.ID == e.Event.Proposal && p.Epoch == e.Epoch }) {
			w.broken("%v stands for a proposal of its own epoch, but lacks the data", e.Position)
		}
		return
	}
	number := binary.BigEndian.Uint64(e.Data)
	if w.committed[number] || w.proposed[number].Epoch != e.Epoch {
		w.broken("proposal %d is stable twice, or outside its epoch", number)
	}
	w.committed[number] = true
}

func (w *world) held(p packet) bool { return p.to != nil && w.cut[[2]ID{p.from.id, p.to.id}] }

func (p packet) deliver() {
	if p.to != nil && p.to.Machine == nil {
		p.drop()
	} else {
		p.arrive()
	}
}

func (p packet) drop() {
	if p.lose != nil {
		p.lose()
	}
}

// hop delivers all that is on its way and not held, and lets each ledger answer.
func (w *world) hop() {
	packets := w.packets
	w.packets = nil
	for _, p := range packets {
		if w.held(p) {
			w.packets = append(w.packets, p)
		} else {
			p.deliver()
		}
	}
	for _, l := range w.running() {
		if l.watched == nil {
			l.openWatch(0)
		}
		l.hear(mostEvents / 2)
		w.act(l)
	}
}

func (w *world) statuses() (all string) {
	for _, l := range w.running() {
		all += fmt.Sprintf("\n%v has promised %d: %+v", l.id, l.promised.round(), l.Status())
	}
	return all
}

func (w *world) running() []*ledger {
	return slices.DeleteFunc(slices.Clone(w.ledgers), func(l *ledger) bool { return l.Machine == nil })
}

// within runs without new faults until a condition holds, for at most so many ticks of three hops each.
func (w *world) within(ticks int, done func() bool) bool {
	for hop := 0; hop < 3*ticks && !done(); hop++ {
		if hop%3 == 0 {
			for _, l := range w.running() {
				w.tick(l)
			}
		}
		w.hop()
	}
	return done()
}

// serves says whether a ledger gets a proposal made stable, and learns of it, in so many ticks.
func (w *world) serves(l *ledger, ticks int) bool {
	const each = 10
	for range ticks / each {
		number := w.propose(l)
		if w.within(each, func() bool { return w.committed[number] && int(l.disk.stable.Index) == len(w.chain) }) {
			return true
		}
	}
	return false
}

// isolate holds all packets between these ledgers and the others.
func (w *world) isolate(some ...*ledger) {
	for _, a := range some {
		for _, b := range w.ledgers {
			if !slices.Contains(some, b) {
				w.cut[[2]ID{a.id, b.id}], w.cut[[2]ID{b.id, a.id}] = true, true
			}
		}
	}
}

// rollBackUnder starts a copy of a history's first events for all who use it. Watches that have come no further go on in the copy.
func (w *world) rollBackUnder(old *history, kept int) {
	h := &history{slices.Clone(old.events[:kept])}
	for _, l := range w.ledgers {
		if l.watched == old && l.delivered <= kept {
			l.watched, l.deaf = h, false
		} else if l.watched == old {
			l.closeWatch()
		}
		if l.etcd == old {
			l.etcd = h
		}
	}
	w.mayFork = true
}

// moveTo gives some ledgers another etcd.
func moveTo(h *history, some ...*ledger) {
	for _, l := range some {
		l.etcd = h
		l.closeWatch()
	}
}
