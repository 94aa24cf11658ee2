package queue

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestSlowReadsFromThePageCacheHideNoHungCall(t *testing.T) {
	bug.Known(t, "cached_reads_hide_a_hung_disk")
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
