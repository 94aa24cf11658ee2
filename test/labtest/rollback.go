package labtest

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
)

// CopyGroup stops an etcd group's members, copies their folders, and starts them. Each call of rollBack stops them
// again and starts them on the copies.
func (c *Cluster) CopyGroup(group string) (rollBack func()) {
	c.t.Helper()
	members := slices.DeleteFunc(c.Processes("meta", ""), func(p Process) bool { return !strings.HasPrefix(p.Name, group+"-") })
	names, copies := Names(members), c.t.TempDir()
	c.Lab("kill", names...)
	defer c.Lab("start", names...)
	if c.Sim != nil {
		revision := c.Sim.Etcd(group).Revision()
		return func() {
			c.Lab("kill", names...)
			c.Sim.Etcd(group).RollBack(revision)
			c.Lab("start", names...)
		}
	}
	for _, p := range members {
		c.Must(os.CopyFS(filepath.Join(copies, p.Name), os.DirFS(p.Dir)))
	}
	return func() {
		c.Lab("destroy", names...)
		for _, p := range members {
			c.Must(os.CopyFS(p.Dir, os.DirFS(filepath.Join(copies, p.Name))))
		}
		c.Lab("start", names...)
	}
}

// AwaitFence waits until the status says that a group is fenced, and what to run.
func (c *Cluster) AwaitFence(group string) {
	c.t.Helper()
	c.Await(group+" is fenced", func(s *report.Status) bool {
		fenced := slices.ContainsFunc(s.Metadata, func(g report.Group) bool { return g.Name == group && g.Fenced })
		return fenced && !s.Healthy && slices.ContainsFunc(s.Problems, func(p report.Problem) bool {
			return p.Kind == report.Behind && p.Subject == group && strings.Contains(p.Action, "regrow restore")
		})
	})
}

// Map reads the cluster map.
func (c *Cluster) Map() (m *clustermap.Snapshot) {
	c.t.Helper()
	c.Eventually("", func() error {
		return c.withMap(func(_ recovery.Cluster, now *clustermap.Snapshot) error { m = now; return nil })
	})
	return m
}
