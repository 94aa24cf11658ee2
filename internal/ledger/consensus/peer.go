package consensus

import "slices"

// In ticks, of which each brings a report.
const (
	silentAfter    = 10
	forgottenAfter = 600 // unless it is a member
)

// State is what a ledger tells the others about itself. All of it is on its disk by then, but for Stable.
type State struct {
	Promised   Epoch    `cbor:"1,keyasint"`
	End        Position `cbor:"2,keyasint"`
	Stable     Position `cbor:"3,keyasint"`
	Trimmed    uint64   `cbor:"4,keyasint,omitempty"` // it can supply only the entries after this index
	Recovering bool     `cbor:"5,keyasint,omitempty"`
}

func (s State) vouches() bool { return !s.Recovering && s.Promised == s.End.Epoch }

// Report is the one message that ledgers send unasked. It vouches, asks for a promise, and gives one.
type Report struct {
	From    ID     `cbor:"1,keyasint"`
	To      ID     `cbor:"2,keyasint"`
	Nonce   Nonce  `cbor:"3,keyasint"`
	Echo    Nonce  `cbor:"4,keyasint"` // the last Nonce that came the other way
	State   State  `cbor:"5,keyasint"`
	Poll    uint64 `cbor:"6,keyasint,omitempty"` // the sender's latest
	Answers uint64 `cbor:"7,keyasint,omitempty"` // the Poll that came with Echo
}

// peer is what is known of another ledger since its last start.
type peer struct {
	id           ID
	ours, theirs Nonce
	echoed       bool // state came with an echo of ours
	state        State
	heard        int       // when
	firstEnd     *Position // where its log ended in the first report that counted
	vouched      claims
	stable       claims
	asks         uint64 // the poll that came with theirs
	answered     uint64 // the poll of ours that came with state
	answers      answers
	failed       int // when a fetch from it last brought nothing

	sent   Report
	sentAt int
}

// meet gives a peer, and adds it if it is new.
func (m *Machine) meet(id ID) *peer {
	for _, p := range m.peers {
		if p.id == id {
			return p
		}
	}
	p := &peer{id: id, ours: m.nonce(), heard: m.now}
	m.peers = append(m.peers, p)
	return p
}

func (m *Machine) updatePeers() {
	wanted := slices.Concat(m.config.Voters, m.members().all())
	m.peers = slices.DeleteFunc(m.peers, func(p *peer) bool {
		return m.now-p.heard > forgottenAfter && !slices.Contains(wanted, p.id)
	})
	for _, id := range wanted {
		if id != m.config.Self {
			m.meet(id)
		}
	}
}

// selfOr makes a test of peers into one of members, which this ledger passes.
func (m *Machine) selfOr(test func(*peer) bool) func(ID) bool {
	return func(id ID) bool { return id == m.config.Self || m.passes(id, test) }
}

func (m *Machine) passes(id ID, test func(*peer) bool) bool {
	return slices.ContainsFunc(m.peers, func(p *peer) bool { return p.id == id && test(p) })
}

func (m *Machine) audible(p *peer) bool { return p.firstEnd != nil && m.now-p.heard <= silentAfter }

// counts says that a peer's word would count, as far as this ledger knows.
func (m *Machine) counts(p *peer) bool { return m.audible(p) && !p.state.Recovering }

func (m *Machine) available(id ID) bool {
	if id == m.config.Self {
		return !m.recovering
	}
	return m.passes(id, m.counts)
}

// Receive takes a report. The caller must have checked that it comes from the ledger that it names.
func (m *Machine) Receive(r Report) {
	if r.To != m.config.Self || r.From == m.config.Self {
		return
	}
	p := m.meet(r.From)
	if r.Nonce.Boot != p.theirs.Boot {
		// Boots have no order, so this may be a late report from an earlier one. But that cannot echo a new nonce.
		*p = peer{id: p.id, ours: m.nonce(), heard: m.now}
	}
	p.theirs, p.asks = r.Nonce, r.Poll
	if r.Echo != p.ours {
		return
	}
	p.echoed, p.state, p.heard, p.answered = true, r.State, m.now, r.Answers
	if p.firstEnd == nil || m.forksFrom(*p.firstEnd) {
		p.firstEnd = new(r.State.End)
	}
	m.promise(r.State.Promised)
	if r.State.vouches() {
		p.vouched.add(r.State.End)
	}
	p.stable.add(r.State.Stable)
	p.answers.add(r.Answers, r.State)
}

func (m *Machine) state() State {
	return State{Promised: m.promised, End: m.end(), Stable: m.log.stable.Position, Trimmed: m.fetcher.trimmed, Recovering: m.recovering}
}

// report tells each peer what is news to it, and repeats that at every tick.
func (m *Machine) report() {
	for _, p := range m.peers {
		r := Report{From: m.config.Self, To: p.id, Nonce: p.ours, Echo: p.theirs, State: m.state(), Poll: m.polls, Answers: p.asks}
		if slices.Contains(m.members().Voters, p.id) {
			p.sent.State.Stable = r.State.Stable // no news to a voter, which counts for itself
		}
		if r != p.sent || p.sentAt != m.now {
			m.out.Reports, p.sent, p.sentAt = append(m.out.Reports, r), r, m.now
		}
	}
}
