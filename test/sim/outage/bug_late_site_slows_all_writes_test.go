package outage_test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestWritesRegainTheirSpeedBesideALateSite(t *testing.T) {
	writesRegainTheirSpeed(t, func(c *labtest.Cluster) { c.Lab("slow", "b", "--by", "1200ms") })
}

func TestWritesRegainTheirSpeedBesideASiteOfLateNodes(t *testing.T) {
	writesRegainTheirSpeed(t, func(c *labtest.Cluster) { c.Lab("slow", append(c.Nodes("b"), "--by", "1200ms")...) })
}

// To stop a late site is the remedy.
func TestWritesRegainTheirSpeedBesideAStoppedSite(t *testing.T) {
	writesRegainTheirSpeed(t, func(c *labtest.Cluster) { c.Lab("kill", "b") })
}

// The three other sites are prompt, and are enough to write.
func writesRegainTheirSpeed(t *testing.T, fault func(*labtest.Cluster)) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		fault(c)
		c.Note("while the fault is new, writes pause for %v", longestPause(t, c, "c"))
		fixture.AtMost(t, "seconds between two writes in site c", longestPause(t, c, "c").Seconds(), 1)
	})
}
