package health

import (
	"testing"
	"time"
)

// runs gives the time after a process has run for so long.
func runs(s *Stops, now time.Time, length time.Duration) time.Time {
	for end := now.Add(length); now.Before(end); now = now.Add(Pulse) {
		s.Ran(now)
	}
	return now
}

func TestAStopCountsBeforeThePulseHasRunAndOnlyOnce(t *testing.T) {
	var s Stops
	now := runs(&s, time.Unix(1e9, 0), time.Minute)
	if s.Total(now) != 0 {
		t.Errorf("a process that runs has stood still for %v", s.Total(now))
	}
	now = now.Add(time.Second)
	before := s.Total(now)
	now = runs(&s, now, Memory)
	if (before-time.Second).Abs() > Pulse || s.Total(now) != before || s.Longest(now) != before {
		t.Errorf("a stop of a second counts as %v, then as %v, and the longest is %v", before, s.Total(now), s.Longest(now))
	}
	if now = runs(&s, now, 2*stopMemory); s.Longest(now) != 0 {
		t.Error("the stop is not forgotten")
	}
}

// Only the calls to one peer are under way when the process stops.
func TestAProcessThatStoodStillAccusesNobody(t *testing.T) {
	for _, stoodStill := range []bool{false, true} {
		var stops Stops
		table, group := Table{Own: &stops}, Group[string]{Own: &stops}
		now := time.Unix(1e9, 0)
		for round := range 5 {
			for _, peer := range []string{"a", "b", "c", "d"} {
				took := ms
				if round > 2 && peer == "d" {
					took = 600 * ms
				}
				if stoodStill {
					stops.Ran(now)
					now = now.Add(took)
				} else {
					now = runs(&stops, now, took)
				}
				table.Probed(now, peer, Observation{Answered: true, Took: took}, false)
				group.Served(now, peer, Sample{Bytes: 1000, Took: took})
			}
		}
		table.JudgeLatencies(now, [][]string{{"a"}, {"b"}, {"c"}, {"d"}})
		if byProbes, byCalls := table.Latency("d").Late(now), group.Judge(now)["d"]; byProbes == 0 != stoodStill || byCalls == 0 != stoodStill {
			t.Errorf("it stood still: %t; and finds the peer late by %v and %v", stoodStill, byProbes, byCalls)
		}
	}
}

func TestOnlyAStopThatSeveralMachinesHaveIsCommon(t *testing.T) {
	for name, c := range map[string]struct {
		stops    []time.Duration
		machines int
		want     time.Duration
	}{
		"one that was paused": {[]time.Duration{time.Minute}, 4, 0},
		"two of eight":        {[]time.Duration{300 * ms, 200 * ms}, 8, 200 * ms},
		"two of many":         {[]time.Duration{300 * ms, 200 * ms}, 64, 0},
		"very long ones":      {[]time.Duration{time.Minute, time.Minute}, 8, time.Second},
	} {
		if got := CommonStop(c.stops, c.machines); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}
