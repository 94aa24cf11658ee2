package consensus

import "slices"

// In ticks.
const (
	leastPatience = 5
	stagger       = 3 // between members, so that the first has finished before the second begins
	mostDoublings = 4
)

// campaign is this ledger's attempt to open the epoch that it has promised.
type campaign struct {
	// first has the boot of each ledger whose promise was part of a majority. It is nil until there has been one.
	first map[ID]uint64
}

// patience is how many ticks a ledger lets pass before it tries something else. It doubles with each further epoch
// that has made nothing stable, so that ledgers on slow disks or links stop outbidding each other.
func (m *Machine) patience() int {
	rank := max(0, slices.Index(m.members().all(), m.config.Self))
	failed := max(1, m.promised.round()-m.log.stable.Epoch.round()) - 1
	return (leastPatience + stagger*rank) << min(failed, mostDoublings)
}

func (m *Machine) promise(e Epoch) {
	if e > m.promised {
		m.promised, m.campaign = e, nil
		m.out.Sync, m.progressed = true, m.now
	}
}

// canCampaign keeps a ledger that could not open an epoch from ending one in which the others still serve.
func (m *Machine) canCampaign() bool {
	member := slices.Contains(m.members().all(), m.config.Self)
	return member && !m.recovering && m.wins(m.counts)
}

func (m *Machine) beginCampaign() {
	m.promise(m.promised.Next(m.config.Self))
	m.campaign = &campaign{}
}

// BeginGenerations has the log go on in an epoch that is a generation, unless that is under way. It may have to be called again.
func (m *Machine) BeginGenerations() {
	if !m.promised.IsGeneration() && m.canCampaign() {
		m.promise(m.promised | FirstGeneration)
		m.beginCampaign()
	}
}

func (m *Machine) advanceCampaign() {
	switch c := m.campaign; {
	case c == nil:
	case c.first == nil:
		if m.wins(m.hasPromised) {
			m.askAgain()
		}
	case m.wins(m.promisedTwice):
		if latest, ok := m.watch.last(); ok {
			m.extend(Entry{Event: latest, Members: new(m.members())})
			m.campaign = nil
		}
	}
}

func (m *Machine) hasPromised(p *peer) bool {
	return p.echoed && !p.state.Recovering && p.state.Promised == m.promised
}

func (m *Machine) askAgain() {
	m.campaign.first = make(map[ID]uint64)
	for _, p := range m.peers {
		if m.hasPromised(p) {
			m.campaign.first[p.id] = p.theirs.Boot
			p.ours, p.echoed = m.nonce(), false
		}
	}
}

func (m *Machine) promisedTwice(p *peer) bool {
	boot, asked := m.campaign.first[p.id]
	return asked && boot == p.theirs.Boot && m.hasPromised(p)
}

// wins says whether the logs of the peers that pass a test show that this one has every stable entry.
func (m *Machine) wins(test func(*peer) bool) bool {
	noLater := func(p *peer) bool { return test(p) && !m.end().Before(p.state.End) }
	sameBranch := func(p *peer) bool { return noLater(p) && !m.forksFrom(p.state.End) }
	return m.members().majority(m.selfOr(noLater)) && m.members().half(m.selfOr(sameBranch))
}

// forksFrom says that a log which ends no later than this one is on another branch of the same epoch. It cannot tell
// if that log ends before the last stable entry, but such a branch has lost anyway.
func (m *Machine) forksFrom(end Position) bool {
	own, known := m.log.at(end.Index)
	return known && end.Epoch == m.end().Epoch && own != end
}
