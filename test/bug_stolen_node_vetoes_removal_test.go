package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// `regrow apply FILE --abandon NODE` is how a stolen node's certificate is revoked, so nothing that the thief says may prevent it.
func TestAStolenNodeCannotPreventItsRemoval(t *testing.T) {
	bug.Known(t, "stolen_node_vetoes_removal")
	t.Parallel()
	const thief = "a-node001"
	for name, says := range map[string]report.Runs{
		"the truth":        {Version: release.Version},
		"an older release": {Version: "0.0.1"},
		"too much":         {Version: release.Version, Restart: strings.Repeat("x", 5<<20)},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, thiefsSites, func(t *testing.T, c *labtest.Cluster) {
				c.Stored = putEach(t, c, "kept/", 5)
				defer checkInAs(t, c, thief, says)()
				operator, err := c.Admin()
				c.Must(err)
				defer operator.Close()
				lines := strings.Split(operator.Cluster().Edition.Text, "\n")
				at := slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, thief) })
				lines = slices.Delete(lines, at-2, at+1) // with the rack, which has no other node
				review, err := operator.Review(t.Context(), admin.Change{
					File: "cluster.yaml", Text: []byte(strings.Join(lines, "\n")), Abandon: []string{thief},
				})
				c.Must(err)
				if _, err := operator.Apply(t.Context(), review); err != nil {
					t.Errorf("%v: %q", err, review.Refusals)
				}
			})
		})
	}
}
