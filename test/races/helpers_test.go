package races

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

type deliverPieces = func() (*protocol.Pieces, error)

// spoil gives a position a wrong fragment whose block checksums are good, as bad memory would.
func (c *cluster) spoil(p code.Position, e stripe.Extent) {
	v, name := c.volume(), c.holder(p)
	data, manifest := c.fragment(c.full.Process(name), v, p, e)
	invert(data)
	c.stop(name)
	s, err := store.Open(c.disk(name), store.Options{Cluster: c.full.Name, Node: name, Capacity: 4 << 30, Log: c.log(name)})
	c.must(err)
	wrong := store.Fragment{Slot: v.Slot(p), Stripe: e.Stripe, PartSize: int(e.PartSize), Manifest: manifest, Data: data}
	c.must(errors.Join(s.Install(c.ctx, wrong), s.Close()))
	c.startNode(name)
	c.settle()
	if c.lacking(e) != code.SetOf(p) {
		c.t.Fatal("the fragment was not spoilt")
	}
}

func invert(b []byte) {
	for i := range b {
		b[i] ^= byte(1 + i%255)
	}
}

func (c *cluster) mended(e stripe.Extent) {
	c.t.Helper()
	c.eventually("the wrong fragment is repaired", func() bool { return c.lacking(e).Empty() })
}

func TestARepairFindsAHelperWhoseFragmentIsWrong(t *testing.T) {
	for name, guilty := range map[string]code.Position{"in its site": 1, "in another site": 7} {
		t.Run(name, func(t *testing.T) {
			simulate(t, options{}, func(t *testing.T, c *cluster) {
				e := c.put("key").extents[0]
				c.spoil(guilty, e)
				c.lose(0)()
				if c.lacking(e).Has(0) {
					t.Fatal("a wrong fragment was installed")
				}
				c.mended(e)
				c.verify()
			})
		})
	}
}

func TestADrainDoesNotCopyAWrongFragment(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.spoil(0, c.put("key").extents[0])
		c.drain(0)()
		c.verify()
	})
}

func TestAReadFindsAHelperWhoseFragmentIsWrong(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		v := c.put("key")
		c.spoil(0, v.extents[0])
		c.readUntilMisled(v)
		c.mended(v.extents[0])
	})
}

// readUntilMisled stops at the first read that has used a wrong fragment. One that finds its holder late goes round it.
func (c *cluster) readUntilMisled(v *version) {
	c.t.Helper()
	c.eventually("a read meets the wrong fragment", func() bool {
		if got, err := c.read(siteA, v.extents, 0, len(v.data)); err != nil || !bytes.Equal(got, v.data) {
			c.t.Fatalf("the read was wrong, or failed: %v", err)
		}
		return c.sites[siteA].misled.Load()
	})
}

func TestAReadWaitsForAHelperToExamineItsFragment(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		v := c.put("key")
		c.spoil(0, v.extents[0])
		var ended atomic.Bool
		c.tamper(0, func(q *protocol.HelpRequest, deliver deliverPieces) (*protocol.Pieces, error) {
			if q.Batch.Check {
				time.Sleep(150 * time.Millisecond) // longer than a read waits for a piece
			}
			if q.Batch.Check && ended.Load() {
				return nil, errors.New("the caller has hung up")
			}
			return deliver()
		})
		c.readUntilMisled(v)
		ended.Store(true)
		c.mended(v.extents[0])
	})
}

func TestANodeRefusesAFragmentThatIsNotWhatWasWritten(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		e := c.put("key").extents[0]
		data, manifest := c.fragment(c.full.Process(c.holder(1)), c.volume(), 1, e)
		if c.install(c.holder(0), 0, data, manifest) == nil {
			t.Error("a node took another position's fragment")
		}
		data[len(data)-1] ^= 1
		if c.install(c.holder(1), 1, data, manifest) == nil {
			t.Error("a node took a fragment with a flipped bit")
		}
		c.verify()
	})
}

