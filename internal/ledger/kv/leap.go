package kv

import "github.com/regrow-archive/regrow/internal/ledger/consensus"

// leapRevisions is more than a year of the busiest log makes.
const leapRevisions = 1 << 36

// Leap makes the store the result of an entry that does not follow its last, since those between are lost. It then runs some
// commands. Their revisions are beyond any that a client can have seen. It may not run beside Apply.
func (s *Store) Leap(to consensus.Prefix, commands ...Command) error {
	v, err := s.acquire()
	if err != nil {
		return err
	}
	defer s.release(v)
	b := &batch{state: v.state, base: v, written: newTree(), leases: v.leases}
	b.Revision += leapRevisions
	if to.Epoch > b.Applied.Epoch { // an earlier leap may have begun from this same store, but to an earlier epoch
		b.Revision = max(b.Revision, int64(to.Epoch&^consensus.FirstGeneration)/2)
	}
	b.Applied = to
	for _, c := range commands {
		if err := b.apply(c).Err; err != nil {
			return err
		}
	}
	if b.fault != nil {
		return b.fault
	} else if err := b.save(s.db); err != nil {
		return err
	}
	s.publish(b)
	return nil
}
