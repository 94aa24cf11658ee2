package status_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAskingForTheStatusStoresNothing(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		const calls = 20
		gainedIn := func(second func()) float64 {
			before := labtest.Site(c.Status(), "b").Log.Stripes
			for range calls {
				second()
				time.Sleep(time.Second)
			}
			return float64(labtest.Site(c.Status(), "b").Log.Stripes - before)
		}
		c.Healed()
		idle := gainedIn(func() {})
		fixture.AtMost(t, "stripes of the log for each status", (gainedIn(func() { c.Status() })-idle)/calls, 0.25)
	})
}
