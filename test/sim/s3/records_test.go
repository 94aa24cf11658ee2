package s3_test

import (
	"fmt"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAnImageWhosePartsComeTogetherKeeps550Bytes(t *testing.T) {
	labtest.Simulate(t, "--link 0 --audit-every 1s --abandon-after 4s --grace-period 1s", func(t *testing.T, c *labtest.Cluster) {
		fixture.KeepsLittle(t, c, 550, func(i int) {
			image := fixture.InParts([]load.Object{{Key: fmt.Sprintf(fixture.SceneKey, i), Size: 60e6}})
			c.Must(c.Clients[:1].PutAll(t.Context(), image, load.Batch{Workers: 1}).Err())
		})
	})
}
