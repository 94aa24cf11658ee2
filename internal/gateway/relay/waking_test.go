package relay

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAGatewayThatHasStoodStillLeavesItsLinksAloneUntilItIsProbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Relay{settled: make(chan struct{})}
		close(r.settled)
		for _, c := range []struct {
			still, want time.Duration
			loopFirst   bool
		}{{time.Second, 0, false}, {time.Minute, settleTime, false}, {time.Minute, settleTime, true}, {time.Second, 0, true}} {
			r.waking.note(time.Now())
			time.Sleep(c.still)
			if c.loopFirst {
				r.waking.note(time.Now())
			}
			began := time.Now()
			if err := r.AwaitSettled(t.Context()); err != nil || time.Since(began) != c.want {
				t.Errorf("%+v: it waited for %v: %v", c, time.Since(began), err)
			}
		}
	})
}
