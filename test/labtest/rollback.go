package labtest

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
)

// CopyGroup stops an etcd group's members, copies their folders, and starts them. Each call of rollBack stops them
// again and starts them on the copies.
// With the group that orders the ledgers' log, they all go back too.
func (c *Cluster) CopyGroup(group string) (rollBack func()) {
	c.t.Helper()
	members := slices.DeleteFunc(c.Processes("meta", ""), func(p Process) bool { return !strings.HasPrefix(p.Name, group+"-") })
	var ledgers []Process
	if group != "map" {
		ledgers = c.Processes("ledger", "")
	}
	names := Names(slices.Concat(members, ledgers))
	c.Lab("kill", names...)
	defer c.Lab("start", names...)
	var goBack func()
	if c.Sim == nil {
		goBack = c.copyFolders(slices.Concat(members, ledgers))
	} else {
		revision, putBack := c.Sim.Etcd(group).Revision(), c.copyFolders(ledgers)
		goBack = func() {
			c.Sim.Etcd(group).RollBack(revision)
			putBack()
		}
	}
	return func() {
		c.Lab("kill", names...)
		goBack()
		c.Lab("start", names...)
	}
}

// CopyLedgers is CopyGroup for some ledgers alone. They are left stopped by goBack.
func (c *Cluster) CopyLedgers(ledgers []Process) (goBack func()) {
	c.t.Helper()
	c.Lab("kill", Names(ledgers)...)
	defer c.Lab("start", Names(ledgers)...)
	putBack := c.copyFolders(ledgers)
	return func() {
		c.Lab("kill", Names(ledgers)...)
		putBack()
	}
}

// copyFolders is for processes that are stopped.
func (c *Cluster) copyFolders(of []Process) (putBack func()) {
	if len(of) == 0 {
		return func() {}
	} else if c.Sim != nil && c.Sim.InMemory() {
		goBack, err := c.Sim.Copy(Names(of)...)
		c.Must(err)
		return func() { c.Must(goBack()) }
	} else if c.Sim != nil {
		c.Must(c.Sim.AwaitEnd(Names(of)...))
	}
	copies := c.t.TempDir()
	for _, p := range of {
		c.Must(os.CopyFS(filepath.Join(copies, p.Name), os.DirFS(p.Dir)))
	}
	return func() {
		c.Lab("destroy", Names(of)...)
		for _, p := range of {
			c.Must(os.CopyFS(p.Dir, os.DirFS(filepath.Join(copies, p.Name))))
		}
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