// tamper has a helper's answers changed on their way, and counts them.
func (c *cluster) tamper(p code.Position, act action[protocol.HelpRequest, protocol.Pieces]) *atomic.Int32 {
	n, name := new(atomic.Int32), c.holder(p)
	intercept(c, protocol.Help, func(to *topology.Process, _ *protocol.HelpRequest) bool {
		return to.Name == name && n.Add(1) > 0
	}, act)
	return n
}

func computesWrongly(_ *protocol.HelpRequest, deliver deliverPieces) (*protocol.Pieces, error) {
	pieces, err := deliver()
	if err == nil {
		invert(pieces.Bytes())
	}
	return pieces, err
}

func TestARepairGoesRoundAHelperThatComputesWrongly(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		v := c.put("key")
		wrong := c.tamper(4, computesWrongly)
		c.lose(0)()
		if lacking := c.lacking(v.extents[0]); wrong.Load() == 0 || !lacking.Empty() {
			t.Fatalf("after %d wrong pieces, positions %v are wrong", wrong.Load(), lacking)
		}
	})
}

func TestAReadGoesRoundAHelperThatComputesWrongly(t *testing.T) {
	simulate(t, options{cache: 1 << 20}, func(t *testing.T, c *cluster) {
		wrong := c.tamper(1, computesWrongly)
		c.eventually("a read meets a wrong piece", func() bool { // one that finds the helper late goes round it
			v := c.put("key")
			for range 2 { // the second time from the cache
				if got, err := c.read(siteA, v.extents, 0, len(v.data)); err != nil || !bytes.Equal(got, v.data) {
					t.Fatalf("after %d wrong pieces the read was wrong, or failed: %v", wrong.Load(), err)
				}
			}
			return c.sites[siteA].misled.Load()
		})
	})
}

// The helper answers a question about another stripe of the same size. That must show in the piece's
// name, and not only in a digest afterwards, which would have every helper examine its fragment.
func TestAStalePieceIsRefused(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		other := c.write("key")
		c.put("key")
		var examined atomic.Bool
		intercept(c, protocol.Help, func(_ *topology.Process, q *protocol.HelpRequest) bool {
			examined.CompareAndSwap(false, q.Batch.Check)
			return false
		}, nil)
		stale := c.tamper(1, func(q *protocol.HelpRequest, deliver deliverPieces) (*protocol.Pieces, error) {
			for i := range q.Batch.Cuts {
				q.Batch.Cuts[i].Stripe = other.stripe()
			}
			return deliver()
		})
		c.lose(0)()
		if c.verify(); stale.Load() == 0 || examined.Load() {
			t.Fatalf("%d stale pieces were sent; one was used: %v", stale.Load(), examined.Load())
		}
	})
}

// crossings records the repair pieces that other sites send to site a.
type crossings struct{ pieces, bytes atomic.Int64 }

func (c *cluster) countCrossings() *crossings {
	x := new(crossings)
	intercept(c, protocol.Sum, func(to *topology.Process, q *protocol.SumRequest) bool {
		return to.Site != siteA && q.Batch.Class == pace.Repair
	}, func(_ *protocol.SumRequest, deliver deliverPieces) (*protocol.Pieces, error) {
		pieces, err := deliver()
		if err == nil && pieces.Len() > 0 {
			x.bytes.Add(int64(pieces.Len()))
			x.pieces.Add(1)
		}
		return pieces, err
	})
	return x
}

// Each of three sites sends a third of a fragment. When a helper fails, the two thirds in hand must still count.
func TestPiecesInHandAreKeptWhenAHelperIsReplaced(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		e, v := c.put("key").extents[0], c.volume()
		situation := code.Situation{Unusable: code.SetOf(0), Prices: v.Prices(c.full)}
		first, err := v.Code().PlanRepair(code.SetOf(0), situation)
		c.must(err)
		const failing code.Position = 10
		situation.Unusable = situation.Unusable.With(failing)
		afresh, err := v.Code().PlanRepair(code.SetOf(0), situation)
		c.must(err)
		inHand := 0
		for _, s := range first.Sources {
			if s.Site != v.Code().Site(failing) {
				situation.Have = append(situation.Have, s)
				inHand += min(s.Site, 1) * s.Rows()
			}
		}
		rest, err := v.Code().PlanRepair(code.SetOf(0), situation)
		c.must(err)
		if rest.Cost.CrossSite >= afresh.Cost.CrossSite {
			t.Fatal("starting afresh would cost no more, so this test shows nothing")
		}

		x := c.countCrossings()
		works := refuse(c, protocol.Help, at[protocol.HelpRequest](c.holder(failing)))
		c.lose(0)()
		works()
		want := (inHand + int(rest.Cost.CrossSite*float64(v.Code().Parts())+0.5)) * int(e.PartSize)
		if got := int(x.bytes.Load()); got != want {
			t.Fatalf("%d bytes crossed the links, want %d", got, want)
		}
		c.verify()
	})
}

