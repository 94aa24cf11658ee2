package placement

import (
	"math"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestNewVolumesChooseSitesByTheirSizes(t *testing.T) {
	w := weights{map[topology.SiteID]float64{}, map[topology.SiteID]float64{0: 2, 1: 2, 2: 2, 3: 2, 4: 1, 5: 1}}
	for range 100 {
		w.choose([]topology.SiteID{0, 1, 2, 3, 4, 5}, 4)
	}
	for site, limit := range w.limits {
		if math.Abs(w.shares[site]-40*limit) > 1 {
			t.Errorf("site %d, of size %v, is in %v of 100 volumes", site, limit, w.shares[site])
		}
	}
}
