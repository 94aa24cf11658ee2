package health

import (
	"testing"
	"time"
)

func TestOnlyADiskThatIsSlowBesideItsPeersIsKeptOutAfterAStall(t *testing.T) {
	const quick, slow = 10 * time.Millisecond, 300 * time.Millisecond
	for name, c := range map[string]struct {
		peers, after, wait time.Duration
		present            bool
	}{
		"it stays slow":           {quick, slow, time.Second, false},
		"it becomes quick":        {quick, quick, time.Second, true},
		"its peers are as slow":   {slow, slow, time.Second, true},
		"it does not stall again": {quick, slow, probation, true},
	} {
		now, group := time.Unix(1, 0), []*Peer{New(Standing{}), New(Standing{}), New(Standing{})}
		poll := func(wait time.Duration, first Observation) {
			now = now.Add(wait)
			group[0].Observe(now, first, time.Hour)
			for _, p := range group[1:] {
				p.Observe(now, Observation{Answered: true, Took: c.peers}, time.Hour)
			}
			Judge(now, group, time.Hour)
		}
		for range 2 {
			poll(time.Second, Observation{Answered: true, Took: slow})
		}
		poll(time.Second, Observation{Answered: true, Took: slow, Stalled: AnswerLimit})
		if poll(c.wait, Observation{Answered: true, Took: c.after}); group[0].State().Present() != c.present {
			t.Errorf("%s: it is %v", name, group[0].State())
		}
	}
}
