package gather

import (
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// What is on its way through a gateway is lost if that dies, and is paid for again. So a repair takes its pieces in steps
// that are short beside the time that a gateway needs to restart, even if one stripe keeps a link busy for longer.

const (
	stepTime  = 100 * time.Millisecond
	leastStep = 32 << 10 // or the calls would cost more than the deaths
	mostSteps = 32       // under way at once
)

// StepFor gives how many bytes of a plan's output make one step on links of so many bytes a second. It is zero
// if they have no cap, or the plan stays in the site where it runs.
func StepFor(plan *code.Plan, here int, rate int64) int {
	rows := 0 // on the busiest link
	for _, source := range plan.Sources {
		if source.Site != here {
			rows = max(rows, source.Rows())
		}
	}
	if rate <= 0 || rows == 0 {
		return 0
	}
	onLink := min(max(float64(rate)*stepTime.Seconds(), leastStep), protocol.SumBytes)
	return int(onLink) * plan.Finish.Outputs() / rows
}

// slice is a range of one of a task's cuts.
type slice struct {
	protocol.Cut
	of, rows int
}

func (s slice) size() int { return s.rows * int(s.Length) }

// stepsOf divides a cut in the same way whatever its batch, so that the pieces which a gateway has kept serve a later try.
func stepsOf(t Task, step int) (steps [][]slice) {
	filled := step
	for i, cut := range t.Batch.Cuts {
		count := uint32(max(len(t.Out[i])/step, 1))
		length := (cut.Length + count - 1) / count
		for at := uint32(0); at < cut.Length; at += length {
			s := slice{cut, i, len(t.Out[i]) / int(cut.Length)}
			s.Offset, s.Length = cut.Offset+at, min(length, cut.Length-at)
			if filled >= step || count > 1 {
				steps, filled = append(steps, nil), 0
			}
			steps[len(steps)-1] = append(steps[len(steps)-1], s)
			filled += s.size()
		}
	}
	return steps
}

// InSteps has run fill a task's outputs, about so many bytes at a time. A step of zero is all of them. If a site answers late,
// as many more steps are under way as its delay would last. They wait there before they have crossed, and so keep its link busy at no cost.
func InSteps(t Task, step int, late time.Duration, run func(Task) Result) Result {
	if step == 0 {
		return run(t)
	}
	all, began, atOnce := newResult(len(t.Batch.Cuts)), time.Now(), int(min(1+late/stepTime, mostSteps))
	var underWay []func()
	for _, slices := range stepsOf(t, step) {
		underWay = append(underWay, all.begin(t, slices, run))
		if len(underWay) >= atOnce {
			underWay[0]()
			underWay = underWay[1:]
		}
		t.Batch.Age = time.Since(began)
		t.Slow = t.Slow.Union(all.Troubled) // so that the next step does not wait for them again, if it has another way
		t.SpareNodes = t.SpareNodes.Without(all.SilentSpares)
	}
	for _, finish := range underWay {
		finish()
	}
	return all
}

// begin starts one step, without the cuts that have failed. A cut's manifest comes with its first slice.
func (all *Result) begin(t Task, slices []slice, run func(Task) Result) (finish func()) {
	some, open := t, []slice(nil)
	some.Batch.Cuts, some.Out, some.Batch.Manifests = nil, nil, false
	for _, s := range slices {
		if all.Errs[s.of] != nil {
			continue
		}
		out := t.Out[s.of]
		if s.size() < len(out) {
			out, some.Batch.InFull = make([]byte, s.size()), true
		}
		open, some.Batch.Cuts, some.Out = append(open, s), append(some.Batch.Cuts, s.Cut), append(some.Out, out)
		some.Batch.Manifests = some.Batch.Manifests || t.Batch.Manifests && s.Offset == t.Batch.Cuts[s.of].Offset
	}
	if len(open) == 0 {
		return func() {}
	}
	done := make(chan Result, 1)
	go func() { done <- run(some) }()
	return func() { all.take(t, some, open, <-done) }
}

// take adds what came of a step to the whole task's result.
func (all *Result) take(t, some Task, open []slice, got Result) {
	all.Asked, all.Troubled = all.Asked.Union(got.Asked), all.Troubled.Union(got.Troubled)
	all.NearBytes += got.NearBytes
	all.SilentSpares |= got.SilentSpares
	for at, s := range open {
		if all.Errs[s.of] != nil { // in an earlier step, after this one had begun
			continue
		}
		all.Errs[s.of], all.Lacks[s.of] = got.Errs[at], all.Lacks[s.of].Union(got.Lacks[at])
		all.Spares[s.of] |= got.Spares[at]
		if all.Manifests[s.of] == nil {
			all.Manifests[s.of], all.Givers[s.of] = got.Manifests[at], got.Givers[at]
			if giver, alone := got.lone[at]; alone {
				all.lone[s.of] = giver
			}
		}
		if out := t.Out[s.of]; s.size() < len(out) {
			made := buffer.Rows(some.Out[at], s.rows)
			for row, whole := range buffer.Rows(out, s.rows) {
				copy(whole[s.Offset-t.Batch.Cuts[s.of].Offset:], made[row])
			}
		}
	}
}
