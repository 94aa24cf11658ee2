package consensus

import "slices"

// Trust ends recovery, for a caller with other evidence that the disk is as this ledger last wrote it. The ledgers
// alone cannot show that while a voter is away and the others are no majority. If the disk is old after all, stable entries
// can be lost. With four voters that takes two old disks, since any two majorities share two ledgers.
func (m *Machine) Trust() { m.reopen() }

// Heed takes the highest epoch that ledgers may have claimed before this start, or FirstGeneration. See rule 11.
func (m *Machine) Heed(claimed Epoch) { m.claimed = m.claimed.Reaching(claimed) }

// reopen ends a recovery that no stable entry has ended. Unless a majority of the others serve, that ends the epoch too.
func (m *Machine) reopen() {
	served := m.members().majority(func(id ID) bool { return m.passes(id, m.counts) })
	if floor := m.promised.Reaching(m.claimed); m.recovering && !served && floor.IsGeneration() {
		m.promise(floor.last())
	}
	m.recovering = false
}

// isOwn says that an entry was proposed since this start, and so comes after all that the ledger can have forgotten.
func (m *Machine) isOwn(e Entry) bool { return e.Event.Proposal.Boot == m.config.Boot }

func (m *Machine) needsOwnEntry() bool {
	return m.recovering && !slices.ContainsFunc(m.log.unstable, m.isOwn)
}

// recoverFromAll relies on a second ledger having whatever this one has promised or made stable.
func (m *Machine) recoverFromAll() {
	if !m.recovering {
		return
	}
	reached := func(p *peer) bool {
		return p.firstEnd != nil && !m.end().Before(*p.firstEnd) && !m.forksFrom(*p.firstEnd)
	}
	if all := m.members().all(); count(all, m.selfOr(reached)) == len(all) {
		m.reopen()
	}
}
