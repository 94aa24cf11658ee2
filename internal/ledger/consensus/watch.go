package consensus

import "slices"

const (
	// A watch that has shown nothing for so many ticks is tried with markers, and then given up. That takes longer than
	// etcd's elections, since new watches would need a new epoch, and so make the pause longer.
	idleAfter = 50
	deadAfter = 150

	// A watch keeps this much for a log that has not met it yet. A log that is further behind fetches more.
	mostEvents     = 4096
	mostEventBytes = 64 << 20
)

// watch is one stream of etcd's events.
type watch struct {
	events  []event // since the first marker that came back, and since the log's end if that is among them
	bytes   int     // of their data
	opened  Nonce   // any later proposal of this ledger serves as a marker
	marked  int     // when the last marker was put, or came back
	working bool    // a marker has come back since the last was put, and the log has not followed since
	poll    uint64  // begun since that marker came back, or zero
	heard   int     // when the last event came
}

type event struct {
	Event
	proposal Proposal
}

func (w *watch) last() (_ Event, ok bool) {
	if w == nil || len(w.events) == 0 {
		return Event{}, false
	}
	return w.events[len(w.events)-1].Event, true
}

func (w *watch) drop(n int) {
	for _, e := range w.events[:n] {
		w.bytes -= len(e.proposal.Data)
	}
	clear(w.events[:n])
	w.events = w.events[n:]
}

// WatchOpened says that etcd has confirmed a new watch. All later calls of Watched must come from that one stream.
func (m *Machine) WatchOpened() {
	m.watch = &watch{opened: m.nonce(), heard: m.now}
	m.mark()
}

// WatchClosed says that the stream has ended.
func (m *Machine) WatchClosed() {
	m.follow()
	m.watch = nil
}

// Watched takes the stream's next event: a proposal, and the version that it gave the key.
func (m *Machine) Watched(p Proposal, version int64) {
	w := m.watch
	if w == nil {
		return
	}
	w.heard = m.now
	last, marked := w.last()
	isMarker := p.ID.Boot == w.opened.Boot && p.ID.Count > w.opened.Count
	if !marked && !isMarker {
		return
	}
	if marked && version != last.Version+1 {
		m.rewatch()
		return
	}
	if isMarker && !w.working {
		w.working, w.marked, w.poll = true, m.now, 0
	}
	w.events, w.bytes = append(w.events, event{Event{p.ID, version}, p}), w.bytes+len(p.Data)
	for len(w.events) > mostEvents || w.bytes > mostEventBytes {
		w.drop(1)
	}
}

func (m *Machine) mark() {
	m.put(Proposal{})
	m.watch.marked, m.watch.working = m.now, false
}

func (m *Machine) rewatch() {
	m.WatchClosed()
	m.out.Rewatch = true
}

func (m *Machine) following() bool {
	last, ok := m.watch.last()
	return ok && m.open() && last == m.log.end.Event
}

// follow appends the events that come after the log's end.
func (m *Machine) follow() {
	w := m.watch
	if w == nil || !m.open() {
		return
	}
	met := slices.IndexFunc(w.events, func(e event) bool { return e.Event == m.log.end.Event })
	if met < 0 {
		return
	}
	for _, e := range w.events[met+1:] {
		m.extend(m.entryFor(e))
	}
	w.drop(len(w.events) - 1)
	w.working = false
}

// entryFor depends only on the event and the log, so all who follow make the same entry.
func (m *Machine) entryFor(e event) Entry {
	entry, p := Entry{Event: e.Event}, e.proposal
	if p.Epoch != m.end().Epoch {
		return entry
	}
	entry.Data = p.Data
	if p.Members != nil && p.Members.Index == m.members().Index {
		entry.Members = p.Members
	}
	return entry
}

// checkWatch acts if the watch does not feed the log. Only a marker tells whether the watch or the epoch is at fault.
func (m *Machine) checkWatch() {
	w, longAgo := m.watch, m.now-m.patience()
	switch {
	case m.now-w.heard >= deadAfter:
		m.rewatch()
	case w.working && m.canCampaign() && !m.heardSinceMarker():
		m.askAboutMarker()
	case w.marked > max(longAgo, m.now-idleAfter):
	case w.working && m.progressed <= longAgo && m.canCampaign():
		m.beginCampaign()
		w.working = false
	case !m.following() || m.needsOwnEntry() || m.now-w.heard >= idleAfter:
		m.mark()
	}
}

// heardSinceMarker says that a majority's reports were made after the marker came back. Older ones cannot show that it
// reached no log, so a ledger that hears late would end an epoch in which the others serve.
func (m *Machine) heardSinceMarker() bool {
	poll := m.watch.poll
	return poll != 0 && m.members().majority(m.selfOr(func(p *peer) bool { return p.answered >= poll }))
}

// askAboutMarker has the patience begin only with the answers.
func (m *Machine) askAboutMarker() {
	if m.watch.poll == 0 {
		m.watch.poll = m.Poll()
	}
	m.watch.marked = m.now
}
