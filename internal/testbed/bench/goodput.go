package bench

import (
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

// Flooded is the outcome of an Overload.
type Flooded struct {
	Seed       uint64  `json:"seed"`
	Nodes      int     `json:"nodes"`
	Saturation float64 `json:"saturation"`
	Tries      int     `json:"tries"`
	Start      int64   `json:"start_unix_ms"`
	Normal     Surge   `json:"normal"` // before the first surge
	Surges     []Surge `json:"surges"`
	Timeline   []Tick  `json:"timeline"`

	Abandoned      int     `json:"images_timed_out"`
	StoredInVain   int     `json:"images_timed_out_but_stored"`
	Wrong          int     `json:"wrong_reads"`
	ExampleFailure string  `json:"example_failure,omitempty"`
	MachineLoad    float64 `json:"machine_load"`
}

// Span is a stretch of time.
type Span struct{ from, to time.Time }

func (s Span) holds(t time.Time) bool { return !t.Before(s.from) && t.Before(s.to) }

// Rates are requests a second. An image counts once, in however many parts it comes.
type Rates struct {
	Reads       float64 `json:"reads"`
	SmallWrites float64 `json:"small_writes"`
	Images      float64 `json:"images"`
}

type class int

const (
	reads class = iota
	smallWrites
	images
	classes
)

func classOf(s load.Sample) class {
	switch {
	case s.Op == load.Read:
		return reads
	case s.Object.Size < imageSize:
		return smallWrites
	}
	return images
}

func (r Span) rates(requests load.Record, counts func(load.Sample) bool) Rates {
	var n [classes]float64
	for _, s := range requests {
		if counts(s) {
			n[classOf(s)] += 1 / r.to.Sub(r.from).Seconds()
		}
	}
	return Rates{n[reads], n[smallWrites], n[images]}
}

// Tick is what clients saw in a span. A request is goodput when it succeeds, and a try counts when it starts.
type Tick struct {
	Second  float64 `json:"second"` // at which the span begins
	Offered Rates   `json:"offered"`
	Goodput Rates   `json:"goodput"`
	// ReadP99 is of the tries that were not refused with SlowDown, whatever else became of them.
	ReadP99    float64 `json:"admitted_read_p99_ms"`
	Refused    int     `json:"refused"`
	RefusalP99 float64 `json:"refusal_p99_ms"`
	Failed     int     `json:"failed"` // tries, in any other way
	Memory     int64   `json:"largest_gateway_rss_bytes,omitempty"`

	at time.Time
}

// Surge is a span of steady load.
type Surge struct {
	Times float64 `json:"times_saturation,omitempty"`
	Span  `json:"-"`
	Tick
	// Recovery is from its end until service was normal. It is absent if that never came.
	Recovery *float64 `json:"recovery_seconds,omitempty"`
}

func (f *Flooded) measure(requests, tries load.Record, memory []Tick, end time.Time) {
	start := f.Normal.from
	tick := func(span Span) Tick {
		tried := tries.Between(span.from, span.to)
		refusals := tried.Where(func(s load.Sample) bool { return load.Shed(s.Err) }).Summary()
		admitted := tried.Where(func(s load.Sample) bool { return !load.Shed(s.Err) })
		t := Tick{
			Second:  span.from.Sub(start).Seconds(),
			Offered: span.rates(requests, func(s load.Sample) bool { return span.holds(s.Due) }),
			Goodput: span.rates(requests, func(s load.Sample) bool { return s.Err == nil && span.holds(s.Due.Add(s.Latency)) }),
			ReadP99: admitted.Only(load.Read).Summary().P99, Failed: admitted.Summary().Failed,
			Refused: refusals.Requests, RefusalP99: refusals.P99,
		}
		for _, m := range memory {
			if span.holds(m.at) {
				t.Memory = max(t.Memory, m.Memory)
			}
		}
		return t
	}
	const step = 2 * time.Second
	for from := start; end.Sub(from) >= step; from = from.Add(step) {
		f.Timeline = append(f.Timeline, tick(Span{from, from.Add(step)}))
	}
	f.Normal.Tick = tick(f.Normal.Span)
	for i := range f.Surges {
		s, rest := &f.Surges[i], Span{f.Surges[i].to, end}
		if i+1 < len(f.Surges) {
			rest.to = f.Surges[i+1].from
		}
		s.Tick, s.Recovery = tick(s.Span), recovery(requests, f.Normal.Span, rest)
	}
}

// recovery finds the first five seconds in which no request fails, and each second's median latency of each class is
// within twice its p99 of before.
func recovery(requests load.Record, before, rest Span) *float64 {
	const steady = 5
	byClass := func(from, to time.Time) (all [classes]load.Summary) {
		due := requests.Between(from, to)
		for c := range classes {
			all[c] = due.Where(func(s load.Sample) bool { return classOf(s) == c }).Summary()
		}
		return all
	}
	usual := byClass(before.from, before.to)
	var normal []bool
	for from := rest.from; rest.to.Sub(from) >= time.Second; from = from.Add(time.Second) {
		ok := true
		for c, now := range byClass(from, from.Add(time.Second)) {
			ok = ok && now.Failed == 0 && (usual[c].Requests == 0 || now.P50 <= 2*usual[c].P99)
		}
		normal = append(normal, ok)
		if since := len(normal) - steady; since >= 0 && !slices.Contains(normal[since:], false) {
			return new(float64(since))
		}
	}
	return nil
}
