package kv_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Events are ordered by their revisions.
func TestTwoLeapsFromOneBackupShareNoRevision(t *testing.T) {
	const now, aSecond = consensus.FirstGeneration | 1<<60, 1 << 27 // as the map's tokens raise them
	leap := func(to consensus.Epoch) int64 {
		s := empty(t)
		must(t, s.Leap(consensus.Prefix{Position: consensus.Position{Epoch: to, Index: 1}}))
		return s.Revision()
	}
	if first, second := leap(now), leap(now+aSecond); second-first < 1e6 {
		t.Errorf("the first goes to %d, and one a second later to %d", first, second)
	}
}
