package pack_test

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/labtest"
)

func awaitBacklog(c *labtest.Cluster, name, how string, holds func(report.Backlog) bool) {
	c.Await("the backlog "+name+" "+how, func(s *report.Status) bool {
		return slices.ContainsFunc(s.Backlogs, func(b report.Backlog) bool { return b.Name == name && holds(b) })
	})
}

func TestTheStatusShowsWhatWaitsToBePackedAndFreed(t *testing.T) {
	labtest.Simulate(t, "--pack-after 2s --in-memory", func(t *testing.T, c *labtest.Cluster) {
		unpacked(c, func() {
			put(t, c, "tiny", 100, 1000, alone)
			awaitBacklog(c, "pack", "growing", func(b report.Backlog) bool {
				return b.Waiting == 100-64 && b.OldestSeconds > 5 && b.Trend == report.Growing
			})
		})
		var healers []string
		for _, p := range c.Processes("healer", "b") {
			healers = append(healers, p.Name)
		}
		awaitBacklog(c, "pack", "cleared", func(b report.Backlog) bool { return b.Waiting == 0 && b.OldestSeconds == 0 })
		awaitOverhead(t, c, 3)
		awaitBacklog(c, "free", "cleared", func(b report.Backlog) bool { return b.Waiting == 0 })
		c.Lab("kill", healers...)
		remove(t, c, slices.Clone(c.Stored[:10]))
		awaitBacklog(c, "free", "with ten deletes", func(b report.Backlog) bool { return b.Waiting == 10 && b.OldestSeconds > 5 })
		c.Lab("start", healers...)
		awaitBacklog(c, "free", "cleared again", func(b report.Backlog) bool { return b.Waiting == 0 })
	})
}
