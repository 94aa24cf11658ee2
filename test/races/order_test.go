package races

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// drainTwo starts a batch with two targets, so that one of them installs on the other.
func (c *cluster) drainTwo() (finish func()) {
	c.stop("a-healer0")
	first, second := c.drain(0), c.drain(1)
	c.startHealer("a-healer0")
	return func() { first(); second() }
}

// junk is a fragment with a manifest that it matches anywhere.
func (c *cluster) junk(id stripe.ID, partSize uint32) (data, manifest []byte) {
	v := c.volume()
	data = content(int(partSize) * v.Code().Parts())
	m := stripe.Manifest{ID: id, PartSize: int(partSize), Shape: v.Shape, Digests: slices.Repeat([]stripe.Digest{stripe.DigestOf(data)}, len(v.Nodes))}
	return data, m.Marshal()
}

func TestATicketIsGoodForItsOrderAlone(t *testing.T) {
	simulate(t, options{spares: 1}, func(t *testing.T, c *cluster) {
		e := c.put("key").extents[0]
		var capability protocol.Capability
		var to string
		var at code.Position
		g := hold(c, protocol.Install, func(p *topology.Process, q *protocol.InstallRequest) bool {
			capability, to, at = q.Capability, p.Name, code.Position(q.Slot.Position)
			return true
		})
		finish := c.drainTwo()
		g.await().shut()

		try := func(name string, p code.Position, id stripe.ID, partSize uint32) error {
			data, manifest := c.junk(id, partSize)
			return c.installBy(capability, name, p, data, manifest)
		}
		for what, err := range map[string]error{
			"node":   try(c.holder(2), at, e.Stripe, e.PartSize),
			"slot":   try(to, 2, e.Stripe, e.PartSize),
			"stripe": try(to, at, stripe.ID{1}, e.PartSize),
			"length": try(to, at, e.Stripe, e.PartSize+1),
		} {
			if err == nil {
				t.Errorf("the ticket is good for another %s", what)
			}
		}
		data, manifest := c.fragment(c.full.Process(c.holder(at)), c.volume(), at, e)
		c.must(c.installBy(capability, to, at, data, manifest))
		c.must(try(to, at, e.Stripe, e.PartSize)) // which changes nothing
		g.open()
		finish()
		if try(to, at, e.Stripe, e.PartSize) == nil {
			t.Error("the ticket outlasts its batch")
		}
		if now, _ := c.fragment(c.full.Process(to), c.volume(), at, e); !slices.Equal(now, data) {
			t.Error("a sound fragment was replaced")
		}
		c.verify()
	})
}

func TestANodePassesForNoHealerAndNoClient(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		thief, to := c.full.Sites[siteA].Nodes[3], c.full.Process(c.holder(0))
		data, manifest := c.junk(stripe.ID{1}, 1)
		defer intercept(c, protocol.Redeem, at[protocol.Capability](thief.Name), func(*protocol.Capability, func() (*protocol.Order, error)) (*protocol.Order, error) {
			return &protocol.Order{Node: to.ID, Slot: c.volume().Slot(0), Stripes: []stripe.Entry{{ID: stripe.ID{1}, Length: uint32(len(data))}}}, nil
		})()
		if c.installBy(protocol.Capability{Healer: thief.Name}, to.Name, 0, data, manifest) == nil {
			t.Error("a node passed for a healer")
		}

		// Nor can it pass for a client, whose reads do not wait for the links' budget.
		v := c.volume()
		plan, err := v.Code().PlanRepair(code.SetOf(3), code.Situation{Site: 1})
		c.must(err)
		q := &protocol.SumRequest{Batch: protocol.Batch{Volume: v.ID, Parts: v.Code().Parts()}, Nodes: v.Nodes[3:4], From: siteB, To: siteA}
		q.Source, err = plan.Sources[0].MarshalBinary()
		c.must(err)
		client := wire.NewClient(c.direct.Load, siteA, c.identity(thief.Name))
		defer client.Close()
		for _, q.Batch.Class = range []pace.Class{pace.Foreground, pace.Repair} {
			if _, err := protocol.Sum.Call(c.ctx, client, wire.Bulk, c.full.Sites[siteA].Gateways[0], q); (err == nil) != (q.Batch.Class == pace.Repair) {
				t.Errorf("asking for pieces of class %d: %v", q.Batch.Class, err)
			}
		}
	})
}

func TestTheHealerIsReplacedWhileATicketIsOnItsWay(t *testing.T) {
	simulate(t, options{spares: 1}, func(t *testing.T, c *cluster) {
		c.put("key")
		g := hold(c, protocol.Redeem, every)
		finish := c.drainTwo()
		g.await().shut()
		c.replaceHealer()
		finish()
		g.open()
		c.verify()
	})
}

func TestAHealerThatDoesNotConfirmCostsOnlyTime(t *testing.T) {
	simulate(t, options{spares: 1}, func(t *testing.T, c *cluster) {
		c.put("key")
		var refused atomic.Int32
		refuse(c, protocol.Redeem, func(*topology.Process, *protocol.Capability) bool { return refused.Add(1) == 1 })
		c.drainTwo()()
		if c.verify(); refused.Load() == 0 {
			t.Error("no ticket was shown")
		}
	})
}

func TestAWorkerPutsNoJunkOnItsNeighbour(t *testing.T) {
	simulate(t, options{spares: 1}, func(t *testing.T, c *cluster) {
		e := c.put("key").extents[0]
		var capability protocol.Capability
		var to string
		var at code.Position
		g := hold(c, protocol.Install, func(p *topology.Process, q *protocol.InstallRequest) bool {
			capability, to, at = q.Capability, p.Name, code.Position(q.Slot.Position)
			return true
		})
		finish := c.drainTwo()
		g.await().shut()

		truth, _ := c.fragment(c.full.Process(c.holder(at)), c.volume(), at, e)
		junk, manifest := c.junk(e.Stripe, e.PartSize)
		if c.installBy(capability, to, at, junk, manifest) == nil {
			t.Error("the junk was taken")
		}
		g.open()
		finish()
		if now, _ := c.fragment(c.full.Process(to), c.volume(), at, e); !slices.Equal(now, truth) {
			t.Error("the drain has kept the junk")
		}
		c.verify()
	})
}
