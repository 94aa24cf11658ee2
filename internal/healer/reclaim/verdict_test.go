package reclaim

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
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

func TestVerdictsAreKeptUntilAGatewayHasStoredThoseOnWhatIsSetAside(t *testing.T) {
	s, _ := newSite(t, 0, 1)
	s.config.Begin = behind
	a, _ := s.lead(1)
	for _, setAside := range []bool{false, true} {
		if setAside {
			s.must(s.config.Catalog.CreateBucket(t.Context(), catalog.AsideBucket, false))
			s.must(s.config.Catalog.Commit(t.Context(), catalog.AsideBucket, &catalog.Object{Key: "x"}, catalog.Condition{}))
		}
		a.progress.Freed, a.due = time.Now().UnixMilli(), time.Time{}
		s.must(a.audit(t.Context()))
		if held := a.saved().Free.of(0) == 0; held != setAside {
			t.Errorf("something is set aside: %t; the horizon is %+v", setAside, a.saved().Free)
		}
	}
}
