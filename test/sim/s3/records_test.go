package s3_test

import (
	"fmt"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const quickToFree = "--link 0 --audit-every 1s --abandon-after 4s --grace-period 1s"

func uploadScene(t *testing.T, c *labtest.Cluster, i int) {
	image := fixture.InParts([]load.Object{{Key: fmt.Sprintf(fixture.SceneKey, i), Size: 60e6}})
	c.Must(c.Clients[:1].PutAll(t.Context(), image, load.Batch{Workers: 1}).Err())
}

func TestAnImageWhosePartsComeTogetherKeeps550Bytes(t *testing.T) {
	labtest.Simulate(t, quickToFree, func(t *testing.T, c *labtest.Cluster) {
		fixture.KeepsLittle(t, c, 550, fixture.PastReceipts, func(i int) { uploadScene(t, c, i) })
	})
}

func TestAnImageWhoseStripeWasWrittenAgainKeepsNoMoreAfterADay(t *testing.T) {
	labtest.Simulate(t, quickToFree, func(t *testing.T, c *labtest.Cluster) {
		fixture.KeepsLittle(t, c, 550, fixture.PastTheLog, func(i int) {
			if i == 1 {
				c.Lab("pause", c.Rack("b", 0)...)
				defer c.Lab("resume", c.Rack("b", 0)...)
			}
			uploadScene(t, c, i)
		})
		if c.Logged("a stripe is written again") == 0 {
			t.Error("no stripe met the paused nodes")
		}
	})
}
