package races

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/test/labtest"
)

// erase takes a live stripe's fragments off some holders, and tells nobody.
func (c *cluster) erase(id stripe.ID, positions code.Set) {
	v := c.volume()
	for p := range positions.All() {
		n := c.full.Node(v.Nodes[p])
		client := wire.NewClient(c.direct.Load, n.Site, c.identity(c.full.Sites[n.Site].Healers[0].Name))
		err := labtest.Free(c.ctx, client, n.ID, v.Slot(p), id)
		client.Close()
		c.must(err)
	}
}

// retrySoon shortens the pause between attempts at the recorded stripes.
func (c *cluster) retrySoon() {
	c.edit(&c.file, func(f *topology.Cluster) { f.Timing.DeadAfter = 2 * time.Second })
}

// lostStripes is what a site's healer tells `status`.
func (c *cluster) lostStripes(site topology.SiteID) (n int64) {
	s := c.full.Sites[site]
	client := wire.NewClient(c.direct.Load, site, c.identity(s.Gateways[0].Name))
	defer client.Close()
	r, err := protocol.SiteStatus.Call(c.ctx, client, wire.Bulk, s.Healers[0], new(protocol.StatusRequest))
	c.must(err)
	for _, v := range r.Volumes {
		n += v.Lost
	}
	return n
}

func TestOneBadStripeDoesNotTakeItsVolumeWithIt(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		for i := range 25 {
			c.put(fmt.Sprint("sound", i))
		}
		const last = 11
		bad := c.put("bad")
		c.erase(bad.stripe(), c.everywhere().Without(last))
		for i := range code.Position(8) {
			first, second := c.lose(i%6), c.lose(6+i%5)
			first()
			second()
		}
		if n := c.lostStripes(siteA); n != 1 {
			t.Errorf("the healer reports %d stripes that it cannot rebuild", n)
		}
		if !c.lists(c.holder(last), last, bad.stripe()) {
			t.Error("the bad stripe's last fragment is gone")
		}

		c.delete("bad")
		c.retrySoon()
		c.eventually("the deleted stripe is forgotten", func() bool { return len(c.volume().Gaps) == 0 })
		c.verify()
	})
}

func TestABadStripeIsMendedWhenAFormerHolderReturns(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		bad := c.put("bad")
		var erased code.Set // so many that position 0 is needed
		for p := range c.everywhere().Without(0).All() {
			if c.volume().Code().Decodable(erased.With(p)) {
				erased = erased.With(p)
			}
		}
		c.erase(bad.stripe(), erased)
		former := c.full.Process(c.holder(0))
		c.stop(former.Name)
		c.edit(&c.file, func(f *topology.Cluster) { f.Sites[siteA].Nodes = f.Sites[siteA].Nodes[1:] })
		c.moved(former.Name)
		if named := c.volume().Named(); len(named) != 1 || named[0].ID != bad.stripe() {
			t.Fatalf("the volume records %v", named)
		}

		c.startNode(former.Name)
		c.edit(&c.file, func(f *topology.Cluster) { f.Sites[siteA].Nodes = append(f.Sites[siteA].Nodes, former) })
		c.settle()
		c.retrySoon()
		c.eventually("the stripe is mended", func() bool { return len(c.volume().Gaps) == 0 && c.lacking(bad.extents[0]).Empty() })
		c.eventually("the former holder drops its slot", func() bool { return !c.lists(former.Name, 0, bad.stripe()) })
		c.verify()
	})
}

// They answer polls and lists, so only the failed batches say that they are away.
func TestAStripeIsNotGivenUpWhileItsHelpersAreAway(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("key")
		back := refuse(c, protocol.Help, every)
		var attempts atomic.Int32
		intercept(c, protocol.Rebuild, every, func(_ *protocol.RebuildRequest, deliver func() (*protocol.Rebuilt, error)) (*protocol.Rebuilt, error) {
			defer attempts.Add(1)
			return deliver()
		})
		lost := topology.NodeIDOf(c.holder(0))
		finish := c.lose(0)
		c.eventually("the repair has failed three times", func() bool { return attempts.Load() >= 3 })
		if v := c.volume(); len(v.Gaps) > 0 || !slices.Contains(v.Nodes, lost) {
			t.Fatalf("the stripe was given up: %+v", v)
		}
		back()
		finish()
		c.verify()
	})
}
