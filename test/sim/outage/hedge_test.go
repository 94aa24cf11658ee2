package outage_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A delete stores nothing but its segment. Without hedges, those that come before the healers notice would wait for the slow nodes.
func TestDeletesDoNotWaitForASlowPart(t *testing.T) {
	const slowBy = 600 * time.Millisecond
	for name, k := range map[string]struct {
		flags string
		slow  func(*labtest.Cluster) []string
	}{
		"a node in each of two sites": {"", func(c *labtest.Cluster) []string { return []string{c.Nodes("b")[0], c.Nodes("c")[0]} }},
		"a node of three sites":       {" --sites 3", func(c *labtest.Cluster) []string { return c.Nodes("b")[:1] }},
		"the nodes of a site":         {"", func(c *labtest.Cluster) []string { return c.Nodes("b") }},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallSites+" --in-memory"+k.flags, func(t *testing.T, c *labtest.Cluster) {
				client, objects := c.At("a")[0], make([]load.Object, 100)
				for i := range objects {
					objects[i].Key = strconv.Itoa(i)
					c.Must(client.Put(t.Context(), objects[i]))
				}
				c.Must(c.Sim.Slow(slowBy, k.slow(c)...))
				var took []time.Duration
				for _, o := range objects {
					began := time.Now()
					c.Must(client.Delete(t.Context(), o.Key))
					took = append(took, time.Since(began))
				}
				slices.Sort(took)
				c.Note("of %d deletes the median takes %v, the 90th %v and the slowest %v", len(took), took[50], took[89], took[99])
				fixture.AtMost(t, "seconds for the slowest delete", took[99].Seconds(), slowBy.Seconds())

				c.Must(c.Sim.Slow(0, k.slow(c)...))
				ledgers := labtest.Names(c.Processes("ledger", ""))
				time.Sleep(5 * time.Second) // the attempts that have lost are freed
				c.Lab("destroy", ledgers...)
				c.Lab("start", ledgers...)
				fixture.AtMost(t, "bytes of repair between sites", float64(c.Healed().Repair.CrossSiteBytes), 0)
				if keys, err := client.List(t.Context(), ""); err != nil || len(keys) > 0 {
					t.Errorf("new ledgers have the keys %q (%v)", keys, err)
				}
			})
		})
	}
}
