package monitor

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

func counters(gateways int, foreground, repair int64) *report.Status {
	return &report.Status{
		Sites: []report.Site{{Name: "a", Gateways: gateways}},
		Links: []report.Link{{From: "a", To: "b", ForegroundBytes: foreground, RepairBytes: repair}},
	}
}

func TestManyViewersShareOnePoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		polls := 0
		m := New(t.Context(), func(context.Context) (*report.Status, error) { polls++; return counters(1, 0, 0), nil }, time.Second)
		for round := 1; round <= 3; round++ {
			var viewers sync.WaitGroup
			for range 50 {
				viewers.Go(func() { m.Latest() })
			}
			viewers.Wait()
			if polls != round {
				t.Fatalf("%d polls in %d intervals", polls, round)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestAHungPollEndsAndKeepsTheLastAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hang := false
		m := New(t.Context(), func(ctx context.Context) (*report.Status, error) {
			if hang {
				<-ctx.Done()
			}
			return counters(1, 0, 0), ctx.Err()
		}, 0)
		good := m.Latest()
		hang = true
		if s := m.Latest(); !errors.Is(s.Err, context.DeadlineExceeded) || s.Status != good.Status || s.At != good.At {
			t.Errorf("after a failure: %+v", s)
		}
		hang = false
		if s := m.Latest(); s.Err != nil {
			t.Errorf("after recovery: %v", s.Err)
		}
	})
}

func TestFlowsAreRatesOrUnknown(t *testing.T) {
	start := time.Now()
	first := Sample{}.next(counters(2, 1000, 100), start)
	if first.Flows[0].Known {
		t.Error("one answer gave a rate")
	}
	if f := first.next(counters(2, 3000, 700), start.Add(2*time.Second)).Flows[0]; !f.Known || f.Foreground != 1000 || f.Repair != 300 {
		t.Errorf("got %+v", f)
	}
	for why, s := range map[string]Sample{
		"a gateway restarted": first.next(counters(2, 10, 700), start.Add(time.Second)),
		"a gateway came back": first.next(counters(3, 9000, 700), start.Add(time.Second)),
		"no gateway counts":   first.next(counters(0, 0, 0), start.Add(time.Second)).next(counters(0, 0, 0), start.Add(2*time.Second)),
		"nobody was looking":  first.next(counters(2, 3000, 700), start.Add(time.Hour)),
	} {
		if s.Flows[0].Known {
			t.Errorf("%s, yet the flow is %+v", why, s.Flows[0])
		}
	}
}

func TestHistoryIsBounded(t *testing.T) {
	var s Sample
	for i := range int64(2 * historyLen) {
		s = s.next(&report.Status{Repair: report.Repair{RemainingBytes: i}}, time.Unix(i, 0))
	}
	if len(s.Remaining) != historyLen || s.Remaining[0] != historyLen {
		t.Errorf("%d samples, from %d", len(s.Remaining), s.Remaining[0])
	}
}

func TestVerdictNamesTheWorstThing(t *testing.T) {
	margins := func(m int) map[int]int64 { return map[int]int64{-5: 0, m: 3, 10: 90} }
	for _, c := range []struct {
		status   report.Status
		level    Level
		headline string
	}{
		{report.Status{Healthy: true}, Good, "Healthy"},
		{report.Status{}, Warning, "Degraded"},
		{report.Status{StripesByMargin: margins(8), Repair: report.Repair{BytesPerSecond: 1}}, Warning, "Healing"},
		{report.Status{Healthy: true, Sites: []report.Site{{Name: "a"}}}, Warning, "A site is out"},
		{report.Status{Healthy: true, WritesRefused: "full"}, Danger, "Writes are refused"},
		{report.Status{StripesByMargin: margins(1), WritesRefused: "full"}, Danger, "Some data is at risk"},
		{report.Status{StripesByMargin: margins(-1)}, Danger, "Some data may be unreadable"},
	} {
		if v := Judge(&c.status); v.Level != c.level || v.Headline != c.headline {
			t.Errorf("%+v: got %+v, want %s", c.status, v, c.headline)
		}
	}
}

func TestTheBillHasOnlyTheCostsThatWereKept(t *testing.T) {
	s := &report.Status{Links: []report.Link{{PricePerGB: 0.01}, {PricePerGB: 60}}}
	s.Repair.RebuiltBytes, s.Repair.CrossSiteBytes = 4e12, 1e12
	if c := Bill(s)[0]; c.PerRebuilt != 0.25 || c.Cost != "unknown" || !strings.Contains(BillNotes(s)[0], "leave out 4 TB") {
		t.Errorf("with the totals of 0.1.1: %+v, %q", c, BillNotes(s))
	}
	s.Repair.PricedBytes, s.Repair.CrossSiteCost = 4e12, report.CostOf(1e12, 0.02)
	if c := Bill(s)[0]; c.PerRebuilt != 0.25 || c.Cost != "$20.00" || BillNotes(s) != nil {
		t.Errorf("got %+v, %q", c, BillNotes(s))
	}
}

func TestCensusKeepsStatesThatItDoesNotKnow(t *testing.T) {
	if got := Census(map[string]int{"dead": 40, "up": 1160, "slow": 0, "new": 1}); got != "1 new, 1,160 up, 40 dead" {
		t.Error(got)
	}
}

func TestASitesPaceIsKnownOnlyWhileItsProcessesStay(t *testing.T) {
	site := func(reads int64, gateways, up int) report.Site {
		return report.Site{
			Reachable: true, Gateways: gateways, States: map[string]int{"up": up},
			Requests: report.Requests{Reads: reads, Failed: reads / 10}, Scrub: report.Scrub{Read: 1000 * reads},
		}
	}
	if got := (Pace{}).next(site(100, 2, 9), site(300, 2, 9), 2); got != (Pace{Known: true, Reads: 100, Failed: 10, Scrubbed: 1e5, scrubSeconds: 2}) {
		t.Errorf("got %+v", got)
	} else if got = got.next(site(300, 2, 9), site(300, 2, 9), 6); got.Reads != 0 || got.Scrubbed != 25e3 {
		t.Errorf("after a pause, got %+v", got)
	}
	for _, now := range []report.Site{site(50, 2, 9), site(900, 3, 9), site(900, 2, 10), {}} {
		if got := (Pace{}).next(site(100, 2, 9), now, 2); got != (Pace{}) {
			t.Errorf("%+v gives %+v", now, got)
		}
	}
}

func TestASlowClusterIsLateOnlyWhenItIsSlowerThanItWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var takes atomic.Int64
		takes.Store(int64(3 * time.Second))
		m := New(t.Context(), func(context.Context) (*report.Status, error) {
			time.Sleep(time.Duration(takes.Load()))
			return &report.Status{Healthy: true}, nil
		}, time.Second)
		shown := func(looks int) (headlines []string) {
			for range looks {
				time.Sleep(2 * time.Second)
				headlines = append(headlines, m.Prompt().Verdict().Headline)
			}
			return slices.Compact(headlines)
		}
		if got := shown(10); !slices.Equal(got, []string{"Healthy"}) {
			t.Errorf("a cluster that always takes 3 s shows %q", got)
		}
		takes.Store(int64(13 * time.Second))
		if got := shown(5); !slices.Contains(got, "Waiting for an answer") {
			t.Errorf("one that then takes 13 s shows %q", got)
		}
		time.Sleep(time.Hour)
		if s := m.Prompt(); time.Since(s.At) > 0 {
			t.Errorf("after an hour it shows an answer that is %v old", time.Since(s.At))
		}
	})
}
