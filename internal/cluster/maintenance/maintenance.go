// Package maintenance says which parts of a cluster an operator has taken out, and whether one more can be spared. It is pure.
//
// A node in maintenance takes no writes, and its absence does not count towards dead_after. That is all: it is
// as absent as any other, so margins and "healthy" stay true. Package schedule still rebuilds those of its slots that a volume
// in danger needs, which depends on no clock. A wrong clock can only end a window early or late.
package maintenance

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Longest is the most that one window may last. It can be renewed, which checks it again.
const Longest = 7 * 24 * time.Hour

// Windows gives, by the name of a topology.Part, when its maintenance ends: in Unix milliseconds of the cluster's time.
type Windows map[string]int64

// Open gives a copy without those that have ended. Nobody needs to delete them.
func (w Windows) Open(now time.Time) Windows {
	open := make(Windows)
	for name, until := range w {
		if now.UnixMilli() < until {
			open[name] = until
		}
	}
	return open
}

// Parts leaves out those that the cluster no longer has.
func (w Windows) Parts(c *topology.Cluster) (parts []topology.Part) {
	for _, name := range slices.Sorted(maps.Keys(w)) {
		if part, err := c.Part(name); err == nil {
			parts = append(parts, part)
		}
	}
	return parts
}

// Nodes are those in any of the windows.
func (w Windows) Nodes(c *topology.Cluster) map[topology.NodeID]bool {
	nodes := make(map[topology.NodeID]bool)
	for _, part := range w.Parts(c) {
		for _, n := range part.Nodes {
			nodes[n.ID] = true
		}
	}
	return nodes
}

// Report adds the windows to a status that has its time and its sites.
func (w Windows) Report(c *topology.Cluster, s *report.Status) {
	for _, part := range w.Parts(c) {
		window := report.Window{Name: part.Name, Nodes: len(part.Nodes), Until: w[part.Name], SecondsLeft: float64(w[part.Name]-s.Time) / 1e3}
		s.Maintenance = append(s.Maintenance, window)
		s.Add(report.Problem{
			Kind: "maintenance", Severity: report.Warning, Subject: part.Name,
			Text:   fmt.Sprintf("Maintenance of %s lasts another %s. Its nodes take no writes, and are not rebuilt if they stop.", part.Name, units.Seconds(window.SecondsLeft)),
			Action: fmt.Sprintf("When they are back, run `regrow maintenance %s --end`.", part.Name),
		})
	}
	away := w.Nodes(c)
	for i, site := range c.LiveSites() {
		rest := slices.DeleteFunc(slices.Clone(site.Nodes), func(n *topology.Process) bool { return away[n.ID] })
		s.Sites[i].Maintenance = 1 - float64(len(rest))/float64(len(site.Nodes))
	}
}
