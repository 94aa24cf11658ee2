package traffic_test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// TestSeveralLossesCostWhatWasPlanned loses a rack, or nodes at random, of a site with 24 nodes in 8 racks.
func TestSeveralLossesCostWhatWasPlanned(t *testing.T) {
	t.Parallel()
	for _, profile := range []string{"mbr", "local"} {
		for _, scenario := range []string{"rack", "random"} {
			t.Run(profile+"/"+scenario, func(t *testing.T) {
				labtest.Both(t, "--profile "+profile+" --nodes-per-site 24", func(t *testing.T, c *labtest.Cluster) {
					fixture.LoseSeveral(t, c, profile, scenario, labtest.Images)
				})
			})
		}
	}
}
