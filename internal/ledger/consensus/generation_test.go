package consensus

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// The others still follow the epoch, so that only the rule ends it.
func TestAnOpeningPassesEveryClaimAndALoneRestartKeepsTheEpoch(t *testing.T) {
	w := newWorld(t, 5, 0)
	first := w.ledgers[0]
	w.serves(first, 100)
	first.BeginGenerations()
	if !w.serves(first, 100) || !w.last.Epoch.IsGeneration() {
		t.Fatalf("the log is at %v", w.last.Position)
	}
	epoch := w.last.Epoch
	w.claimed = epoch.Next(0).Next(0)
	w.start(first)
	if !w.serves(first, 100) || !w.within(100, func() bool { return !first.recovering }) || w.last.Epoch != epoch {
		t.Fatalf("after one restart the log is at %v", w.last.Position)
	}
	for _, l := range w.ledgers[:3] {
		w.start(l)
	}
	if !w.serves(first, 200) || w.last.Epoch <= w.claimed.last() {
		w.broken("after most have restarted the log is at %v, and round %d is claimed", w.last.Position, w.claimed.round())
	}
}

func TestGenerationsBeginAmidRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*histories/2; seed++ {
		r := rand.New(rand.NewPCG(seed, 1))
		s := storm{newWorld(t, 3+r.IntN(3), r.IntN(2)), r}
		s.name = fmt.Sprint("seed ", seed)
		s.serves(s.any(), 100)
		s.rage(300)
		for range 4 {
			s.claimed = s.claimed.Reaching(FirstGeneration).Reaching(s.last.Epoch.Next(0))
			if l := s.any(); l.Machine != nil {
				l.BeginGenerations()
			}
			s.rage(300)
		}
		s.calmDown()
	}
}
