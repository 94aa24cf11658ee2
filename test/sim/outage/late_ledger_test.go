package outage_test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A write waits for the late site's nodes. It must not also wait for new epochs.
func TestALateLedgerEndsNoEpochInWhichTheOthersServe(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "before/", 1)
		c.Lab("slow", "b", "--by", "1200ms")
		fixture.AtMost(t, "seconds in which site c could not write", longestPause(t, c, "c").Seconds(), 9)
	})
}
