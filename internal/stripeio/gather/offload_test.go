package gather_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

const plenty = 1 << 40

// earned is an allowance of so many bytes for site 0.
func earned(bytes float64) *gather.Allowance {
	a := new(gather.Allowance)
	a.Note(0, true, 0, 1)
	a.Note(0, true, int64(bytes/gather.OffloadShare), 1)
	return a
}

// outcome is what a read of the first parts took, with the first fragment down.
type outcome struct {
	asked   code.Set
	crossed int64
	counted report.Totals
}

func (o outcome) in(v *volume.Volume, site topology.SiteID) int {
	return o.asked.Intersect(v.Positions(site)).Len()
}

func readLost(
	t *testing.T, v *volume.Volume, reader topology.SiteID, parts int, a *gather.Allowance, adjust func(*gather.Gatherer, *gather.Task),
) (o outcome) {
	t.Helper()
	var crossed atomic.Int64
	err := readParts(t, v, reader, code.SetOf(0), parts, func(g *gather.Gatherer, task *gather.Task) {
		far := g.Far
		g.Far = func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
			pieces, err := far(ctx, q)
			crossed.Add(int64(pieces.Len()))
			return pieces, err
		}
		g.Allowance, g.Offloaded = a, func(t report.Totals) { o.counted = o.counted.Plus(t) }
		task.Down, task.Holders = code.SetOf(0), v.Code().Holders(code.Window{Count: parts})
		task.Asking = func(helpers code.Set) func() { return func() { o.asked = o.asked.Union(helpers) } }
		if adjust != nil {
			adjust(g, task)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	o.crossed = crossed.Load()
	return o
}

func TestAnOffloadedReadSparesTheStrainedSiteAndCountsWhatItAdds(t *testing.T) {
	v := defaultVolume()
	for _, c := range []struct {
		reader             topology.SiteID
		parts, left, added int // disks of the strained site, and parts between sites
	}{{0, 8, 0, 24}, {1, 8, 0, 8}, {3, 8, 0, 8}, {0, 70, 1, 3 * 64}, {2, 70, 1, 64}} {
		usual, got := readLost(t, v, c.reader, c.parts, nil, nil), readLost(t, v, c.reader, c.parts, earned(plenty), nil)
		added := int64(c.added * partSize)
		if usual.in(v, 0) < 10 || got.in(v, 0) != c.left || got.crossed-usual.crossed != added {
			t.Errorf("%+v: the usual way took %+v, and the offloaded one %+v", c, usual, got)
		}
		if n := got.counted; n.OffloadedReads != 1 || n.OffloadedBytes != added || n.CrossSiteBytes != added {
			t.Errorf("%+v: counted %+v", c, n)
		}
	}
}

func TestWhenAReadIsNotOffloaded(t *testing.T) {
	v := defaultVolume()
	lapsed, bothStrained, idle, rolledBack := earned(plenty), earned(plenty), new(gather.Allowance), new(gather.Allowance)
	lapsed.Note(0, false, 0, 1)
	lapsed.Note(0, true, 200*plenty, 1)
	bothStrained.Note(2, true, 0, 1)
	idle.Note(0, true, plenty, 1)
	for _, total := range []int64{plenty, 0, plenty} {
		rolledBack.Note(0, true, total, 1)
	}
	type adjust = func(*gather.Gatherer, *gather.Task)
	for why, c := range map[string]struct {
		allowance *gather.Allowance
		adjust    adjust
	}{
		"no site is strained":                  {new(gather.Allowance), nil},
		"nothing was rebuilt in this strain":   {idle, nil},
		"the allowance was earned in another":  {lapsed, nil},
		"the total only came back":             {rolledBack, nil},
		"another site is strained too":         {bothStrained, nil},
		"the gateway is overloaded":            {earned(plenty), func(_ *gather.Gatherer, t *gather.Task) { t.Crowded = true }},
		"it is not a client's":                 {earned(plenty), func(_ *gather.Gatherer, t *gather.Task) { t.Batch.Class = pace.Recode }},
		"it names no holders":                  {earned(plenty), func(_ *gather.Gatherer, t *gather.Task) { t.Holders = code.Set{} }},
		"another site is out":                  {earned(plenty), func(_ *gather.Gatherer, t *gather.Task) { t.Down = t.Down.Union(v.Positions(3)) }},
		"another site cannot avoid slow nodes": {earned(plenty), func(_ *gather.Gatherer, t *gather.Task) { t.Slow = code.SetOf(12, 13, 14) }},
		"it would take much of what is left":   {earned(4 * 3 * 63 * partSize), nil},
	} {
		if got := readLost(t, v, 0, 64, c.allowance, c.adjust); got.crossed > 0 || got.counted != (report.Totals{}) {
			t.Errorf("%s, yet: %+v", why, got)
		}
	}
}

func TestAReadIsOffloadedThoughTheBudgetForGoingRoundIsSpent(t *testing.T) {
	v := defaultVolume()
	got := readLost(t, v, 1, 8, earned(plenty), func(_ *gather.Gatherer, t *gather.Task) { t.Patient = true })
	if got.in(v, 0) > 0 || got.counted.OffloadedReads != 1 {
		t.Errorf("it took %+v", got)
	}
}

func TestAReadIsChargedForItsFailureUntilItHasSucceeded(t *testing.T) {
	a := earned(2.1e6)
	succeeded, first := a.Grant(0, 2e6, 1.9e6)
	_, second := a.Grant(0, 1e6, 1e6)
	if !first || second {
		t.Fatalf("granted: %v and %v", first, second)
	}
	succeeded()
	if _, ok := a.Grant(0, 1e6, 1e6); !ok {
		t.Error("what the usual way would have sent was not given back")
	}
}

func TestAnOffloadedReadGoesRoundSlowNodesAndFallsBackOnTheUsualWay(t *testing.T) {
	v := defaultVolume()
	slow := code.SetOf(12, 25)
	got := readLost(t, v, 1, 8, earned(plenty), func(_ *gather.Gatherer, t *gather.Task) { t.Slow, t.Late = code.SetOf(12), code.SetOf(25) })
	if got.in(v, 0) > 0 || !got.asked.Intersect(slow).Empty() || got.counted.OffloadedBytes != 8*partSize {
		t.Errorf("beside slow nodes: %+v", got)
	}
	got = readLost(t, v, 1, 8, earned(plenty), failing(3))
	if got.in(v, 0) < 10 || got.counted.OffloadedBytes != 2*8*partSize {
		t.Errorf("when a site fails: %+v", got)
	}
}

func failing(site topology.SiteID) func(*gather.Gatherer, *gather.Task) {
	return func(g *gather.Gatherer, _ *gather.Task) {
		far := g.Far
		g.Far = func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
			if q.From == site {
				return nil, errors.New("no answer")
			}
			return far(ctx, q)
		}
	}
}

func TestNoLoadSpendsMoreThanWasEarned(t *testing.T) {
	const gateways = 3
	v, r := defaultVolume(), rand.New(rand.NewPCG(1, 1))
	var allowances [gateways]gather.Allowance
	var rebuilt, added, offloaded int64
	for range 600 {
		rebuilt += r.Int64N(100e3)
		for i := range allowances {
			allowances[i].Note(0, true, rebuilt, gateways)
		}
		reader, parts, fault := topology.SiteID(r.IntN(gateways)), 1+r.IntN(128), failing(topology.SiteID(1+r.IntN(9)))
		got := readLost(t, v, reader, parts, &allowances[reader], fault)
		added, offloaded = added+got.crossed-readLost(t, v, reader, parts, nil, fault).crossed, offloaded+got.counted.OffloadedReads
		if float64(added) > gather.OffloadShare*float64(rebuilt) {
			t.Fatalf("%d bytes were added for %d rebuilt", added, rebuilt)
		}
	}
	if offloaded < 30 || offloaded > 300 {
		t.Errorf("%d reads were offloaded, so the allowance was hardly used or hardly a limit", offloaded)
	}
}
