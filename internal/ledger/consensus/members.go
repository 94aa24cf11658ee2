package consensus

import (
	"errors"
	"fmt"
	"slices"
)

const fewestVoters = 3

// These refuse a change of the voters for now.
var (
	ErrChanging = errors.New("the ledgers have not yet agreed on their present voters")
	ErrUnheard  = errors.New("too many of the new voters are silent or still recovering")
)

// Members are the ledgers whose word counts.
type Members struct {
	Index  uint64 `cbor:"1,keyasint"` // of the entry that names them
	Voters []ID   `cbor:"2,keyasint"`
	Next   []ID   `cbor:"3,keyasint,omitempty"` // the voters' successors, during a change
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

// ChangeVoters proposes other voters. The proposal may be lost, so ask again until Status shows them.
func (m *Machine) ChangeVoters(voters []ID) error {
	if err := checkVoters(voters); err != nil {
		return err
	}
	now := m.members()
	if now.changing() || !m.log.membersAreStable() {
		return ErrChanging
	}
	if !(Members{Voters: voters}).majority(m.available) {
		return ErrUnheard
	}
	m.put(Proposal{Members: &Members{Index: now.Index, Voters: now.Voters, Next: slices.Clone(voters)}})
	return nil
}

// finishChange is every ledger's job, since the one that began the change may be gone. The first proposal wins.
func (m *Machine) finishChange() {
	if now := m.members(); now.changing() && m.log.membersAreStable() {
		m.put(Proposal{Members: &Members{Index: now.Index, Voters: now.Next}})
	}
}
