package security_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The log names a stripe that may not be buried, and after it a deleted object.
func TestAStripeThatMayNotBeBuriedHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	for name, spared := range map[string]func(*testing.T, *labtest.Cluster) (_ stripe.Ref, finish func() error){
		"a write needs it": func(t *testing.T, c *labtest.Cluster) (stripe.Ref, func() error) {
			nodes := nodesAsHealer(t, c)
			before := listIn(t.Context(), nodes, c.Map().Volumes)
			finish := fixture.PutHeldAtItsEnd(t, c.At("b")[0], load.Object{Key: "slow", Size: 80e6}, nil)
			time.Sleep(5 * time.Second)
			all := listIn(t.Context(), nodes, c.Map().Volumes)
			return slices.DeleteFunc(all, func(r stripe.Ref) bool { return slices.Contains(before, r) })[0], finish
		},
		"it costs more than is left of the ration": func(*testing.T, *labtest.Cluster) (stripe.Ref, func() error) {
			return stripe.Ref{ID: stripe.NewBlob(0, time.Now().AddDate(1, 0, 0)).Stripe(0), Volume: 1}, func() error { return nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.TinySites+" --reclaim-after 1s --ledger-capacity 16MiB", func(t *testing.T, c *labtest.Cluster) {
				c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: "deleted", Size: 2e6}))
				deleted := listIn(t.Context(), nodesAsHealer(t, c), c.Map().Volumes)[0]
				ref, finish := spared(t, c)
				released := []stripe.Ref{ref}
				for range 3 { // the ration has room for one
					released = append(released, stripe.Ref{ID: stripe.NewBlob(0, ref.ID.Blob().Time()).Stripe(0), Volume: 1})
				}
				fixture.EditCatalog(c, func(records *catalog.Catalog) error { return records.Release(t.Context(), released) })
				c.Must(c.Clients[0].Delete(t.Context(), "deleted"))
				time.Sleep(10 * time.Second)
				if n := fixture.FragmentsOf(t, c, deleted, c.Map().Volumes[deleted.Volume]); n > 0 {
					t.Errorf("the deleted object still has %d fragments", n)
				}
				c.Must(finish())
			})
		})
	}
}
