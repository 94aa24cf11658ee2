package restore_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// loss is called at the time that the catalog may go back to. It gives what then befalls the catalog.
type loss func(*labtest.Cluster) (lose func())

var rollbacks = map[string]loss{"the log's group goes back": copyLogGroup, "the ledgers go back too": copyGroupAndLedgers}

// copyLogGroup leaves the ledgers ahead of the group that orders their log.
func copyLogGroup(c *labtest.Cluster) (rollBack func()) {
	revision, members := c.Sim.Etcd("catalog1").Revision(), catalogMembers(c)
	return func() {
		c.Lab("kill", members...)
		c.Sim.Etcd("catalog1").RollBack(revision)
		c.Lab("start", members...)
	}
}

func copyGroupAndLedgers(c *labtest.Cluster) (rollBack func()) {
	rollBack = c.CopyGroup("catalog1")
	c.Eventually("they serve again", func() error {
		_, err := c.Clients[0].List(context.Background(), "")
		return err
	})
	return rollBack
}

// holdersOfCopies names, site by site, the nodes that have a small object's copies, or a multipart object's trace.
func holdersOfCopies(t *testing.T, c *labtest.Cluster, key string) (names []string) {
	c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
		o, err := cluster.Catalog.Lookup(t.Context(), labtest.Bucket, key)
		m, failure := clustermap.Load(t.Context(), cluster.Map)
		if err = errors.Join(err, failure); err != nil {
			return err
		}
		for _, id := range m.Volumes[slices.Concat(o.Trace, o.Extents)[0].Volume].Nodes {
			names = append(names, cluster.File.NodeName(id))
		}
		return nil
	}))
	return names
}
