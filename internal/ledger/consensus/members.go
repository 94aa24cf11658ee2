package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

const fewestVoters = 3

// These refuse a change of the voters for now.
var (
	ErrChanging = errors.New("the ledgers have not yet agreed on their present voters")
	ErrUnheard  = errors.New("too many of the new voters are silent or still recovering")
	ErrOutdated = errors.New("a later topology has chosen the present voters")
)

// Members are the ledgers whose word counts.
type Members struct {
	Index  uint64 `cbor:"1,keyasint"` // of the entry that names them
	Voters []ID   `cbor:"2,keyasint"`
	Next   []ID   `cbor:"3,keyasint,omitempty"` // the voters' successors, during a change

	// Topology is the version that chose them. It decides nothing in the log, but only who may propose the next change.
	// So an entry's hash leaves it out, and a release that does not know it makes the same entries.
	Topology uint64 `cbor:"4,keyasint,omitempty"`
	// Authority signed that version, and is left out as well. One that replaces it counts from 1 again.
	Authority string `cbor:"5,keyasint,omitempty"`
}

func (m Members) changing() bool { return len(m.Next) > 0 }

func (m Members) all() []ID { return slices.Concat(m.Voters, m.Next) }

// majority says whether more than half of the voters agree.
func (m Members) majority(agrees func(ID) bool) bool {
	return m.inEachSet(func(set []ID) bool { return 2*count(set, agrees) > len(set) })
}

// half says whether so many agree that the others are no majority.
func (m Members) half(agrees func(ID) bool) bool {
	return m.inEachSet(func(set []ID) bool { return 2*count(set, agrees) >= len(set) })
}

func (m Members) inEachSet(enough func([]ID) bool) bool {
	return enough(m.Voters) && (!m.changing() || enough(m.Next))
}

func count(set []ID, agrees func(ID) bool) (n int) {
	for _, id := range set {
		if agrees(id) {
			n++
		}
	}
	return n
}

func checkVoters(voters []ID) error {
	if len(voters) < fewestVoters {
		return fmt.Errorf("%d voters are too few: at least %d are needed", len(voters), fewestVoters)
	}
	for _, id := range voters {
		if count(voters, func(other ID) bool { return other == id }) > 1 {
			return fmt.Errorf("ledger %v is named twice", id)
		}
		// So every majority spans two sites, and one is left when a site is lost.
		if (Members{Voters: voters}).half(func(other ID) bool { return other.Site() == id.Site() }) {
			return fmt.Errorf("site %d has half of the voters, or more", id.Site())
		}
	}
	return nil
}

// towards gives the next voters on the way to the wanted ones. A new one must be ready, since it would else count as a failure.
// One that is not wanted stays only while the others alone would be too few, or too many of them in one site.
func towards(now, wanted []ID, ready func(ID) bool) []ID {
	next := slices.DeleteFunc(slices.Clone(wanted), func(id ID) bool { return !slices.Contains(now, id) && !ready(id) })
	leaving := slices.DeleteFunc(slices.Clone(now), func(id ID) bool { return slices.Contains(wanted, id) })
	inSiteOf := func(id ID) int { return count(next, func(other ID) bool { return other.Site() == id.Site() }) }
	for checkVoters(next) != nil {
		if len(leaving) == 0 {
			return now
		}
		stays := slices.MinFunc(leaving, func(a, b ID) int { return cmp.Or(inSiteOf(a)-inSiteOf(b), cmp.Compare(a, b)) })
		next, leaving = append(next, stays), slices.DeleteFunc(leaving, func(id ID) bool { return id == stays })
	}
	return next
}

// Are says that just these vote, in whichever order.
func (m Members) Are(voters []ID) bool {
	return slices.Equal(slices.Sorted(slices.Values(m.Voters)), slices.Sorted(slices.Values(voters)))
}

// ChangeVoters proposes a step towards the voters that a version of the topology wants. The proposal may be lost,
// so ask again until Status shows them.
func (m *Machine) ChangeVoters(wanted []ID, topology uint64) error {
	if err := checkVoters(wanted); err != nil {
		return err
	}
	now := m.members()
	if now.changing() || !m.log.membersAreStable() {
		return ErrChanging
	}
	if now.Authority == m.config.Authority && topology < now.Topology {
		return ErrOutdated
	}
	voters := towards(now.Voters, wanted, m.available)
	if now.Are(voters) && !now.Are(wanted) || !(Members{Voters: voters}).majority(m.available) {
		return ErrUnheard
	}
	m.put(Proposal{Members: &Members{Index: now.Index, Voters: now.Voters, Next: voters, Topology: topology, Authority: m.config.Authority}})
	return nil
}

// finishChange is every ledger's job, since the one that began the change may be gone. The first proposal wins.
func (m *Machine) finishChange() {
	if now := m.members(); now.changing() && m.log.membersAreStable() {
		m.put(Proposal{Members: &Members{Index: now.Index, Voters: now.Next, Topology: now.Topology, Authority: now.Authority}})
	}
}
