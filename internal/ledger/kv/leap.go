package kv

import "github.com/regrow-archive/regrow/internal/ledger/consensus"

// leapRevisions is more than a year of the busiest log makes.
const leapRevisions = 1 << 36

// timedRevisions is beyond any that leaps of that length reach.
const timedRevisions = 1 << 48

// Leap makes the store the result of an entry that does not follow its last, since those between are lost. It then runs some
// commands. Their revisions are beyond any that a client can have seen. It may not run beside Apply.
//
// What was lost may itself have followed a leap from this same store. So the caller gives a time, in steps that are shorter than
// any change takes, and a later leap goes further.
func (s *Store) Leap(to consensus.Prefix, time int64, commands ...Command) error {
	v, err := s.acquire()
	if err != nil {
		return err
	}
	defer s.release(v)
	b := &batch{state: v.state, base: v, written: newTree(), leases: v.leases}
	b.Applied, b.Revision = to, max(b.Revision+leapRevisions, timedRevisions+time)
	for _, c := range commands {
		if err := b.apply(c).Err; err != nil {
			return err
		}
	}
	return s.commit(b)
}
