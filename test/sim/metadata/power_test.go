package metadata_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Every site loses its power in the instant of the last acknowledgement, and the catalog does not come back. Nothing is
// freed, so only verdicts that were synced can tell the restore what was deleted.
func TestWhatClientsWereToldOutlastsAPowerCutThatTakesTheCatalog(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --in-memory", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		var objects []load.Object
		for i, o := range []load.Object{{}, {Size: 3000}, {Size: 200e3}, {Size: 200e3, Parts: load.Serial}} {
			for _, fate := range []string{"deleted", "replaced"} {
				o.Key = fmt.Sprint(fate, i)
				c.Must(client.Put(ctx, o))
				objects = append(objects, o)
			}
		}
		aborted, err := client.StartUpload(ctx, load.Object{Key: "aborted", Size: 3000})
		c.Must(err)
		c.Must(aborted.SendParts(ctx, 3000))
		for i := 1; i < len(objects); i += 2 {
			objects[i].Seed++
			c.Must(client.Put(ctx, objects[i]))
		}
		var last errgroup.Group
		last.Go(func() error { return aborted.Abort(ctx) })
		for i := 0; i < len(objects); i += 2 {
			last.Go(func() error { return client.Delete(ctx, objects[i].Key) })
		}
		c.Must(last.Wait())
		c.Must(c.Sim.PowerCut(rand.New(rand.NewPCG(1, 1)), c.Sites...))

		fixture.EraseMembers(c, "catalog")
		c.Lab("start", c.Sites...)
		fixture.RestoreMetadata(c, "--no-backup")
		for i, o := range objects {
			if err := fixture.SettledRead(t, c, client, o); i%2 == 0 && load.StatusOf(err) != http.StatusNotFound || i%2 == 1 && err != nil {
				t.Errorf("%s gives %v", o.Key, err)
			}
		}
		if n := fixture.CountOpenUploads(t, client); n > 0 {
			t.Errorf("%d aborted uploads are open again", n)
		}
	})
}
