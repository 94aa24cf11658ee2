package queue

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func seeking() *Queue {
	q := New(0)
	for range 16 {
		q.NoteRead(1, sliceTime)
	}
	return q
}

func TestWritesWaitForFewReadsOfADiskThatReadsFill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, disk := seeking(), make(arm, 1)
		var waits []time.Duration
		run(q, 5*time.Second, append(clients(q, 2*depth, disk.takes(sliceTime)), func(ctx context.Context) {
			for start := time.Now(); q.Commit(ctx, Client, 0, disk.takes(sliceTime)) == nil; start = time.Now() {
				waits = append(waits, time.Since(start))
				time.Sleep(10 * sliceTime)
			}
		})...)
		if len(waits) < 25 || median(waits) > (readDepth+1)*sliceTime {
			t.Errorf("the writes took %v", waits)
		}
	})
}

func TestAFloodOfWritesLeavesReadsTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, disk := seeking(), make(arm, 1)
		var reads, writes int
		loops := clients(q, 2*depth, func() error { return disk.counts(&reads) })
		for range 2 * depth {
			loops = append(loops, func(ctx context.Context) {
				for q.Commit(ctx, Client, 0, func() error { return disk.counts(&writes) }) == nil {
				}
			})
		}
		if run(q, 20*time.Second, loops...); reads < writes*8/10 || writes < reads*8/10 {
			t.Errorf("%d reads and %d writes were served", reads, writes)
		}
	})
}

func (a arm) counts(calls *int) error {
	a <- struct{}{}
	time.Sleep(sliceTime)
	*calls++
	<-a
	return nil
}
