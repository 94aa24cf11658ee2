package consensus

import (
	"fmt"
	"slices"
)

// Fetch asks a peer for entries.
type Fetch struct {
	To ID `cbor:"1,keyasint"`
	// After lists places in the asker's log, the latest first. The last one is stable.
	After []Position `cbor:"2,keyasint"`
}

// Supply answers a Fetch.
type Supply struct {
	State   State    `cbor:"1,keyasint"`           // of the peer
	After   Position `cbor:"2,keyasint"`           // the first place asked for that it holds
	Entries []Entry  `cbor:"3,keyasint,omitempty"` // some that follow it
	// Conflict says that it has another stable entry in the place of the asker's, which is then given in After.
	Conflict bool `cbor:"4,keyasint,omitempty"`
}

// Log is a ledger's saved log at one moment.
type Log interface {
	State() State
	// Position takes an index from Trimmed to End.
	Position(index uint64) (Position, error)
	// After gives as many of the entries after an index as suit one message.
	After(index uint64) ([]Entry, error)
}

// Answer needs no Machine, so a peer that catches up does not hold up the ledger that supplies it.
func (f Fetch) Answer(log Log) (Supply, error) {
	s := Supply{State: log.State()}
	for i, asked := range f.After {
		if asked.Index < s.State.Trimmed || asked.Index > s.State.End.Index {
			continue
		}
		own, err := log.Position(asked.Index)
		if err != nil {
			return Supply{}, err
		}
		if own == asked {
			s.After = asked
			s.Entries, err = log.After(asked.Index)
			return s, err
		}
		if i == len(f.After)-1 && asked.Index <= s.State.Stable.Index {
			s.After, s.Conflict = asked, true
		}
	}
	return s, nil
}

type fetcher struct {
	asked   *peer    // nil unless a fetch is under way
	matched Position // the end of the last supply. The next goes on from there if the log's own end is in conflict
	trimmed uint64

	// The latest end that a peer had reported at the last tick, and at the one before.
	reported, overdue Position
}

// Trimmed says that the saved log has dropped the entries up to an index.
func (m *Machine) Trimmed(index uint64) { m.fetcher.trimmed = index }

func (m *Machine) ahead(p *peer) bool { return m.audible(p) && m.end().Before(p.state.End) }

// lostTo says that a peer has a stable entry on another branch.
func (m *Machine) lostTo(p *peer) bool { return m.audible(p) && m.forksFrom(p.state.Stable) }

func (m *Machine) canSupply(p *peer) bool {
	return (m.ahead(p) || m.lostTo(p)) && p.state.Trimmed <= m.end().Index
}

func (m *Machine) stranded() bool {
	// A peer whose log is later, and yet shorter than what is stable here, has left this history.
	stable := m.log.stable.Index
	hasAll := func(p *peer) bool { return m.ahead(p) && p.state.Trimmed <= stable && stable <= p.state.End.Index }
	return slices.ContainsFunc(m.peers, m.ahead) && !slices.ContainsFunc(m.peers, hasAll)
}

func (m *Machine) noteLag() {
	f := &m.fetcher
	f.overdue, f.reported = f.reported, Position{}
	for _, p := range m.peers {
		if m.ahead(p) && f.reported.Before(p.state.End) {
			f.reported = p.state.End
		}
	}
}

func (m *Machine) fetch() {
	f := &m.fetcher
	if f.asked != nil && m.audible(f.asked) {
		return
	}
	if m.following() && !m.end().Before(f.overdue) && !slices.ContainsFunc(m.peers, m.lostTo) {
		return // the watch is about to bring the same entries, and they should cross the links once
	}
	f.asked = m.supplier()
	if f.asked == nil {
		return
	}
	after := []Position{m.end()}
	if m.log.holds(f.matched) {
		after = append(after, f.matched)
	}
	m.out.Fetch = &Fetch{To: f.asked.id, After: slices.Compact(append(after, m.log.stable.Position))}
}

// supplier picks the peer that failed longest ago, and among equals one in this site. None is tried twice in a tick in vain.
func (m *Machine) supplier() (best *peer) {
	for _, p := range m.peers {
		if !m.canSupply(p) || p.failed == m.now {
			continue
		}
		near := p.id.Site() == m.config.Self.Site()
		if best == nil || p.failed < best.failed || p.failed == best.failed && near {
			best = p
		}
	}
	return best
}

// FetchFailed says that the last Fetch will not be answered.
func (m *Machine) FetchFailed() {
	if f := &m.fetcher; f.asked != nil {
		f.asked.failed, f.asked = m.now, nil
	}
}

// Fetched takes a peer's answer. A late one does no harm.
func (m *Machine) Fetched(from ID, s Supply) {
	if s.Conflict {
		m.err = fmt.Errorf("%w: ledger %v has another stable entry in the place of %v", ErrDiverged, from, s.After)
	}
	entries := m.usable(s)
	if len(entries) == 0 {
		m.FetchFailed()
		return
	}
	m.promise(s.State.Promised) // which is no earlier than the epoch in which its entries became stable
	for _, e := range entries {
		if !m.log.holds(e.Position) {
			m.write(e)
		}
	}
	last := entries[len(entries)-1].Position
	m.fetcher.asked, m.fetcher.matched = nil, last
	m.stabilize(min(s.State.Stable.Index, last.Index))
}

// usable gives the supplied entries that are not stable here, if they are whole, join this log and prevail over it.
func (m *Machine) usable(s Supply) []Entry {
	joint, previous, entries := s.After, s.After, s.Entries
	for _, e := range s.Entries {
		if !e.Follows(previous) {
			return nil
		}
		previous = e.Position
		if e.Index <= m.log.stable.Index {
			joint, entries = e.Position, entries[1:]
		}
	}
	if !m.log.holds(joint) || !m.yieldsTo(s.State, entries) {
		return nil
	}
	return entries
}

func (m *Machine) yieldsTo(other State, entries []Entry) bool {
	fork := slices.IndexFunc(entries, func(e Entry) bool { return m.forksFrom(e.Position) })
	if fork >= 0 && other.End.Epoch == m.end().Epoch {
		return entries[fork].Index <= other.Stable.Index // whichever branch is longer
	}
	return m.end().Before(other.End)
}
