package diskwatch

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestADiskHangsFromALateProbeUntilAPromptOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Watch
		takes := make(chan time.Duration)
		ctx, stop := context.WithCancel(t.Context())
		go w.Run(ctx, func() error {
			time.Sleep(<-takes)
			return errors.New("a failure is no hang")
		})
		for _, step := range []struct {
			takes time.Duration
			hangs bool
		}{{0, false}, {hungAfter / 2, false}, {time.Hour, true}, {2 * hungAfter, true}, {0, false}} {
			before, changed := w.Hangs()
			takes <- step.takes
			time.Sleep(step.takes + time.Second)
			told := false
			select {
			case <-changed:
				told = true
			default:
			}
			if hangs, _ := w.Hangs(); hangs != step.hangs || told != (hangs != before) {
				t.Errorf("after a probe of %v hangs is %t, and a change was told: %t", step.takes, hangs, told)
			}
		}
		stop()
	})
}
