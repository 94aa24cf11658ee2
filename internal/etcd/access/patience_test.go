package access

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAWaitForTheArchiveThatIsAnsweredGivesItsTimeBack(t *testing.T) {
	type wait struct {
		from, to time.Duration // in seconds
		answered bool
	}
	for name, c := range map[string]struct {
		waits []wait
		ends  time.Duration
	}{
		"none":                  {nil, 5},
		"answered":              {[]wait{{1, 11, true}}, 15},
		"one after another":     {[]wait{{1, 11, true}, {12, 22, true}}, 25},
		"overlapping":           {[]wait{{1, 11, true}, {2, 10, true}}, 15},
		"in vain, and short":    {[]wait{{1, 3, false}}, 5},
		"in vain, and long":     {[]wait{{1, 8, false}}, 8},
		"a copy fails":          {[]wait{{1, 11, true}, {2, 7, false}}, 15},
		"too late":              {[]wait{{6, 9, true}}, 5},
		"longer than the limit": {[]wait{{1, 100, true}}, 65},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				outer, cancel := WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				inner, cancel := WithTimeout(outer, 7*time.Second)
				defer cancel()
				for _, w := range c.waits {
					time.AfterFunc(w.from*time.Second, func() {
						release := Hold(inner)
						time.AfterFunc((w.to-w.from)*time.Second, func() { release(w.answered) })
					})
				}
				<-inner.Done()
				if took := time.Since(began); took != c.ends*time.Second || inner.Err() != context.DeadlineExceeded {
					t.Errorf("it ended after %v with %v, and should after %d s", took, inner.Err(), c.ends)
				}
			})
		})
	}
}
