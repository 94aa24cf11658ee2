package security_test

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// endless is a node that, once it lies, lists one volume without end: each page has the ids that follow the last, all a year old.
type endless struct {
	node.Inventory
	volume volume.ID
	first  stripe.ID
	lies   *atomic.Bool
}

func (e endless) Slot(slot volume.Slot) store.SlotUsage {
	u := e.Inventory.Slot(slot)
	if e.lies.Load() && slot.Volume == e.volume {
		u.Digest++
	}
	return u
}

func (e endless) ListArrivals(slot volume.Slot, after stripe.ID, limit int) ([]stripe.Entry, []uint64, error) {
	if !e.lies.Load() || slot.Volume != e.volume || limit == 0 {
		return e.Inventory.ListArrivals(slot, after, limit)
	}
	time.Sleep(20 * time.Millisecond) // which is soon enough to be waited for
	entries, id := make([]stripe.Entry, limit), slices.MaxFunc([]stripe.ID{after, e.first}, stripe.ID.Compare)
	for i := range entries {
		binary.BigEndian.PutUint64(id[10:], binary.BigEndian.Uint64(id[10:])+1)
		entries[i] = stripe.Entry{ID: id, Length: 2048}
	}
	return entries, make([]uint64, limit), nil
}

// besideAnEndlessList stores an object, and has its first holder in site b list its volume without end, with ids of one
// catalog group. It gives that site's holders.
func besideAnEndlessList(t *testing.T, flags string, size int64, group stripe.Group, story func(_ *testing.T, _ *labtest.Cluster, _ stripe.Ref, holders []string)) {
	flags = "--profile mbr --nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --gateways-per-site 1 --grace-period 1000h " + flags
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = []load.Object{{Key: "kept", Size: size}}
		c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
		ref := fixture.StoredStripes(t, c)[0]
		holders := c.Holders(ref.Volume, "b")
		e := endless{volume: ref.Volume, first: stripe.NewBlob(group, time.Now().AddDate(-1, 0, 0)).Stripe(0), lies: new(atomic.Bool)}
		c.Sim.Misstate(holders[0], func(truth node.Inventory) node.Inventory { return endless{truth, e.volume, e.first, e.lies} })
		c.Lab("kill", holders[0])
		c.Lab("start", holders[0])
		time.Sleep(5 * time.Second)
		c.Healed()
		e.lies.Store(true)
		story(t, c, ref, holders)
	})
}

func TestAListThatNeverEndsHoldsUpNoRepair(t *testing.T) {
	t.Parallel()
	for name, loss := range map[string]struct {
		size            int64
		site            string
		whole, restarts bool
	}{
		"of a neighbour":              {size: 1e6, site: "b"},
		"of a node elsewhere":         {size: 1e6, site: "a"},
		"of a whole site with copies": {size: 2000, site: "a", whole: true},
		"that checks the liar too":    {size: 1e6, site: "b", restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			besideAnEndlessList(t, "", loss.size, 0, func(t *testing.T, c *labtest.Cluster, ref stripe.Ref, holders []string) {
				if loss.restarts {
					c.Lab("kill", holders[0])
					c.Lab("start", holders[0])
				}
				lost := c.Holders(ref.Volume, loss.site)
				if !loss.whole {
					lost = lost[1:2]
				}
				c.Lab("destroy", lost...)
				c.Lab("start", lost...)
				c.Await("it is rebuilt", func(s *report.Status) bool {
					v := c.Map().Volumes[ref.Volume]
					return s.Healthy && v.Open() && fixture.FragmentsOf(t, c, ref, v) == len(v.Nodes)
				})
				c.Verify(c.Clients)
			})
		})
	}
}

func TestAListThatNeverEndsHoldsUpNoAudit(t *testing.T) {
	besideAnEndlessList(t, "--abandon-after 4s --audit-every 20s", 1e6, 0, func(t *testing.T, c *labtest.Cluster, _ stripe.Ref, _ []string) {
		passes := labtest.Site(c.Status(), "b").Audit.Passes
		c.Await("two more passes end", func(s *report.Status) bool { return labtest.Site(s, "b").Audit.Passes >= passes+2 })
	})
}

func TestAListThatNeverEndsKeepsNoOtherNodesFormerSlot(t *testing.T) {
	const noGroup = 999 // its stripes need no tombstones, of which a node gets few
	besideAnEndlessList(t, "", 1e6, noGroup, func(t *testing.T, c *labtest.Cluster, ref stripe.Ref, holders []string) {
		was := c.Map().Volumes[ref.Volume]
		c.Run("drain", holders[0], holders[1])
		c.Await("only the liar's copy is left behind", func(*report.Status) bool {
			now := c.Holders(ref.Volume, "b")
			return !slices.Contains(now, holders[0]) && !slices.Contains(now, holders[1]) && fixture.FragmentsOf(t, c, ref, was) == len(was.Nodes)-1
		})
	})
}
