package restore_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func wantNothingFound(t *testing.T, c *labtest.Cluster) (readBytes int64) {
	t.Helper()
	r := fixture.RestoreMetadata(c, "--lost-objects")
	if r.FromFragments+r.SetAside+r.Mended > 0 {
		t.Errorf("nothing was lost, and the search gives %+v", r)
	}
	return r.ReadBytes
}

func TestASearchLeavesThePackedCopiesOfWriteOnceObjectsAlone(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --pack-after 3s --reclaim-after 2s --grace-period 1h --abandon-after 15s", func(t *testing.T, c *labtest.Cluster) {
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		fixture.PutEach(t, c, "tile", 80)
		c.Await("they are packed", func(s *report.Status) bool { return len(s.Check.WriteOnce) > 0 })
		for range 2 {
			if wantNothingFound(t, c) == 0 {
				t.Error("the search has read no former copy")
			}
			time.Sleep(30 * time.Second)
		}
		c.Verify(c.Clients)
	})
}

func TestSearchesBesideClientsFindNothing(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --pack-after 2s --reclaim-after 2s --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		ctx, stop := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer stop()
		for i := range 12 {
			clients.Go(func() {
				client := c.Clients[i%len(c.Clients)]
				for n := 0; ctx.Err() == nil; n++ { // a failed request leaves nothing that is old enough to be taken
					o := load.Object{Key: fmt.Sprint(i, "-", n%7), Seed: uint64(n), Size: 3000}
					if _ = client.Put(t.Context(), o); n%3 == 0 {
						_ = client.Delete(t.Context(), o.Key)
					}
				}
			})
		}
		for range 6 {
			time.Sleep(time.Second)
			wantNothingFound(t, c)
		}
	})
}

// Neither write's release is on record, both records are lost, and the nodes of the later one do not answer.
func TestAReplacedObjectDoesNotGetItsKeyWhileTheLaterOneIsOutOfReach(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 24 --racks-per-site 8 --gateways-per-site 1 --dead-after 1h --reclaim-after 1h --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		first, second := load.Object{Key: "scene", Seed: 1, Size: 3000}, load.Object{Key: "scene", Seed: 2, Size: 3e6}
		c.Must(client.Put(ctx, first))
		kept := holdersOfCopies(t, c, first.Key)
		fixture.LoseRecords(t, c, first.Key, false)
		c.Must(client.Put(ctx, second))
		away := slices.DeleteFunc(holdersOfCopies(t, c, second.Key), func(n string) bool { return slices.Contains(kept, n) || n[0] > 'b' })
		fixture.LoseRecords(t, c, second.Key, false)
		c.Lab("kill", away...)
		time.Sleep(10 * time.Second)
		fixture.AwaitWrites(t, c)
		if out, err := c.Try("restore", "--lost-objects"); err == nil {
			t.Fatalf("without %v, the search has no doubt: %s", away, out)
		}
		if err := client.Get(ctx, second); load.StatusOf(err) != http.StatusNotFound {
			t.Fatalf("while the later write is out of reach, the key gives %v", err)
		}
		c.Lab("start", away...)
		time.Sleep(10 * time.Second)
		fixture.RestoreMetadata(c, "--lost-objects")
		c.Must(fixture.SettledRead(t, c, client, second))
	})
}
