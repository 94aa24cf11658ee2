package object

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
)

func TestObjectsThatComeWhileOthersAreStoredGoTogether(t *testing.T) {
	type stored struct {
		after   time.Duration
		kind    placement.Kind
		objects int
	}
	const quick = 30 * time.Millisecond
	first := stored{0, placement.Copies, 1}
	for name, c := range map[string]struct {
		takes        time.Duration
		others, size int
		want         map[stored]int
	}{
		"a few":               {quick, 5, 100, map[stored]int{first: 4, {quick, placement.Copies, 5}: 1}},
		"behind a slow one":   {time.Minute, 5, 100, map[stored]int{first: 4, {companyWait, placement.Copies, 5}: 1}},
		"too much for a copy": {quick, 6, 300e3, map[stored]int{first: 4, {quick, placement.Copies, 3}: 2}},
		"a crowd":             {quick, 32, 300e3, map[stored]int{first: 4, {quick, placement.Coded, 32}: 1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			got, began := make(map[stored]int), time.Now()
			writers := &company{longest: func() int { return stripe.MaxRun }, writers: admission.Writers, lines: make(map[lineKey]*line)}
			writers.store = func(ctx context.Context, _ stripe.Group, kind placement.Kind, runs []*Run) (extents []stripe.Extent, _ error) {
				mu.Lock()
				got[stored{time.Since(began), kind, len(runs)}]++
				mu.Unlock()
				for _, r := range runs {
					extents = append(extents, stripe.Extent{Length: r.label.Length})
				}
				return extents, pace.Sleep(ctx, c.takes)
			}
			var wg sync.WaitGroup
			for i := range uint32(4 + c.others) {
				ctx, hangUp := context.WithCancel(t.Context())
				defer hangUp()
				wg.Go(func() {
					extents, err := writers.join(ctx, lineKey{kind: placement.Copies}, &Run{stripe.Label{Length: i}, make([]byte, c.size)})
					if err != nil || extents[0].Length != i {
						t.Errorf("%s: object %d gets %v, %v", name, i, extents, err)
					}
				})
				synctest.Wait()
				if i == 4 {
					hangUp()
				}
			}
			wg.Wait()
			if !maps.Equal(got, c.want) || len(writers.lines) > 0 {
				t.Errorf("%s: the stripes are %v, want %v, and %d lines are left", name, got, c.want, len(writers.lines))
			}
		})
	}
}

func TestObjectsWaitForACrowdOnlyWhileOneIsLikely(t *testing.T) {
	const objects, takes = 10*stripe.Crowd + 5, 60 * time.Millisecond
	for name, c := range map[string]struct {
		every                time.Duration
		size, writers, coded int
		longest              time.Duration
	}{
		"a busy bucket":   {8 * time.Millisecond, 256 << 10, 40, 9 * stripe.Crowd, crowdWait + takes}, // the last few wait in vain
		"a quieter one":   {12 * time.Millisecond, 256 << 10, 40, 0, 2 * takes},
		"smaller objects": {time.Millisecond, 16 << 10, 40, 0, 2 * takes},
		"too few writers": {8 * time.Millisecond, 256 << 10, stripe.Crowd - 1, 0, 2 * takes},
	} {
		synctest.Test(t, func(t *testing.T) {
			var coded atomic.Int64
			writers := &company{longest: func() int { return stripe.MaxRun }, writers: func(context.Context) int { return c.writers }, lines: make(map[lineKey]*line)}
			writers.store = func(ctx context.Context, _ stripe.Group, kind placement.Kind, runs []*Run) ([]stripe.Extent, error) {
				if kind == placement.Coded {
					coded.Add(int64(len(runs)))
				}
				return make([]stripe.Extent, len(runs)), pace.Sleep(ctx, takes)
			}
			run := &Run{data: make([]byte, c.size)}
			var wg sync.WaitGroup
			for i := range objects {
				wg.Go(func() {
					began := time.Now()
					if _, err := writers.join(t.Context(), lineKey{kind: placement.Copies}, run); err != nil || time.Since(began) > c.longest {
						t.Errorf("%s: object %d takes %v: %v", name, i, time.Since(began), err)
					}
				})
				time.Sleep(c.every)
			}
			if wg.Wait(); int(coded.Load()) != c.coded || len(writers.lines) > 0 {
				t.Errorf("%s: %d objects are coded at once, want %d, and %d lines are left", name, coded.Load(), c.coded, len(writers.lines))
			}
		})
	}
}
