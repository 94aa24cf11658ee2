package consensus

import (
	"errors"
	"slices"
	"testing"
)

func TestAnEarlierTopologyCannotTakeTheVotesBack(t *testing.T) {
	w := serving(t, 4, 1)
	first, next := ids(w.ledgers[:4]), ids(w.ledgers[1:])
	w.run(2)
	if err := w.ledgers[1].ChangeVoters(next, 3); err != nil {
		t.Fatal(err)
	}
	w.run(5)
	moveTo(new(history), w.ledgers...) // the next epoch's first entry must carry the version on
	w.allServe()
	for _, l := range w.ledgers {
		if err := l.ChangeVoters(first, 2); !errors.Is(err, ErrOutdated) {
			t.Errorf("ledger %v: %v", l.id, err)
		}
	}
	if w.run(5); !w.last.Members.Are(next) {
		t.Errorf("the members are %v", w.last.Members)
	}
}

func TestANewAuthoritysFirstTopologiesChooseTheVoters(t *testing.T) {
	w := serving(t, 4, 1)
	first, next := ids(w.ledgers[:4]), ids(w.ledgers[1:])
	w.run(2)
	if err := w.ledgers[1].ChangeVoters(next, 9); err != nil {
		t.Fatal(err)
	}
	w.run(5)
	for _, l := range w.ledgers {
		l.Machine.config.Authority = "new"
	}
	if err := w.ledgers[1].ChangeVoters(first, 2); err != nil {
		t.Fatal(err)
	}
	w.run(5)
	if err := w.ledgers[1].ChangeVoters(next, 1); !errors.Is(err, ErrOutdated) || !w.last.Members.Are(first) {
		t.Errorf("the members are %v, and its earlier topology gives %v", w.last.Members, err)
	}
}

func TestALedgerThatDoesNotRunGetsNoVote(t *testing.T) {
	w := serving(t, 4, 2)
	w.ledgers[5].stop()
	w.run(2 * silentAfter)
	w.mustChange(w.ledgers[0], w.ledgers)
	if w.run(5); !w.last.Members.Are(ids(w.ledgers[:5])) {
		t.Errorf("the members are %v", w.last.Members)
	}
}

func TestTheStepsTowardsOtherVoters(t *testing.T) {
	// The first digit is the site.
	set := func(numbers ...uint8) (ids []ID) {
		for _, n := range numbers {
			ids = append(ids, NewID(n/10, n%10))
		}
		return ids
	}
	now := set(11, 12, 21, 31, 41)
	for name, c := range map[string]struct{ wanted, ready, next []ID }{
		"none is ready":                    {set(11, 12, 21, 31, 41, 22, 32), nil, now},
		"one of two is ready":              {set(11, 12, 21, 31, 41, 22, 32), set(32), set(11, 12, 21, 31, 41, 32)},
		"one is replaced":                  {set(11, 12, 22, 31, 41), set(22), set(11, 12, 22, 31, 41)},
		"one leaves before its successor":  {set(11, 13, 21, 31, 41), nil, set(11, 21, 31, 41)},
		"or stays, lest a site have half":  {set(11, 12, 22, 31, 41), nil, now},
		"one of two successors is ready":   {set(11, 12, 22, 32, 41), set(22), set(11, 12, 22, 31, 41)},
		"one would give its site too many": {set(11, 12, 13, 21, 22, 31, 41), set(13), now},
	} {
		ready := func(id ID) bool { return slices.Contains(c.ready, id) }
		next := towards(now, c.wanted, ready)
		if !(Members{Voters: next}).Are(c.next) || !(Members{Voters: next}).Are(towards(next, c.wanted, ready)) {
			t.Errorf("%s: got %v, want %v and no further step", name, next, c.next)
		}
	}
}