func TestPiecesInHandAreKeptOverARestartOfTheTarget(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		e, x := c.put("key").extents[0], c.countCrossings()
		near := hold(c, protocol.Help, at[protocol.HelpRequest](c.holder(1)))
		finish := c.lose(0)
		near.await()
		c.eventually("the other sites have sent their pieces", func() bool { return x.pieces.Load() >= 3 })
		c.stop("a-node3")
		near.open()
		c.startNode("a-node3")
		finish()
		c.verify()
		if got := int(x.bytes.Load()); got != 3*int(e.PartSize) {
			t.Fatalf("%d bytes crossed the links for a fragment of %d", got, 3*e.PartSize)
		}
	})
}

// The healer's last poll of its gateway may be older than that one's first contact with a site.
func TestOnePollThatMissesASitePaysForNoLink(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		e, x := c.put("key").extents[0], c.countCrossings()
		var missed atomic.Bool
		intercept(c, protocol.PollGateway, at[protocol.GatewayPoll]("a-gateway0"),
			func(_ *protocol.GatewayPoll, deliver func() (*protocol.GatewayState, error)) (*protocol.GatewayState, error) {
				state, err := deliver()
				if err == nil && !missed.Swap(true) {
					delete(state.Views, 3)
				}
				return state, err
			})
		c.eventually("a poll misses a site", missed.Load)
		c.lose(0)()
		c.verify()
		if got := int(x.bytes.Load()); got != 3*int(e.PartSize) {
			t.Fatalf("%d bytes crossed the links for a fragment of %d", got, 3*e.PartSize)
		}
	})
}

// Batches are cut for copying. Decoding one instead takes several times the pieces, which must still fit in a request.
func TestADrainEndsAlthoughItsHolderCannotRead(t *testing.T) {
	simulate(t, options{shape: code.Shape{Profile: "rs", Sites: 3, PerSite: 5}}, func(t *testing.T, c *cluster) {
		var extents []stripe.Extent
		for _, key := range []string{"a", "b", "c", "d"} {
			v, err := c.tryWrite(key, content(15<<20))
			c.must(err)
			extents = append(extents, c.commit(v).extents...)
		}
		refuse(c, protocol.Help, at[protocol.HelpRequest](c.holder(0)))
		c.drain(0)()
		for _, e := range extents {
			if lacking := c.lacking(e); !lacking.Empty() {
				t.Fatalf("positions %v lack a stripe", lacking)
			}
		}
	})
}

func TestARepairDoesNotGoRoundAHelperOnOldNews(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("key")
		asked := c.tamper(7, func(_ *protocol.HelpRequest, deliver deliverPieces) (*protocol.Pieces, error) { return deliver() })
		var told atomic.Bool
		down := placement.View{}.With(health.Node{Absent: true}, c.volume().Nodes[7])
		end := intercept(c, protocol.PollGateway, at[protocol.GatewayPoll]("a-gateway0"),
			func(_ *protocol.GatewayPoll, deliver func() (*protocol.GatewayState, error)) (*protocol.GatewayState, error) {
				state, err := deliver()
				if err == nil && !told.Swap(true) {
					state.Views[siteC] = down
				}
				return state, err
			})
		c.eventually("the healer is told that the helper is down", told.Load)
		c.lose(0)()
		end()
		if asked.Load() == 0 {
			t.Fatal("the repair did without a helper that its gateway knew to be up")
		}
		c.verify()
	})
}
