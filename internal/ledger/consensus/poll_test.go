package consensus

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// read polls, and notes what the answer owes.
func (w *world) read(l *ledger) (poll uint64) {
	l.owed = append(l.owed, uint64(len(w.chain)))
	return l.Poll()
}

// tick notes the same of a poll that a ledger begins by itself.
func (w *world) tick(l *ledger) {
	if l.Tick(); uint64(len(l.owed)) < l.polls {
		l.owed = append(l.owed, uint64(len(w.chain)))
	}
}

func (w *world) checkReads(l *ledger) {
	if s := l.Status(); s.Polled > uint64(len(l.owed)) {
		w.broken("ledger %v counts answers to poll %d, which it has not begun", l.id, s.Polled)
	} else if s.Polled > 0 && s.Stable.Index < l.owed[s.Polled-1] {
		w.broken("ledger %v reads at %v, although entry %d was stable before", l.id, s.Stable, l.owed[s.Polled-1])
	}
}

func TestNoPollMissesAStableEntry(t *testing.T) {
	t.Parallel()
	var answered uint64
	for seed := *firstSeed; seed < *firstSeed+*histories; seed++ {
		r := rand.New(rand.NewPCG(seed, 1))
		s := storm{newWorld(t, []int{3, 3, 4, 5}[r.IntN(4)], []int{0, 0, 1, 3}[r.IntN(4)]), r}
		s.name, s.reading = fmt.Sprint("seed ", seed), true
		s.serves(s.any(), 100)
		s.rage(1500)
		for _, l := range s.running() {
			answered += l.polled
		}
		s.calmDown()
		for _, l := range s.ledgers {
			poll := s.read(l)
			if !s.within(30, func() bool { return l.polled == poll }) && !(s.mayFork && s.tangled) {
				t.Fatalf("%s: ledger %v cannot read after the last fault:%s", s.name, l.id, s.statuses())
			}
		}
	}
	if answered < 20**histories {
		t.Errorf("only %d polls were answered amid the faults", answered)
	}
}

func TestAPollTakesOneRoundTripAndNoEntry(t *testing.T) {
	w := serving(t, 5, 1)
	w.run(5)
	for _, l := range w.ledgers {
		entries, poll := len(l.etcd.events), w.read(l)
		w.act(l)
		if w.hop(); l.polled == poll {
			t.Errorf("ledger %v has not waited for answers", l.id)
		}
		if w.hop(); l.polled != poll || len(l.etcd.events) != entries {
			t.Errorf("ledger %v has %d of %d polls answered, after %d puts", l.id, l.polled, poll, len(l.etcd.events)-entries)
		}
	}
}
