package races

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// meter adds up the questions that are put to sites other than a, and their answers.
func meter[Q, A any](c *cluster, e wire.Endpoint[Q, A], crossed *atomic.Int64) {
	const framing = 60 // of the call and of TLS
	add := func(message any) {
		head, _ := cbor.Marshal(message)
		crossed.Add(int64(framing + len(head)))
		if pieces, ok := message.(*protocol.Pieces); ok && pieces != nil {
			crossed.Add(int64(pieces.Len()))
		}
		if folds, ok := message.(*protocol.Folds); ok && folds != nil {
			crossed.Add(int64(folds.Len()))
		}
	}
	intercept(c, e, func(to *topology.Process, _ *Q) bool { return to.Site != siteA }, func(q *Q, deliver func() (*A, error)) (*A, error) {
		add(q)
		answer, err := deliver()
		add(answer)
		return answer, err
	})
}

// putTiny stores objects whose fragments have about 300 bytes, as those of 10 kB do in a code of the usual width.
func (c *cluster) putTiny(objects int) {
	var puts errgroup.Group
	puts.SetLimit(16)
	for i := range objects {
		puts.Go(func() error {
			v, err := c.tryWrite(fmt.Sprint("tiny", i), content(2000))
			if err == nil {
				err = c.tryCommit(v)
			}
			if err != nil {
				return err
			}
			if i%20 == 0 {
				c.mu.Lock()
				c.want[v.key] = v.data
				c.mu.Unlock()
			}
			return nil
		})
	}
	c.must(puts.Wait())
}

// Promise 5 names no least size of object. With copies_up_to: 0, small ones are coded like any other.
func TestTheCallsOfARepairOfSmallObjectsKeepPromise5(t *testing.T) {
	t.Parallel()
	for name, differ := range map[string]bool{"the lists agree": false, "one site has yet to free a stripe": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, options{brief: true}, func(t *testing.T, c *cluster) {
				c.putTiny(500)
				intercept(c, protocol.List, func(to *topology.Process, q *protocol.ListRequest) bool {
					return differ && to.Site == siteC && q.Epoch == 0 && !q.OnlySummary
				}, func(_ *protocol.ListRequest, deliver func() (*protocol.Listing, error)) (*protocol.Listing, error) {
					l, err := deliver()
					if err == nil && len(l.Entries) > 1 {
						dead := l.Entries[0]
						dead.ID = dead.ID.Blob().Stripe(dead.ID.Seq() + 100)
						l.Entries = slices.Insert(l.Entries, 1, dead)
					}
					return l, err
				})
				var crossed atomic.Int64
				meter(c, protocol.Sum, &crossed)
				meter(c, protocol.BriefSum, &crossed)
				meter(c, protocol.Hints, &crossed)
				meter(c, protocol.Compare, &crossed)
				meter(c, protocol.Inspect, &crossed)
				c.lose(0)()
				sent, rebuilt := crossed.Load(), c.poll(c.holder(0)).Slots[0].Bytes
				const optimum = 1
				each := float64(sent) / float64(rebuilt)
				t.Logf("%d bytes crossed, and %d were rebuilt: %.3f", sent, rebuilt, each)
				if each > 1.05*optimum+0.02 || each < optimum {
					t.Error("that is outside promise 5, or the pieces were not counted")
				}
				c.verify()
			})
		})
	}
}

// 0.1.0 wrote no proofs, so what is rebuilt of its stripes is tested against the folds of all the other holders.
func TestTheCallsOfARepairOfSmallStripesWithoutProofsKeepPromise5(t *testing.T) {
	simulate(t, options{brief: true}, func(t *testing.T, c *cluster) {
		intercept(c, protocol.Store, every, func(q *protocol.WriteRequest, deliver func() (*protocol.Written, error)) (*protocol.Written, error) {
			m, err := stripe.ParseManifest(q.Manifest)
			if err != nil {
				return nil, err
			}
			m.Proofs = nil
			q.Manifest = m.Marshal()
			return deliver()
		})
		c.putTiny(500)
		var crossed, folded atomic.Int64
		meter(c, protocol.Sum, &crossed)
		meter(c, protocol.BriefSum, &crossed)
		meter(c, protocol.Hints, &crossed)
		meter(c, protocol.Compare, &crossed)
		meter(c, protocol.Inspect, &crossed)
		meter(c, protocol.Fold, &folded)
		c.lose(0)()
		sent, rebuilt := crossed.Load()+folded.Load(), c.poll(c.holder(0)).Slots[0].Bytes
		const optimum = 1
		each := float64(sent) / float64(rebuilt)
		t.Logf("%d bytes crossed, %d of them for folds, and %d were rebuilt: %.3f", sent, folded.Load(), rebuilt, each)
		if each > 1.05*optimum+0.02 || each < optimum || folded.Load() == 0 {
			t.Error("that is outside promise 5, or the pieces or the folds were not counted")
		}
		c.verify()
	})
}

func TestSmallStripesAreNamedInFullToAGatewayOfAnEarlierRelease(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.putTiny(40)
		c.lose(0)()
		c.verify()
	})
}
