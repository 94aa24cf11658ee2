package kv_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// leapt gives the revision that a new store has after leaps at some times.
func leapt(t *testing.T, times ...int64) int64 {
	s := empty(t)
	for _, time := range times {
		before := s.Revision()
		must(t, s.Leap(consensus.Prefix{Position: s.Applied().Position}, time))
		if s.Revision() <= before {
			t.Errorf("among the times %v, %x follows %x", times, s.Revision(), before)
		}
	}
	return s.Revision()
}

func TestALeapPassesWhatFollowedEveryEarlierOne(t *testing.T) {
	const now, token, changes = 1_800_000_000 << 20, 1 << 17, 50_000_000
	earlier := leapt(t, now, now, now+token, now+token) // the load of a backup leaps twice
	if later := leapt(t, now+2*token); later < earlier+changes {
		t.Errorf("an older store leaps to %x, and a newer one had leapt to %x", later, earlier)
	}
	if back := leapt(t, now+token, now); back < earlier+1000*changes {
		t.Errorf("where the time has gone back, it leaps only to %x from about %x", back, earlier)
	}
	if far := leapt(t, 1<<62); far < earlier {
		t.Errorf("a time that is far ahead gives %x", far)
	}
}
