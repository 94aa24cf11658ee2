package health

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A machine freezes again and again, so its polls time out instead of being refused. It is absent for far more than two
// thirds of the time, and so must come to count as dead.
func TestAPeerThatIsFrozenMostOfTheTimeDies(t *testing.T) {
	bug.Known(t, "timeouts_count_as_presence")
	const s = time.Second
	for _, c := range []struct{ frozen, awake time.Duration }{{10 * s, s}, {16 * s, 4 * s}, {30 * s, 10 * s}} {
		p, start := New(Standing{}), time.Unix(1, 0)
		group := []*Peer{p, New(Standing{}), New(Standing{})}
		var at time.Duration
		for ; at < 60*deadAfter && p.State() != Dead; at += pollEvery {
			// As the healer polls: a call waits for the peer to wake, and for AnswerLimit at most.
			outcome := well
			if phase := at % (c.frozen + c.awake); phase >= c.awake {
				wait := c.frozen + c.awake - phase
				outcome = Observation{Answered: wait < AnswerLimit, Took: min(wait, AnswerLimit)}
				at += outcome.Took
			}
			now := start.Add(at)
			p.Observe(now, outcome, deadAfter)
			group[1].Observe(now, well, deadAfter)
			group[2].Observe(now, well, deadAfter)
			Judge(now, group, deadAfter)
		}
		if p.State() != Dead {
			t.Errorf("frozen for %v and awake for %v in turn, it is not dead after 60 times dead_after, and its account is %v",
				c.frozen, c.awake, p.Absence(start.Add(at)))
		}
	}
}
