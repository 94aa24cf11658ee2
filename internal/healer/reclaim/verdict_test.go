package reclaim

import (
	"context"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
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

// copying is a site that notes what it is to copy.
type copying struct {
	withStray
	copied *[]stripe.Entry
	err    error
}

func (s copying) Copy(_ context.Context, _ *volume.Volume, _ code.Position, _ topology.NodeID, stripes []stripe.Entry) error {
	*s.copied = append(*s.copied, stripes...)
	return s.err
}

func TestAStrayHandsOverTheVerdictsThatAnotherNodeHasToo(t *testing.T) {
	const holder, other, former = 0, 1, 7
	verdict := stripe.Blob{1}.Stripe(stripe.FirstVerdict)
	type disks = map[topology.NodeID][]stripe.ID
	for name, c := range map[string]struct {
		disks           disks
		err             error
		copied, dropped bool
	}{
		"the holder has it":        {disks: disks{former: {verdict}, holder: {verdict}, other: {verdict}}, dropped: true},
		"only the stray has it":    {disks: disks{former: {verdict}, holder: nil, other: nil}, dropped: true},
		"another node has it":      {disks: disks{former: {verdict}, holder: nil, other: {verdict}}, copied: true, dropped: true},
		"it cannot be copied":      {disks: disks{former: {verdict}, holder: nil, other: {verdict}}, err: errAway, copied: true},
		"another gives no listing": {disks: disks{former: {verdict}, holder: nil}},
	} {
		r, v := withDisks(t, c.disks)
		var copied []stripe.Entry
		r.Site, r.writeOnce, v.Nodes[1] = copying{copied: &copied, err: c.err}, nil, other
		s := sighting{volume: v}
		s.node, s.Slot = former, v.Slot(0)
		drop, err := r.spareLastCopies(t.Context(), []sighting{s})
		if (len(copied) > 0) != c.copied || (len(drop) > 0) != c.dropped || (err == nil) != c.dropped {
			t.Errorf("if %s, %d are copied and %d dropped: %v", name, len(copied), len(drop), err)
		}
	}
}
