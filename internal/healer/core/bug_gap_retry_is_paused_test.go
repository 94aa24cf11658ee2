package core_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A stripe in a gap had too few fragments left. Once just enough are back it is the most endangered data there is,
// and the status gives it a margin of -1. So its repair is no chore, and no pause may hold it back.
func TestAStripeInAGapIsRebuiltAlthoughRepairIsPaused(t *testing.T) {
	bug.Known(t, "gap_retry_is_paused")
	for name, paused := range map[string]bool{"not paused": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			m := newModel(code.Shape{Profile: "mbr", Sites: 4, PerSite: 3}, 5, 1, 4)
			m.elect()
			m.do(t, "unreadable", []string{"2"})
			m.do(t, "kill", []string{"a1"})
			m.run(25 * time.Second)
			if m.Volumes[1].Lost() != 1 {
				t.Fatalf("no gap was recorded:\n%s", &m.out)
			}
			if paused {
				m.do(t, "pause", nil)
			}
			m.do(t, "readable", []string{"2"})
			m.run(10 * time.Minute)
			if m.Volumes[1].Lost() > 0 {
				job := m.core.Queue()[0]
				t.Fatalf("after ten minutes the stripe is not rebuilt; its job has margin %d, and chore is %t", job.Margin, job.Order.Chore)
			}
		})
	}
}
