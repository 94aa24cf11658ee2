package topology_test

import (
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A restored map has no topology until a healer puts it back, and none runs. So only the other processes know the latest.
func TestAnOlderFolderSignsNoTopologyBehindTheHealersBacks(t *testing.T) {
	labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
		open := fixture.CopyOperatorsFolder(t, c)
		add := func(text string) string {
			return strings.Replace(text, "    racks:\n", "    racks:\n      - {name: new, nodes: [{name: \"stolen\", addr: \"192.0.2.1:7000\", capacity: 1GB}]}\n", 1)
		}
		c.Must(applyToSimulated(t, c, add))
		time.Sleep(5 * time.Second)
		c.Must(applyToSimulated(t, c, func(text string) string { return withoutServer(text, "stolen") }))
		time.Sleep(5 * time.Second)
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
		fixture.EraseMembers(c, "map")
		fixture.RestoreMetadata(c, "--no-backup")
		other := open()
		review, err := other.Review(t.Context(), admin.Change{File: "cluster.yaml", Text: []byte(add(other.Cluster().Edition.Text))})
		if c.Must(err); review.From != 3 || !strings.Contains(strings.Join(review.Refusals, " "), "in use before") {
			t.Errorf("it goes on from version %d, and the refusals are %q", review.From, review.Refusals)
		}
	})
}
