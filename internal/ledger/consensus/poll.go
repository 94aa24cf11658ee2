package consensus

import "slices"

// answer says where a ledger's log ended at some time after a poll began.
type answer struct {
	poll uint64
	end  Position
	held bool // by this log, just before it last became more stable
}

// answers are one ledger's. As with claims, the latest may always be a little ahead.
type answers struct {
	covered uint64 // the last poll with an answer whose end is stable here
	open    []answer
}

func (a *answers) add(poll uint64, s State) {
	switch n := len(a.open); {
	case s.Recovering || poll <= a.covered:
	case n > 0 && a.open[n-1].end == s.End:
		a.open[n-1].poll = max(a.open[n-1].poll, poll)
	default:
		a.open = append(a.open[:min(n, mostClaims-1)], answer{poll: poll, end: s.End})
	}
}

// Poll asks the others where their logs end. Once Status.Polled has reached its result, Status.Stable has every entry
// that was stable anywhere before the call. That takes one round trip, and neither etcd nor a sync.
func (m *Machine) Poll() uint64 {
	m.polls++
	return m.polls
}

func (m *Machine) allAnswers(yield func(ID, *answers) bool) {
	more := yield(m.config.Self, &m.own)
	for i := 0; more && i < len(m.peers); i++ {
		more = yield(m.peers[i].id, &m.peers[i].answers)
	}
}

// matchAnswers comes before entries become stable, since the log then forgets their hashes.
func (m *Machine) matchAnswers() {
	m.own.add(m.polls, m.state())
	for _, a := range m.allAnswers {
		for i := range a.open {
			a.open[i].held = m.log.holds(a.open[i].end)
		}
	}
}

func (m *Machine) countAnswers() {
	covered := make(map[ID]uint64)
	for id, a := range m.allAnswers {
		a.open = slices.DeleteFunc(a.open, func(given answer) bool {
			reached := given.end.Index <= m.log.stable.Index
			if reached && given.held {
				a.covered = max(a.covered, given.poll)
			}
			return reached
		})
		covered[id] = a.covered
	}
	for _, poll := range covered {
		if poll > m.polled && m.log.membersAreStable() && m.members().majority(func(id ID) bool { return covered[id] >= poll }) {
			m.polled = poll
		}
	}
}
