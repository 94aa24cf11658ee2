package restore_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// rollBackCatalog has each of the catalog's groups go back to a revision.
func rollBackCatalog(c *labtest.Cluster, revisions ...int64) {
	members := slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool { return !strings.HasPrefix(name, "catalog") })
	c.Lab("kill", members...)
	for i, revision := range revisions {
		c.Sim.Etcd(fmt.Sprint("catalog", i+1)).RollBack(revision)
	}
	c.Lab("start", members...)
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
