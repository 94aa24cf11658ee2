package replay_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func gateways(c *labtest.Cluster) []string { return labtest.Names(c.Processes("gateway", "")) }

// A delete that is applied but never stored is undone by a restore. So its object's stripes must be there still.
func TestNothingIsErasedForADeleteThatIsNotInTheArchive(t *testing.T) {
	labtest.Simulate(t, onLedgers+" --reclaim-after 1s --abandon-after 5s --audit-every 2s --grace-period 1s", func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "kept", Seed: 1, Size: 300e3}
		c.Must(c.Clients[0].Put(t.Context(), o))
		time.Sleep(10 * time.Second)
		c.Must(c.Sim.Bar(ledgers(c), gateways(c), true))
		if c.Clients[0].Delete(t.Context(), o.Key) == nil {
			t.Fatal("a delete was acknowledged, and no segment can be stored")
		}
		time.Sleep(time.Minute)
		c.Lab("destroy", ledgers(c)...)
		c.Lab("start", ledgers(c)...)
		c.Must(c.Sim.Bar(ledgers(c), nil, true))
		fixture.RestoreMetadata(c)
		time.Sleep(5 * time.Second)
		keys, err := c.Clients[0].List(t.Context(), "")
		c.Must(err)
		if err := c.Clients[0].Get(t.Context(), o); err != nil && load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the bucket lists %v, and a GET gives %v", keys, err)
		}
	})
}
