package outage_test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestWritesPauseOnlyBrieflyWhenAWholeSiteAnswersLate(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "before/", 1)
		c.Lab("slow", "b", "--by", "1200ms")
		fixture.AtMost(t, "seconds in which site c could not write", longestPause(t, c, "c").Seconds(), 5)
	})
}
