package queue

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowReadsFromThePageCacheHideNoHungCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(0)
		go q.Do(t.Context(), Client, 1, func() error { <-t.Context().Done(); return nil })
		for range 30 {
			time.Sleep(time.Second)
			_ = q.Do(t.Context(), Client, 1<<20, func() error { time.Sleep(2 * leastAccess); return nil })
		}
		if stalled := q.State().Stalled; stalled < 10*time.Second {
			t.Errorf("after 30 s the disk has stalled for %v", stalled)
		}
	})
}

// longestStall watches the queue for 30 s, while these workers run beside a probe whose reads the disk serves.
func longestStall(q *Queue, workers ...func(context.Context)) (longest time.Duration) {
	run(q, 30*time.Second, append(workers, func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			longest = max(longest, q.State().Stalled)
			q.Probe(ctx, true, func() { time.Sleep(8 * leastAccess) })
		}
	})...)
	return longest
}

// A file system that is frozen, or whose journal is stuck, still reads.
func TestADiskThatStillReadsHidesNoHungWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(0)
		stalled := longestStall(q, func(ctx context.Context) {
			_ = q.Write(ctx, 1<<20, func() error { return q.Step(0, func() error { <-ctx.Done(); return nil }) })
		})
		if stalled < 15*time.Second {
			t.Errorf("after 30 s the disk has stalled for %v", stalled)
		}
	})
}

func TestALongCommitThatIsOvertakenIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, disk := New(0), make(arm, 1)
		stalled := longestStall(q, func(ctx context.Context) {
			_ = q.Write(ctx, 1<<20, func() error {
				for ctx.Err() == nil {
					_ = q.Step(0, disk.takes(time.Second/2))
				}
				return nil
			})
		})
		if stalled > time.Second {
			t.Errorf("it has stalled for %v", stalled)
		}
	})
}

func TestALongLineThatIsOvertakenIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, disk := New(0), make(arm, 1)
		if stalled := longestStall(q, clients(q, depth, disk.takes(time.Second))...); stalled > time.Second {
			t.Errorf("it has stalled for %v", stalled)
		}
	})
}
