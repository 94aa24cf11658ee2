package load

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// Op is a kind of request.
type Op uint8

// The kinds of request.
const (
	Read Op = iota + 1
	Write
	Delete
)

func (op Op) String() string { return [...]string{Read: "GET", Write: "PUT", Delete: "DELETE"}[op] }

// Sample is one request and its outcome. Durations count from Due.
type Sample struct {
	Op        Op
	Object    Object
	Bytes     int64
	Due       time.Time
	FirstByte time.Duration // of a read that succeeded
	Latency   time.Duration
	Err       error
}

// Record is a list of requests.
type Record []Sample

// Where keeps some of the requests.
func (r Record) Where(keep func(Sample) bool) Record {
	return slices.DeleteFunc(slices.Clone(r), func(s Sample) bool { return !keep(s) })
}

// Only keeps one kind of request.
func (r Record) Only(op Op) Record { return r.Where(func(s Sample) bool { return s.Op == op }) }

// Between keeps the requests that were due in [from, to).
func (r Record) Between(from, to time.Time) Record {
	return r.Where(func(s Sample) bool { return !s.Due.Before(from) && s.Due.Before(to) })
}

// Acknowledged lists the objects whose writes succeeded.
func (r Record) Acknowledged() []Object {
	var objects []Object
	for _, s := range r {
		if s.Op == Write && s.Err == nil {
			objects = append(objects, s.Object)
		}
	}
	return objects
}

// Err describes the failures by their number and the first of them, putting wrong answers before all others.
func (r Record) Err() error {
	failed := r.Where(func(s Sample) bool { return s.Err != nil })
	if len(failed) == 0 {
		return nil
	}
	s := failed[max(0, slices.IndexFunc(failed, func(s Sample) bool { return errors.Is(s.Err, ErrWrong) }))]
	return fmt.Errorf("%d of %d requests failed, such as %s %s due at %s, after %s: %w", len(failed), len(r),
		s.Op, s.Object.Key, s.Due.Format("15:04:05.000"), s.Latency.Round(time.Millisecond), s.Err)
}

// Summary describes a Record. Failed requests count in the latencies, but not in the bytes or the rates.
type Summary struct {
	Requests       int     `json:"requests"`
	Failed         int     `json:"failed"` // with an explicit error
	Wrong          int     `json:"wrong"`
	Bytes          int64   `json:"bytes"`
	Seconds        float64 `json:"seconds"` // from the first request's due time to the last answer
	PerSecond      float64 `json:"per_second"`
	GBPerSecond    float64 `json:"gb_per_second"`
	P50            float64 `json:"p50_ms"`
	P99            float64 `json:"p99_ms"`
	Max            float64 `json:"max_ms"`
	FirstByteP50   float64 `json:"first_byte_p50_ms,omitempty"`
	FirstByteP99   float64 `json:"first_byte_p99_ms,omitempty"`
	ExampleFailure string  `json:"example_failure,omitempty"`
}

// Summary counts the requests and takes their percentiles.
func (r Record) Summary() Summary {
	sum := Summary{Requests: len(r)}
	if len(r) == 0 {
		return sum
	}
	var latencies, firstBytes []time.Duration
	start, end := r[0].Due, r[0].Due
	for _, s := range r {
		latencies = append(latencies, s.Latency)
		if s.Due.Before(start) {
			start = s.Due
		}
		if answered := s.Due.Add(s.Latency); answered.After(end) && s.Err != errBacklog {
			end = answered
		}
		switch {
		case errors.Is(s.Err, ErrWrong):
			sum.Wrong++
		case s.Err != nil:
			sum.Failed++
		default:
			sum.Bytes += s.Bytes
			firstBytes = append(firstBytes, s.FirstByte)
		}
	}
	sum.Seconds = end.Sub(start).Seconds()
	if sum.Seconds > 0 {
		sum.PerSecond = float64(sum.Requests-sum.Failed-sum.Wrong) / sum.Seconds
		sum.GBPerSecond = float64(sum.Bytes) / 1e9 / sum.Seconds
	}
	slices.Sort(latencies)
	slices.Sort(firstBytes)
	sum.P50, sum.P99, sum.Max = quantile(latencies, 0.5), quantile(latencies, 0.99), quantile(latencies, 1)
	sum.FirstByteP50, sum.FirstByteP99 = quantile(firstBytes, 0.5), quantile(firstBytes, 0.99)
	if err := r.Err(); err != nil {
		sum.ExampleFailure = err.Error()
	}
	return sum
}

// quantile gives the nearest-rank quantile in milliseconds.
func quantile(sorted []time.Duration, q float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return float64(sorted[int(math.Ceil(q*float64(len(sorted))))-1].Microseconds()) / 1000
}
