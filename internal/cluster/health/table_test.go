package health

import (
	"testing"
	"time"
)

func TestPatienceFollowsTheUsualButNotTheRare(t *testing.T) {
	var table Table
	least := table.Patience(SmallRead)
	for range 200 {
		table.Took(SmallRead, time.Millisecond)
	}
	if table.Took(SmallRead, least); table.Patience(SmallRead) != least {
		t.Errorf("one stall raised the limit to %v", table.Patience(SmallRead))
	}
	for range 200 {
		table.Took(SmallRead, 200*time.Millisecond)
	}
	if table.Patience(SmallRead) < 400*time.Millisecond {
		t.Errorf("calls take 200 ms, and the limit is %v", table.Patience(SmallRead))
	}
}

func TestWhenACallIsGivenUp(t *testing.T) {
	const s, never = time.Second, time.Duration(-1)
	type probe struct {
		from, to time.Duration // the call begins at 10 s
		Observation
		timedOut bool
	}
	hung, busy := Observation{Answered: true, Stalled: 2 * s}, Observation{Answered: true, Stalled: s}
	for name, c := range map[string]struct {
		probes          []probe
		extraWait, want time.Duration
	}{
		"nothing is known":         {nil, 0, never},
		"its disk is busy":         {[]probe{{11 * s, 11 * s, busy, false}}, 0, never},
		"its disk hangs":           {[]probe{{11 * s, 11 * s, hung, false}}, 0, 11 * s},
		"it falls silent":          {[]probe{{9 * s, 11 * s, silent, true}}, 0, 11 * s},
		"and much is at stake":     {[]probe{{9 * s, 11 * s, silent, true}}, 5 * s, 16 * s},
		"and it comes back":        {[]probe{{9 * s, 11 * s, silent, true}, {14 * s, 14 * s, well, false}}, 5 * s, never},
		"it is stopping":           {[]probe{{11 * s, 11 * s, silent, false}}, 0, 11*s + Grace},
		"it was silent before":     {[]probe{{1 * s, 3 * s, silent, true}}, 0, 10*s + Grace},
		"it hung before, and does": {[]probe{{1 * s, 1 * s, hung, false}, {11 * s, 11 * s, hung, false}}, 0, 11 * s},
	} {
		table, zero, got := new(Table), time.Unix(1e6, 0), never
		for now := time.Duration(0); now < time.Minute && got == never; now += s {
			for _, p := range c.probes {
				if p.from == now && (!table.Ask(zero.Add(now), "peer") || table.Ask(zero.Add(now), "peer")) {
					t.Fatalf("%s: not exactly one probe is due", name)
				}
				if p.to == now {
					table.Probed(zero.Add(now), "peer", p.Observation, p.timedOut)
				}
			}
			if now >= 10*s && table.Gone(zero.Add(now), "peer", zero.Add(10*s), c.extraWait) {
				got = now
			}
		}
		if got != c.want {
			t.Errorf("%s: given up at %v, want %v", name, got, c.want)
		}
	}
}

func TestHedgesAddATenthAndLeaveWritesTheirPart(t *testing.T) {
	var b Budget
	now, extra := time.Unix(1e6, 0), 0
	const reads = 100_000
	for range reads {
		if b.Earn(now, 1); b.Hedge(now, 9) {
			extra += 9
		}
	}
	if extra < reads/10 || extra > reads/10+budgetBurst+9 || !b.AllowsRewrite(now) {
		t.Errorf("%d reads added %d calls, and a rewrite is allowed: %t", reads, extra, b.AllowsRewrite(now))
	}
	for range 1000 {
		b.Rewrote(now, 48)
	}
	if b.AllowsRewrite(now) || !b.Hedge(now.Add(time.Minute), 9) {
		t.Error("rewrites have no bound, or their debt has none")
	}
}

func TestAllGoingRoundTogetherAddsATenth(t *testing.T) {
	var b Budget
	now, extra, segments := time.Unix(1e6, 0), 0, 0
	const reads = 100_000
	for i := range reads {
		b.Earn(now, 1)
		if b.Detour(now, 9) {
			extra += 9
		}
		if b.Hedge(now, 9) {
			extra += 9
		}
		if i%1000 == 0 && b.HedgeSegment(now, 12) {
			extra, segments = extra+12, segments+1
		}
	}
	if extra < reads/10 || extra > reads/10+3*budgetBurst || segments != reads/1000 {
		t.Errorf("%d reads added %d calls, with %d hedges of segments", reads, extra, segments)
	}
}

func TestWritesPayForNoReads(t *testing.T) {
	var b Budget
	now := time.Unix(1e6, 0)
	b.Detour(now, budgetBurst)
	b.HedgeSegment(now, budgetBurst)
	if b.Wrote(now, 100*budgetBurst); b.Detour(now, 9) || !b.HedgeSegment(now, 12) {
		t.Errorf("after many writes, it owes %v", b.owed)
	}
}
