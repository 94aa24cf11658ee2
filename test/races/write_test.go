package races

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// stage is a point at which site a's repair of the volume can be held.
type stage struct {
	name string
	hold func(*cluster) *gate // nil for the end of the repair
}

var stages = []stage{
	{"between the map's seal and the nodes'", func(c *cluster) *gate { return hold(c, protocol.List, every) }},
	{"between one site's list and the others'", func(c *cluster) *gate { return hold(c, protocol.Compare, every) }},
	{"between list and rebuild", func(c *cluster) *gate { return hold(c, protocol.Rebuild, every) }},
	{"between rebuild and swap", holdSwap},
	{"after the swap", nil},
}

func holdSwap(c *cluster) *gate {
	return hold(c, txn, func(_ *topology.Process, q *etcdserverpb.TxnRequest) bool {
		v := proposed(q)
		return v != nil && v.IntentOf(siteA) == nil
	})
}

// during starts a repair of position 0, calls f when it has come to the stage, and lets it finish.
func (s stage) during(c *cluster, repair func(code.Position) (finish func()), f func()) {
	c.t.Helper()
	c.t.Log(s.name)
	if s.hold == nil {
		repair(0)()
		f()
		return
	}
	g := s.hold(c)
	finish := repair(0)
	g.await()
	f()
	g.open()
	finish()
}

// pausedWrite is one whose gateway has stopped before sending to some sites.
type pausedWrite struct {
	*gate
	result *future[*version]
}

// pauseWrite returns once the other sites have their fragments.
func (c *cluster) pauseWrite(key string, sites ...topology.SiteID) pausedWrite {
	var sent atomic.Int32
	defer intercept(c, send, every, func(_ *sending, deliver func() (*protocol.Spreading, error)) (*protocol.Spreading, error) {
		defer sent.Add(1)
		return deliver()
	})()
	g := hold(c, send, func(_ *topology.Process, q *sending) bool { return slices.Contains(sites, q.site) })
	result := later(func() (*version, error) { return c.tryWrite(key, content(20_000)) })
	c.eventually("the write is paused", func() bool {
		return int(g.arrived.Load()) == len(sites) && int(sent.Load()) >= len(c.sites)-len(sites)
	})
	g.shut()
	return pausedWrite{g, result}
}

func (w pausedWrite) finish() {
	w.c.t.Helper()
	v, err := w.result.wait()
	w.c.must(err)
	if lacking := w.c.lacking(v.extents[0]); !lacking.Empty() {
		w.c.t.Fatalf("the write of %q was acknowledged, but positions %v do not have it", v.key, lacking)
	}
	w.c.commit(v)
}

// codedAndCopies runs a race with either kind of volume.
func codedAndCopies(t *testing.T, race func(*cluster)) {
	t.Parallel()
	for name, o := range map[string]options{"coded": {}, "copies": {copies: true}} {
		t.Run(name, func(t *testing.T) { simulate(t, o, func(_ *testing.T, c *cluster) { race(c) }) })
	}
}

func TestAWriteIsNotAcknowledgedBeforeItsLastFragment(t *testing.T) {
	codedAndCopies(t, func(c *cluster) {
		for _, p := range []code.Position{0, 2, 11} {
			var refused atomic.Bool
			last := c.holder(p)
			end := refuse(c, protocol.Store, func(to *topology.Process, _ *protocol.WriteRequest) bool {
				return to.Name == last && !refused.Swap(true)
			})
			c.put(fmt.Sprint("refused once by ", p))
			end()

			late := hold(c, protocol.Store, at[protocol.WriteRequest](last))
			write := later(func() (*version, error) { return c.tryWrite(fmt.Sprint("stalled by ", p), content(20_000)) })
			late.await().shut()
			v, err := write.wait()
			c.must(err)
			c.commit(v)
			c.verify()
			late.open()
		}
	})
}

func TestAWriteIsNotSentAgainWhenAllItsNodesAreLate(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		var writes atomic.Int32
		intercept(c, protocol.Store, func(*topology.Process, *protocol.WriteRequest) bool { return true },
			func(_ *protocol.WriteRequest, deliver func() (*protocol.Written, error)) (*protocol.Written, error) {
				writes.Add(1)
				time.Sleep(2 * time.Second) // longer than a write waits for one node
				return deliver()
			})
		c.put("key")
		if sent, fragments := int(writes.Load()), len(c.volume().Nodes); sent != fragments {
			t.Fatalf("%d fragments took %d writes", fragments, sent)
		}
		c.verify()
	})
}

// The old holder is only drained, so it would gladly take a late write that the new one never sees.
func TestAPausedGatewayWakesAtEachStageOfARepair(t *testing.T) {
	codedAndCopies(t, func(c *cluster) {
		c.put("old")
		for i, s := range stages {
			writes := []pausedWrite{
				c.pauseWrite(fmt.Sprint("nowhere yet ", i), siteA, siteB, siteC, siteD),
				c.pauseWrite(fmt.Sprint("everywhere but in the repairing site ", i), siteA),
				c.pauseWrite(fmt.Sprint("only in the repairing site ", i), siteB, siteC, siteD),
			}
			s.during(c, c.drain, func() {
				for _, w := range writes {
					w.open()
				}
			})
			for _, w := range writes {
				w.finish()
			}
			c.verify()
		}
	})
}

