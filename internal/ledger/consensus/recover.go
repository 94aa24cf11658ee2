package consensus

import "slices"

// Trust ends recovery, for a caller with other evidence that the disk is as this ledger last wrote it. The ledgers
// alone cannot show that while a voter is away and the others are no majority. If the disk is old after all, stable entries
// can be lost. With four voters that takes two old disks, since any two majorities share two ledgers.
func (m *Machine) Trust() { m.recovering = false }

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
	all := m.members().all()
	m.recovering = count(all, m.selfOr(reached)) < len(all)
}
