package traffic_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestABillThatLacksAGatewaysCountsSaysSo(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --gateways-per-site 2", func(t *testing.T, c *labtest.Cluster) {
		wantBillToOutlast(t, c, func() {
			c.Lab("kill", "a-gateway2")
			c.Lab("destroy", "a-gateway1")
			c.Lab("start", "a-gateway1")
		})
	})
}

func TestABillFromAGatewayThatWasDownSaysWhatItLacks(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --gateways-per-site 2", func(t *testing.T, c *labtest.Cluster) {
		c.Lab("kill", "a-gateway2")
		wantBillToOutlast(t, c, func() {
			c.Lab("kill", "a-gateway1")
			c.Lab("start", "a-gateway2")
		})
	})
}

// wantBillToOutlast writes through site a's first gateway. After the fault the bill must still have that, or name the site.
func wantBillToOutlast(t *testing.T, c *labtest.Cluster, fault func()) {
	operator, err := c.Admin()
	c.Must(err)
	defer operator.Close()
	billed := func() (bytes int64, silent []string) {
		s, err := operator.Bill(t.Context(), 10)
		c.Must(err)
		for _, bucket := range s.Buckets {
			bytes += bucket.Bytes
		}
		return bytes, s.Silent
	}
	c.Must(c.At("a")[0].Put(t.Context(), load.Object{Key: "scene", Size: 5e6}))
	time.Sleep(5 * time.Second) // the gateways that run have saved that
	before, _ := billed()
	fault()
	time.Sleep(5 * time.Second)
	if after, silent := billed(); after < before && !slices.Contains(silent, "a") {
		t.Errorf("the bill has fallen from %d bytes to %d, and names no site as left out", before, after)
	}
	c.Lab("start", "a-gateway1", "a-gateway2")
	time.Sleep(5 * time.Second)
	c.Lab("kill", "a-gateway1")
	if after, silent := billed(); after < before || len(silent) > 0 {
		t.Errorf("once the gateways have met, one alone gives %d bytes of %d, and leaves out %v", after, before, silent)
	}
}
