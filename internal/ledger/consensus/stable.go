package consensus

import "slices"

const mostClaims = 64

// claims are the positions that a peer has vouched for, or has called stable. One counts only when this log has the
// same hash there. A peer may always be a little ahead, so its latest claim alone would never count.
type claims struct {
	matched Position
	ahead   []Position
}

func (c *claims) add(p Position) {
	if !slices.Contains(c.ahead, p) {
		c.ahead = append(c.ahead[:min(len(c.ahead), mostClaims-1)], p)
	}
}

// match checks the claims that the log has reached, and gives the index of the last one that it holds.
func (m *Machine) match(c *claims) uint64 {
	if !m.log.holds(c.matched) {
		c.matched = Position{}
	}
	c.ahead = slices.DeleteFunc(c.ahead, func(claim Position) bool {
		if m.log.holds(claim) && claim.Index > c.matched.Index {
			c.matched = claim
		}
		return !m.end().Before(claim)
	})
	return c.matched.Index
}

func (m *Machine) advanceStable() {
	stable := m.mostVouchFor()
	for _, p := range m.peers {
		stable = max(stable, m.match(&p.stable))
	}
	m.stabilize(stable)
}

// mostVouchFor gives the last entry that the voters' vouches make stable, or zero.
func (m *Machine) mostVouchFor() (stable uint64) {
	vouched := make(map[ID]uint64)
	if m.state().vouches() {
		vouched[m.config.Self] = m.end().Index
	}
	for _, p := range m.peers {
		vouched[p.id] = m.match(&p.vouched)
	}
	// A recovering ledger takes back its vouches only from the members that it knows, so nobody else may count them.
	if members := m.members(); slices.Contains(members.Voters, m.config.Self) {
		for _, index := range vouched {
			// An epoch's first entry names the members, so this also leaves out the entries of earlier epochs.
			if index >= members.Index && members.majority(func(id ID) bool { return vouched[id] >= index }) {
				stable = max(stable, index)
			}
		}
	}
	return stable
}

func (m *Machine) stabilize(index uint64) {
	if slices.ContainsFunc(m.log.stabilize(index), m.isOwn) {
		m.recovering = false
	}
}
