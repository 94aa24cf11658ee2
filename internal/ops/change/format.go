package change

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/release"
)

// NotReadyFor names the processes that are not known to work at a format, by a detailed status. To raise the cluster's
// would shut them out. A dead node has no say, since a large cluster always has one, and its data is rebuilt anyway.
func NotReadyFor(format release.Format, c *topology.Cluster, s *report.Status) (names []string) {
	for _, p := range c.Processes() {
		site := s.Site(c.Sites[p.Site].Name)
		dead := slices.ContainsFunc(site.Nodes, func(n report.Node) bool { return n.Name == p.Name && n.Gone() })
		said := runs(site, p.Name)
		// A healer with an earlier topology may not have heard of the process.
		ready := said.Formats.Newest >= format && topology.Version(said.Topology) == c.Edition.Version
		if !site.Reachable || !dead && !ready {
			names = append(names, p.Name)
		}
	}
	return names
}

func runs(site report.Site, name string) (usual report.Runs) {
	for _, group := range site.Running {
		if slices.Contains(group.Names, name) {
			return group.Runs
		} else if len(group.Names) == 0 {
			usual = group.Runs
		}
	}
	return usual
}
