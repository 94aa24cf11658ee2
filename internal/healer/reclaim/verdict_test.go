package reclaim

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestAnOrphanHoldsBackTheLaterVerdictsOfItsOwnGroup(t *testing.T) {
	at := func(g stripe.Group, seconds int64) stripe.ID {
		return stripe.NewBlob(g, time.Unix(seconds, 0)).Stripe(stripe.FirstVerdict)
	}
	open := horizon{All: 100_000}
	held := open.heldBy(at(1, 50)).heldBy(at(1, 70))
	for _, c := range []struct {
		horizon
		verdict stripe.ID
		freed   bool
	}{
		{horizon{}, at(0, 1), false},
		{open, at(1, 89), true}, {open, at(1, 90), false},
		{held, at(1, 39), true}, {held, at(1, 40), false}, {held, at(0, 89), true},
	} {
		if c.passed(c.verdict, 10*time.Second) != c.freed {
			t.Errorf("%+v: a verdict of group %d at %d s", c, c.verdict.Blob().Group(), c.verdict.Blob().Time().Unix())
		}
	}
}

func TestOnlyManyVerdictsThatStandStillAreWarnedOf(t *testing.T) {
	timing := topology.Timing{Grace: time.Hour}
	stuck, moving := progress{Served: 3 * time.Hour}, progress{Served: 3 * time.Hour, Advanced: 2 * time.Hour}
	if !pilingUp(leastPile, stuck, timing) || pilingUp(leastPile-1, stuck, timing) || pilingUp(leastPile, moving, timing) {
		t.Error("the warning is wrong")
	}
}
