package gather_test

import (
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// The first data part lies in site 0, which is late. So much of site 1 is busy that only site 0 could stand in for it.
func TestAReadWaitsForBusyHelpersRatherThanForALateSite(t *testing.T) {
	v := defaultVolume()
	var asked code.Set
	err := readParts(t, v, 2, code.Set{}, 1, func(_ *gather.Gatherer, task *gather.Task) {
		task.Slow, task.Late = v.Positions(0), v.Positions(1)
		task.Asking = func(helpers code.Set) func() { return func() { asked = asked.Union(helpers) } }
	})
	if err != nil || !asked.Intersect(v.Positions(0)).Empty() {
		t.Errorf("the read asked %v, and gave %v", asked, err)
	}
}
