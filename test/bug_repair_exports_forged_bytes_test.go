package test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A hostile node can put junk where a fragment was missing only "in its own site". Here the other sites are rebuilt, one
// at a time, and take each manifest from the same node as the bytes.
func TestAHostileNodePutsNoJunkInAnotherSite(t *testing.T) {
	bug.Known(t, "repair_exports_forged_bytes")
	labtest.Simulate(t, tinySites, func(t *testing.T, c *labtest.Cluster) {
		for i := range 60 {
			c.Stored = append(c.Stored, load.Object{Key: fmt.Sprint("kept/", i), Seed: uint64(i), Size: 2000})
			c.Must(c.Clients[i%len(c.Clients)].Put(t.Context(), c.Stored[i]))
		}
		_, file := stolen(c, "admin")
		v := c.Map().Volumes[storedStripes(t, c)[0].Volume]
		hostile := file.Node(v.Nodes[0])
		others := slices.Delete(slices.Clone(c.Sites), int(hostile.Site), int(hostile.Site)+1)
		c.Note("%s has spoilt its copies of %d objects", hostile.Name, spoilOwnCopies(t, c, hostile))

		for _, site := range others {
			c.Lab("destroy", c.Nodes(site)...)
			c.Lab("start", c.Nodes(site)...)
			c.Healed()
		}
		c.Lab("destroy", hostile.Name)
		c.AwaitState("dead", hostile.Name)
		c.Healed()
		for _, site := range others {
			if wrong := wrongAtAll(t, c, c.At(site)); wrong > 0 {
				t.Errorf("%s is gone, and site %s gives other bytes for %d of %d objects", hostile.Name, site, wrong, len(c.Stored))
			}
		}
	})
}