// By then its old record names the right nodes again, and one of them has dropped the slot in between.
func TestAGatewayWakesAfterTheSlotHasMovedAwayAndBack(t *testing.T) {
	codedAndCopies(t, func(c *cluster) {
		old, first := c.put("old"), c.holder(0)
		w := c.pauseWrite("late", siteB)
		c.drain(0)()
		c.eventually("the stray is dropped", func() bool { return !c.lists(first, 0, old.stripe()) })
		c.drain(0)()
		w.open()
		w.finish()
		c.verify()
	})
}

func TestAWriteIsCommittedAtEachStageOfARepair(t *testing.T) {
	codedAndCopies(t, func(c *cluster) {
		for i, s := range stages {
			durable := c.write(fmt.Sprint("key ", i))
			s.during(c, c.lose, func() { c.commit(durable) })
			c.verify()
		}
	})
}

func TestAnOverwriteAndItsReclaimComeAtEachStageOfARepair(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.reclaimAtOnce()
		old := c.put("key")
		for _, s := range stages {
			next := c.write("key")
			s.during(c, c.lose, func() {
				c.commit(next)
				c.freed(old.stripe(), c.everywhere().Without(0))
			})
			c.verify()
			old = next
		}
	})
}

// A stripe that is freed after the listing no longer decodes, and must neither come back nor hold the swap up.
func TestADeleteAndItsReclaimComeAtEachStageOfARepair(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.reclaimAtOnce()
		c.put("kept")
		for i, s := range stages {
			doomed := c.put(fmt.Sprint("key ", i))
			s.during(c, c.lose, func() {
				c.delete(doomed.key)
				c.freed(doomed.stripe(), c.everywhere().Without(0))
			})
			c.verify()
		}
	})
}

// A slow PUT has stripes that are whole long before it commits. A repair must carry them along.
func TestACommitComesAfterARepairHasMendedItsStripe(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("key")
		rollBack := c.copyDisk(c.holder(1))
		late := c.write("key")
		rollBack()
		c.settle()
		c.commit(late)
		c.verify()
	})
}

// A holder that nobody doubts lacks the stripe, as after a write that the seal cut short. The repair must bury it to skip it.
func TestACommitComesAfterARepairHasSkippedItsStripe(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("key")
		late := c.write("key")
		c.erase(late.stripe(), code.SetOf(1))
		c.lose(0)()
		if err := c.tryCommit(late); !errors.Is(err, catalog.ErrAbandoned) {
			t.Fatalf("committing a stripe that lacks a fragment: %v", err)
		}
		c.verify()
	})
}

// All three nodes of the repairing site take it, so it is for the other sites to refuse.
func TestAnOldDiskForgetsItsSealAndTakesALateWrite(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("old")
		var rollBacks []func()
		site := []string{c.holder(0), c.holder(1), c.holder(2)}
		for _, name := range site {
			rollBacks = append(rollBacks, c.copyDisk(name))
		}
		w := c.pauseWrite("late", siteA, siteB, siteC, siteD)
		c.drain(0)()
		c.put("new")

		c.stop("a-healer0")
		for _, rollBack := range rollBacks {
			rollBack()
		}
		w.open()
		w.finish()
		c.startHealer("a-healer0")
		c.verify()
	})
}

// With fewer than would decode, every one of them might have lost a stripe or forget the seal.
func TestARepairDoesNotSwapWhileTooFewNodesAreSealed(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("old")
		var comparisons atomic.Int32
		reconnect := refuse(c, protocol.Compare, func(p *topology.Process, _ *protocol.CompareRequest) bool {
			comparisons.Add(1)
			return p.Site != siteB
		})
		first, finish := c.holder(0), c.drain(0)
		c.eventually("the repair has tried thrice, or swapped", func() bool { return comparisons.Load() >= 9 || c.holder(0) != first })
		if c.holder(0) != first {
			t.Fatal("the repair swapped with 5 of 12 nodes as its witnesses")
		}
		reconnect()
		finish()
		c.verify()
	})
}

// No node of the site knows of the stripe, so only the other sites' lists can name it.
func TestAWholeSiteComesBackWithOldDisks(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("deleted")
		var rollBacks []func()
		for p := range code.Position(3) {
			rollBacks = append(rollBacks, c.copyDisk(c.holder(p)))
		}
		c.put("new")
		c.delete("deleted")
		c.sweep()
		c.stop("a-healer0")
		for _, rollBack := range rollBacks {
			rollBack()
		}
		c.startHealer("a-healer1")
		c.verify()
	})
}
