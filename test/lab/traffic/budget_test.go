package traffic_test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestRepairKeepsToABudgetThatChangesLive(t *testing.T) {
	labtest.Both(t, "--profile mbr --metrics", func(t *testing.T, c *labtest.Cluster) { fixture.ChangeBudget(t, c, labtest.Images) })
}
