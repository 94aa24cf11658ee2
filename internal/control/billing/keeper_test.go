package billing

import (
	"log/slog"
	"math"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func newKeeper(t *testing.T) (*Keeper, *topology.Cluster) {
	c, err := topology.Load("../../../deploy/cluster.yaml")
	if err != nil {
		t.Fatal(err)
	}
	own := NewCounter(func() *topology.Cluster { return c }, c.Sites[0].Gateways[0])
	return NewKeeper(own, t.TempDir(), nil, slog.Default()), c
}

func TestATallyThatComesTwiceOrLateCountsOnce(t *testing.T) {
	k, c := newKeeper(t)
	healer := c.Sites[0].Healers[0]
	first, second := NewCounter(k.own.cluster, healer), NewCounter(k.own.cluster, healer)
	first.Add(1, 60, 40, nil)
	second.Add(1, 5, 0, nil)
	for _, boot := range []*Counter{first, first, second, first, second, first, second, second} {
		old, err := k.handIn(healer.Name, boot.tally())
		if err != nil {
			t.Fatal(err)
		}
		boot.resume(*old)
	}
	if total := sumOf(k.all()).Total(); total.Bytes != 105 {
		t.Errorf("the total is %+v", total)
	}
}

func TestAHealerCanBillOnlyItsOwnWork(t *testing.T) {
	k, c := newKeeper(t)
	link := func(from, to int, cause bill.Cause) bill.Line {
		return bill.Line{Name: c.Sites[from].Name, To: c.Sites[to].Name, Cause: cause}
	}
	for name, sheet := range map[string]bill.Sheet{
		"a bucket":          {{Kind: bill.ByBucket, Name: "imagery", Cause: bill.Metadata}: {Bytes: 1}},
		"reads":             {link(0, 1, bill.Reads): {Bytes: 1}},
		"other sites' link": {link(1, 2, bill.Metadata): {Bytes: 1}},
		"less than nothing": {link(0, 1, bill.Metadata): {Bytes: -1}},
		"no number":         {link(0, 1, bill.Metadata): {Bytes: 1, Dollars: math.NaN()}},
	} {
		if _, err := k.handIn(c.Sites[0].Healers[0].Name, protocol.Tally{Sheet: sheet}); err == nil {
			t.Errorf("it has billed %s", name)
		}
	}
	if _, err := k.handIn(c.Sites[1].Gateways[0].Name, protocol.Tally{}); err == nil {
		t.Error("another site's tally was taken, and would count twice")
	}
}

// While this gateway was down, its peer began again on an empty disk, and has counted more since than before.
func TestAnOutgrownTallyIsStillHandedBack(t *testing.T) {
	for _, how := range []string{"asked for", "handed in, and the answer lost"} {
		k, c := newKeeper(t)
		peer := c.Sites[0].Gateways[1]
		first, second := NewCounter(k.own.cluster, peer), NewCounter(k.own.cluster, peer)
		first.Add(1, 100, 0, nil)
		second.Add(1, 200, 0, nil)
		handIn := func(boot *Counter) protocol.Tally {
			old, err := k.handIn(peer.Name, boot.tally())
			if err != nil {
				t.Fatal(err)
			}
			return *old
		}
		handIn(first)
		if how == "asked for" {
			k.merge(map[string]protocol.Tally{peer.Name: second.tally()})
		} else {
			handIn(second)
		}
		for range 3 {
			second.resume(handIn(second))
		}
		if total := sumOf(k.all()).Total(); total.Bytes != 300 {
			t.Errorf("if the new tally is first %s, the total is %+v", how, total)
		}
	}
}

// The only gateway that has the healer's first count is down, while the healer restarts twice.
func TestCountsThatBeganFromNothingAreAddedToThoseThatReturn(t *testing.T) {
	for _, first := range []int{100, 10} {
		away, c := newKeeper(t)
		empty, _ := newKeeper(t)
		healer := c.Sites[0].Healers[0]
		run := func(bytes int, k *Keeper) *Counter {
			boot := NewCounter(away.own.cluster, healer)
			boot.Add(1, bytes, 0, nil)
			exchange(t, boot, k)
			return boot
		}
		run(first, away)
		run(30, empty)
		last := run(5, empty)
		for range 2 {
			exchange(t, last, away)
			exchange(t, last, empty)
		}
		for range 2 * mostBoots {
			last = run(1, empty)
		}
		exchange(t, last, away) // whose tally is old by now, and included
		if total, want := sumOf(away.all()).Total().Bytes, int64(first+35+2*mostBoots); total != want {
			t.Errorf("the total is %d, want %d", total, want)
		}
	}
}

func exchange(t *testing.T, boot *Counter, k *Keeper) {
	for range 3 {
		old, err := k.handIn(boot.self.Name, boot.tally())
		if err != nil {
			t.Fatal(err)
		}
		boot.resume(*old)
	}
}
