package topology_test

import (
	"slices"
	"testing"
	"time"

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

func TestASearchShowsAGapForAGatewayOnAnErasedDisk(t *testing.T) {
	labtest.Simulate(t, twoServersEach, func(t *testing.T, c *labtest.Cluster) {
		time.Sleep(10 * time.Second)
		c.Lab("destroy", "a-gateway1")
		c.Lab("start", "a-gateway1")
		c.Lab("restart", "b-gateway1")
		time.Sleep(10 * time.Second)
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		found, err := operator.SearchLogs(t.Context(), logbook.Query{Kinds: []logbook.Kind{logbook.Changes}, Limit: 10})
		if c.Must(err); len(found.Gaps) != 1 || found.Gaps[0].Gateway != "a-gateway1" {
			t.Errorf("the gaps are %+v", found.Gaps)
		}
	})
}
