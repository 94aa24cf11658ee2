package topology_test

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/logbook"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestASearchShowsAGapForARemovedGateway(t *testing.T) {
	labtest.Simulate(t, twoServersEach, func(t *testing.T, c *labtest.Cluster) {
		c.Must(applyToSimulated(t, c, func(text string) string { return withoutServer(withoutServer(text, "a-gateway2"), "b-healer2") }))
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		found, err := operator.SearchLogs(t.Context(), logbook.Query{Kinds: []logbook.Kind{logbook.Changes}, Limit: 10})
		c.Must(err)
		var gaps []string
		for _, gap := range found.Gaps {
			gaps = append(gaps, gap.Gateway)
		}
		if !slices.Equal(gaps, []string{"a-gateway2"}) {
			t.Errorf("the gaps are %+v", found.Gaps)
		}
	})
}
