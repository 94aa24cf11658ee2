package races

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// replaceHealer leaves whatever site a's healer has sent on its way, as a long pause does.
func (c *cluster) replaceHealer() {
	c.stop("a-healer0")
	c.startHealer("a-healer1")
}

// Its repair was called off, and the volume has taken writes since that its target never saw.
func TestAPausedHealerWakesAtEachStageOfItsRepair(t *testing.T) {
	for _, s := range stages[:len(stages)-1] {
		t.Run(s.name, func(t *testing.T) {
			simulate(t, options{}, func(t *testing.T, c *cluster) {
				c.put("old")
				first, g := c.holder(0), s.hold(c)
				c.setDraining(first, true)
				g.await()
				c.stop("a-healer0")
				g.shut()
				c.setDraining(first, false)
				c.startHealer("a-healer1")
				c.settle()
				c.put("new")

				g.open()
				if c.holder(0) != first {
					t.Fatal("a healer that no longer leads moved a slot")
				}
				c.put("newer")
				c.verify()
			})
		})
	}
}

// The volume's record is just as the healer read it, so only its term can stop it.
func TestAPausedHealerWakesBeforeItsSeal(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		g := hold(c, txn, func(p *topology.Process, q *etcdserverpb.TxnRequest) bool {
			return p.Name == "a-healer0" && proposed(q) != nil
		})
		before := c.volume()
		c.setDraining(c.holder(0), true)
		g.await()
		c.setDraining(c.holder(0), false)
		c.replaceHealer()
		g.open()
		if after := c.volume(); after.Epoch != before.Epoch {
			t.Fatalf("a healer that no longer leads sealed the volume: %+v", after)
		}
	})
}

func TestAPausedHealersRebuildArrivesAfterItsStripesAreDeleted(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("deleted")
		c.put("overwritten")
		g := hold(c, protocol.Rebuild, every)
		finish := c.lose(0)
		g.await().shut()
		c.replaceHealer()
		finish()
		c.settle()
		c.delete("deleted")
		c.put("overwritten")
		c.sweep()
		g.open()
		c.verify()
	})
}

func TestAnOrderToDropAStrayArrivesAfterTheSlotHasMovedBack(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		kept, first := c.put("kept"), c.holder(0)
		g := hold(c, protocol.PollNode, func(_ *topology.Process, q *protocol.NodePoll) bool { return len(q.Strays) > 0 })
		c.drain(0)()
		g.await().shut()
		c.eventually("the stray is dropped", func() bool { return !c.lists(first, 0, kept.stripe()) })
		second := c.holder(0)
		c.drain(0)()
		g.open()

		// A node drops strays in order, so once it has dropped a later one, it has dealt with that one.
		c.strayAndDrop(first, kept)
		if c.verify(); c.holder(0) != first {
			t.Fatalf("the slot went from %s to %s, and not back", second, c.holder(0))
		}
	})
}

// strayAndDrop gives a node of site a a fragment that is not its own, and waits until it is gone.
func (c *cluster) strayAndDrop(name string, v *version) {
	vol := c.volume()
	data, manifest := c.fragment(c.full.Node(vol.Nodes[1]), vol, 1, v.extents[0])
	c.must(c.install(name, 1, data, manifest))
	c.eventually("the later stray is dropped", func() bool { return !c.lists(name, 1, v.stripe()) })
}

// The nodes that the slowest site asks are sealed, and answer, but have dropped their slots by then.
func TestEverySiteMovesAllItsSlotsWhileOneIsListing(t *testing.T) {
	simulate(t, options{spares: 2}, func(t *testing.T, c *cluster) {
		kept, before := c.put("kept"), c.volume()
		name := func(p code.Position) string { return c.full.Node(before.Nodes[p]).Name }
		slow := hold(c, protocol.List, func(p *topology.Process, _ *protocol.ListRequest) bool {
			return p.Site == siteA && !slices.Contains(before.Nodes, p.ID)
		})
		c.stop("a-healer0")
		for p := range before.Positions(siteA).All() {
			c.setDraining(name(p), true)
		}
		c.startHealer("a-healer0")
		c.eventually("site a lists all its targets", func() bool { return slow.arrived.Load() >= 3 })
		others := c.everywhere().Minus(before.Positions(siteA))
		for p := range others.All() {
			c.setDraining(name(p), true)
		}
		for p := range others.All() {
			c.eventually("the other sites drop their old slots", func() bool { return !c.lists(name(p), p, kept.stripe()) })
		}
		slow.open()
		for p := range before.Positions(siteA).All() {
			c.moved(name(p))
		}
		c.verify()
	})
}

func TestTheTargetLosesItsDiskBetweenRebuildAndSwap(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("kept")
		rollBack := c.copyDisk("a-node3")
		g := holdSwap(c)
		finish := c.drain(0)
		g.await()
		rollBack()
		g.open()
		finish()
		c.verify()
	})
}

// The node's next start is not the one that the repair compared, and the next healer must know that.
func TestANodeIsRolledBackAgainWhileItCatchesUp(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		name := c.holder(0)
		c.put("old")
		rollBack := c.copyDisk(name)
		c.put("new")
		g := holdSwap(c)
		c.stop(name)
		c.startNode(name)
		g.await()
		rollBack()
		g.open()
		c.replaceHealer()
		c.verify()
	})
}

// The node that was catching up is also the one that rebuilds, and it takes the call with it.
func TestANodeHangsWhileItCatchesUp(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		name := c.holder(0)
		c.put("old")
		c.put("older")
		rollBack := c.copyDisk(name)
		c.put("new")
		rebuild := hold(c, protocol.Rebuild, at[protocol.RebuildRequest](name))
		rollBack()
		rebuild.await()
		wake := refuse(c, protocol.PollNode, at[protocol.NodePoll](name))
		c.edit(&c.file, func(f *topology.Cluster) { f.Timing.DeadAfter = time.Millisecond })
		c.eventually("the node is dead", func() bool { return c.snapshot().Nodes[topology.NodeIDOf(name)].Dead })
		c.edit(&c.file, func(f *topology.Cluster) { f.Timing.DeadAfter = never })
		c.moved(name)
		wake()
		c.verify()
	})
}

// The plan was to copy inside the site, so the healer does not know that a batch has gone to the gateway.
func TestAGatewayHangsUnderARepairThatChangedItsPlan(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("key")
		works := refuse(c, protocol.Help, at[protocol.HelpRequest](c.holder(0)))
		hung := hold(c, protocol.Sum, at[protocol.SumRequest]("a-gateway0"))
		finish := c.drain(0)
		c.eventually("three sites are asked", func() bool { return hung.arrived.Load() >= 3 })
		hung.shut()
		hold(c, protocol.PollGateway, at[protocol.GatewayPoll]("a-gateway0")).await().shut()
		finish()
		works()
		c.verify()
	})
}

// An operator may poll a node, and a poll is also how a healer has a slot dropped.
func TestAnOperatorCannotHaveASlotDropped(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("kept")
		q := &protocol.NodePoll{Strays: []protocol.Stray{{Slot: volume.Slot{Volume: 1}, Epoch: 1}}}
		_, err := protocol.PollNode.Call(c.ctx, c.admin, wire.Control, c.full.Process(c.holder(0)), q)
		if _, refused := errors.AsType[*wire.RemoteError](err); !refused {
			t.Errorf("the node answered %v", err)
		}
	})
}
