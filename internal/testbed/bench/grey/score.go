package grey

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

const (
	// A request is late if it takes so much longer than the p99 of its kind before the fault.
	lateBeyond = 250 * time.Millisecond

	// The goal allows so many bad seconds, and holds the percentiles from then on.
	allowedSeconds = 3
	goalForGets    = 250 // ms
	goalForPuts    = 2   // times the quiet p99
)

// Score is how clients fared in one row. The JSON names are a public interface.
type Score struct {
	Row           string  `json:"row"`
	Gets          Felt    `json:"gets"`
	Puts          Felt    `json:"puts"`
	QuietCrossing float64 `json:"quiet_cross_site_bytes_per_second"`
	Crossing      float64 `json:"cross_site_bytes_per_second"` // during the fault

	Requests load.Record `json:"-"`
}

// Felt is the part of a Score for one kind of request.
type Felt struct {
	Requests int `json:"requests"`
	Failed   int `json:"failed"`
	// BadSeconds count from the fault's start. In each, over 5% of the requests that were due, and at least two, failed or were late.
	BadSeconds []int   `json:"bad_seconds"`
	QuietP99   float64 `json:"quiet_p99_ms"`
	P99        float64 `json:"p99_ms"`         // during the fault
	SettledP99 float64 `json:"settled_p99_ms"` // the same, without its first three seconds
	Served     float64 `json:"served_share"`   // of those that were due during the fault
	Example    string  `json:"example_failure,omitempty"`
}

// score judges the requests around a fault that lasted from one moment to another.
func score(row string, requests load.Record, from, to time.Time) Score {
	return Score{Row: row, Requests: requests, Gets: felt(requests.Only(load.Read), from, to), Puts: felt(requests.Only(load.Write), from, to)}
}

func felt(requests load.Record, from, to time.Time) Felt {
	quiet := requests.Where(func(s load.Sample) bool { return s.Due.Add(s.Latency).Before(from) })
	all, during := requests.Summary(), requests.Between(from, to).Summary()
	f := Felt{
		Requests: all.Requests, Failed: all.Failed, Example: all.ExampleFailure, BadSeconds: []int{},
		QuietP99: quiet.Summary().P99, P99: during.P99, SettledP99: requests.Between(from.Add(allowedSeconds*time.Second), to).Summary().P99,
		Served: float64(during.Requests-during.Failed) / float64(max(during.Requests, 1)),
	}
	limit := time.Duration(f.QuietP99*float64(time.Millisecond)) + lateBeyond
	due, bad := make(map[int]int), make(map[int]int)
	for _, s := range requests {
		if !s.Due.Before(from) {
			second := int(s.Due.Sub(from) / time.Second)
			due[second]++
			if s.Err != nil || s.Latency > limit {
				bad[second]++
			}
		}
	}
	for second, n := range bad {
		if n >= 2 && 20*n > due[second] {
			f.BadSeconds = append(f.BadSeconds, second)
		}
	}
	slices.Sort(f.BadSeconds)
	return f
}

// Misses says where a row falls short of the goal for one slow part: at most three bad seconds, then a p99 of 0.25 s for GETs and
// of twice the quiet one for PUTs, and no failed request.
func (s Score) Misses() (misses []string) {
	miss := func(missed bool, what string) {
		if missed {
			misses = append(misses, what)
		}
	}
	miss(len(s.Gets.BadSeconds) > allowedSeconds || len(s.Puts.BadSeconds) > allowedSeconds, "bad seconds")
	miss(s.Gets.SettledP99 > goalForGets, "GET p99")
	miss(s.Puts.SettledP99 > goalForPuts*s.Puts.QuietP99, "PUT p99")
	miss(s.Gets.Failed+s.Puts.Failed > 0, "failures")
	return misses
}

// Columns heads the lines that String gives.
const Columns = "FAULT\tBAD SECONDS\tQUIET P99\tP99\tP99 AFTER 3 S\tFAILED\tBETWEEN SITES\tMISSES"

// String is a line of a table. Each pair is for GETs and PUTs.
func (s Score) String() string {
	g, p := s.Gets, s.Puts
	return fmt.Sprintf("%s\t%d/%d\t%.0f/%.0f ms\t%.0f/%.0f ms\t%.0f/%.0f ms\t%d of %d/%d of %d\t%.2f of quiet\t%s", s.Row, len(g.BadSeconds), len(p.BadSeconds),
		g.QuietP99, p.QuietP99, g.P99, p.P99, g.SettledP99, p.SettledP99, g.Failed, g.Requests, p.Failed, p.Requests,
		s.Crossing/s.QuietCrossing, strings.Join(s.Misses(), ", "))
}
