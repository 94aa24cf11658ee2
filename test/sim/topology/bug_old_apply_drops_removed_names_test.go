package topology_test

import (
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// After a removal, the operator applies the same file with 0.1.0, which signs it as it is.
func TestARemovedNameStaysRefusedAfterAnApplyByAnEarlierRelease(t *testing.T) {
	bug.Known(t, "old_apply_drops_removed_names")
	labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
		open := fixture.CopyOperatorsFolder(t, c)
		add := func(text string) string {
			return strings.Replace(text, "    racks:\n", "    racks:\n      - {name: new, nodes: [{name: \"stolen\", addr: \"192.0.2.1:7000\", capacity: 1GB}]}\n", 1)
		}
		c.Must(applyToSimulated(t, c, add))
		time.Sleep(5 * time.Second)
		c.Must(applyToSimulated(t, c, func(text string) string { return withoutServer(text, "stolen") }))
		time.Sleep(5 * time.Second)
		m := c.Map()
		text := topology.Authored(m.Edition.Text)
		next, err := edition.Sign(c.PKI(), m.Edition.Version, []byte(text))
		c.Must(err)
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error { return clustermap.SetEdition(t.Context(), cluster.Map, m, next) }))
		time.Sleep(5 * time.Second)
		review, err := open().Review(t.Context(), admin.Change{File: "cluster.yaml", Text: []byte(add(text))})
		if c.Must(err); !strings.Contains(strings.Join(review.Refusals, " "), "in use before") {
			t.Errorf("the refusals are %q", review.Refusals)
		}
	})
}
