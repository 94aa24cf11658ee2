package kv

import "github.com/regrow-archive/regrow/internal/ledger/consensus"

// What was lost may itself have followed a leap, from this store or from a later one, and left no trace. So only the time can order
// leaps, and none may end ahead of it. See journal/bug-sequencer-goes-back.md.
const (
	timedRevisions   = 1 << 48 // is beyond those of a log that has never leapt by the time
	revisionsPerStep = 1 << 10 // so each token of the cluster map is worth 134 million changes
	lastStep         = 1 << 52 // in 2106

	shortLeap = 1 << 25 // a restore makes two, which together are less than a token
	longLeap  = 1 << 36 // is more than a year of the busiest log makes
)

func revisionAfterLeap(revision, time int64) int64 {
	timed := timedRevisions + min(time, lastStep)*revisionsPerStep
	if revision > timed+shortLeap { // the time has gone back, so it says nothing
		return revision + longLeap
	}
	return max(revision+shortLeap, timed)
}

// Leap makes the store the result of an entry that does not follow its last, since those between are lost. It then runs some
// commands. Their revisions are beyond any that a client can have seen. It may not run beside Apply.
//
// The time is how far the cluster map's latest token has reached.
func (s *Store) Leap(to consensus.Prefix, time int64, commands ...Command) error {
	v, err := s.acquire()
	if err != nil {
		return err
	}
	defer s.release(v)
	b := &batch{state: v.state, base: v, leases: v.leases}
	b.Applied, b.Revision = to, revisionAfterLeap(b.Revision, time)
	for _, c := range commands {
		if err := b.apply(c).Err; err != nil {
			return err
		}
	}
	return s.commit(b)
}
