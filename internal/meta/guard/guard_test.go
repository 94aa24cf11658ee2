package guard

import (
	"fmt"
	"slices"
	"testing"
)

func voter(name string, index uint64) Report {
	return Report{Name: name, History: 7, Voter: true, Term: 3, Last: Position{3, index}}
}

func with(r Report, change func(*Report)) Report {
	change(&r)
	return r
}

func TestDecide(t *testing.T) {
	blank := Report{Blank: true}
	self, b, c, d, e := voter("a", 10), voter("b", 10), voter("c", 10), voter("d", 10), voter("e", 10)
	leader := with(b, func(r *Report) { r.Leader, r.Term = "b", 5 })
	follower := with(c, func(r *Report) { r.Leader = "b" })
	remembers := with(c, func(r *Report) { r.Heard = 1 })
	stranger := with(c, func(r *Report) { r.History, r.Heard, r.Term = 8, 9, 99 })
	running := func(r Report) Report { r.Current = true; return r }
	type peers = []Report
	for name, c := range map[string]struct {
		view View
		want Decision
	}{
		"the first member names a new history": {
			View{Self: blank, First: true, Peers: peers{blank, blank, blank, blank}}, Decision{Step: Found}},
		"the others wait for it": {
			View{Self: blank, Peers: peers{blank, blank, blank, blank}}, Decision{}},
		"and take its history up": {
			View{Self: blank, Peers: peers{b, blank, blank, blank}}, Decision{Step: Found, History: 7}},
		"an absent member may hold data": {
			View{Self: blank, First: true, Waited: true, Peers: peers{blank, blank, blank}}, Decision{}},
		"so may one whose ledger is damaged": {
			View{Self: blank, First: true, Peers: peers{{}, blank, blank, blank}}, Decision{}},
		"a member that a peer remembers is no founder": {
			View{Self: blank, Waited: true, Peers: peers{b, remembers, d, e}}, Decision{}},
		"it rejoins": {
			View{Self: blank, Peers: peers{leader, remembers, d, e}}, Decision{Step: Rejoin, Leader: "b"}},
		"an old copy rejoins": {
			View{Self: self, Peers: peers{leader, remembers}}, Decision{Step: Rejoin, Leader: "b"}},
		"and never votes": {
			View{Self: self, Waited: true, Peers: peers{b, remembers, d, e}}, Decision{}},
		"a doubtful database is replaced if there is a leader": {
			View{Self: self, Doubtful: true, Peers: peers{leader}}, Decision{Step: Rejoin, Leader: "b"}},
		"and used if there is none": {
			View{Self: self, Doubtful: true, Waited: true, Peers: peers{b, c, d, e}}, Decision{Step: Vote, Term: 3, Best: true}},
		"a sound member asks the leader": {
			View{Self: self, Peers: peers{leader, follower}}, Decision{Step: Ask, Leader: "b", Term: 5}},
		"and waits while it cannot reach it": {
			View{Self: self, Waited: true, Peers: peers{follower, d, e}}, Decision{}},
		"a learner never notices that its leader is gone": {
			View{Self: self, Waited: true, Peers: peers{b, d, with(follower, func(r *Report) { r.Voter = false })}},
			Decision{Step: Vote, Term: 4, Best: true}},
		"a running quorum gets time to elect one": {
			View{Self: self, Peers: peers{running(b), running(c), running(d), e}}, Decision{}},
		"absent members get time to answer": {
			View{Self: self, Peers: peers{b, c, d}}, Decision{}},
		"then the term rises past any that they may lead in": {
			View{Self: self, Waited: true, Peers: peers{b, c}}, Decision{Step: Vote, Term: 4, Best: true}},
		"another history's counts, terms and votes mean nothing": {
			View{Self: self, Waited: true, Peers: peers{b, stranger}}, Decision{}},
	} {
		c.view.Size = 5
		got := Decide(c.view)
		if got.Step == Wait && got.Why == "" {
			t.Errorf("%s: it waits without saying why", name)
		}
		if got.Why, got.Trusted = "", nil; fmt.Sprint(got) != fmt.Sprint(c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

// What became of a member between the commit of an entry and a restart of the whole group.
const (
	lacks     = iota // it never had the entry
	holds            // it has it
	forgot           // it had it, and returns with a copy too fresh for the count to show
	erased           // it had it, and returns empty
	awayLacks        // it is silent while the others decide, and then takes part
	awayHolds        // the same, having the entry
	fates
)

// elections plays every election that the members' decisions allow. It says whether any candidate can
// win, and whether one can that lacks the entry.
func elections(fate [5]int, guarded bool) (anyWins, wrongWins bool) {
	var reports [5]Report
	for i, f := range fate {
		if reports[i] = voter(fmt.Sprint(i), 1); f == holds || f == awayHolds {
			reports[i].Last.Index = 2
		} else if f == erased {
			reports[i] = Report{Name: fmt.Sprint(i), Blank: true}
		}
		reports[i].Heard = 1
	}
	var decisions [5]Decision
	for i := range fate {
		view := View{Self: reports[i], Count: 1, Size: 5, Waited: true}
		if fate[i] == erased {
			view.Count = 0
		}
		for j, f := range fate {
			if j != i && f < awayLacks {
				view.Peers = append(view.Peers, reports[j])
			}
		}
		if decisions[i] = Decide(view); !guarded || fate[i] >= awayLacks {
			decisions[i] = Decision{Step: Vote, Best: true}
		}
	}
	reaches := func(from, to int) bool {
		d := decisions[from]
		return d.Step == Vote && (from == to || d.Best || slices.Contains(d.Trusted, reports[to].Name))
	}
	for candidate := range fate {
		votes := 0
		for i := range fate {
			if reaches(candidate, i) && reaches(i, candidate) && reports[candidate].Last.Compare(reports[i].Last) >= 0 {
				votes++
			}
		}
		anyWins = anyWins || votes >= 3
		wrongWins = wrongWins || votes >= 3 && reports[candidate].Last.Index < 2
	}
	return anyWins, wrongWins
}

func TestEveryRestartWithTwoFaultsKeepsACommittedEntry(t *testing.T) {
	var cases, lostUnguarded int
	for n := range fates * fates * fates * fates * fates {
		var fate [5]int
		var had, faults int
		for i := range fate {
			fate[i], n = n%fates, n/fates
			if fate[i] != lacks && fate[i] != awayLacks {
				had++
			}
			if fate[i] >= forgot {
				faults++
			}
		}
		if had < 3 || faults > 2 {
			continue
		}
		cases++
		if anyWins, wrongWins := elections(fate, true); !anyWins || wrongWins {
			t.Errorf("fates %v: a leader can be elected: %v; one without the entry: %v", fate, anyWins, wrongWins)
		}
		if _, wrongWins := elections(fate, false); wrongWins {
			lostUnguarded++
		}
	}
	if t.Logf("without the guard, %d of %d cases can lose the entry", lostUnguarded, cases); lostUnguarded == 0 {
		t.Error("the model cannot fail")
	}
}

func TestVoucherCovers(t *testing.T) {
	for _, c := range []struct {
		voucher Voucher
		last    Position
		want    bool
	}{
		{Voucher{true, 5, 0, 0, 0}, Position{2, 3}, true},
		{Voucher{true, 5, 9, 0, 0}, Position{5, 9}, true},
		{Voucher{true, 5, 9, 0, 0}, Position{5, 8}, false},
		{Voucher{true, 5, 9, 0, 0}, Position{4, 20}, false}, // a tail that the leader had overwritten
		{Voucher{false, 5, 0, 0, 0}, Position{5, 9}, false},
	} {
		if got := c.voucher.Covers(c.last); got != c.want {
			t.Errorf("%+v covers %+v: %v", c.voucher, c.last, got)
		}
	}
}

func TestOutvoted(t *testing.T) {
	for _, c := range []struct {
		voter  bool
		others string
		want   bool
	}{
		{true, "", false}, {true, "b", false}, {true, "bc", false}, {true, "bb", true}, {true, "abb", false},
		{true, "abbb", true}, {false, "abb", true}, {false, "aabb", false}, {false, "b", false},
	} {
		if got := Outvoted('a', c.voter, []rune(c.others)); got != c.want {
			t.Errorf("a against %q, as a voter %v: %v", c.others, c.voter, got)
		}
	}
}
