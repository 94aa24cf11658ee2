package object

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// withNoMargin gives a gateway in site 0 that knows of the loss of site 3 and of so many nodes that it needs position 0.
func withNoMargin(t *testing.T) (*held, *Archive) {
	h := hold(t, code.Shape{Profile: "local", Sites: 4, PerSite: 4, Extra: 2}, true)
	h.lost = h.v.Positions(3)
	for p := code.Position(1); h.v.Code().Decodable(h.lost.With(0)); p++ {
		h.lost = h.lost.With(p)
	}
	a := h.gateway(0, writersSecret)
	a.Sites.(*heldSites).health = h.healthWithout(h.lost)
	return h, a
}

// healthWithout has no word from site 3.
func (h *held) healthWithout(absent code.Set) *placement.Health {
	views := map[topology.SiteID]placement.View{}
	for _, site := range h.v.Sites[:3] {
		views[site] = placement.View{}.With(health.Node{Absent: true}, nodesAt(h.v, absent.Intersect(h.v.Positions(site)))...)
	}
	return placement.NewHealth(h.file, views)
}

// failFirst fails so many calls to a position, each with what fail does.
func (h *held) failFirst(a *Archive, p code.Position, count int64, fail func(context.Context)) {
	var calls atomic.Int64
	a.gatherer.Near.Guard = func(ctx context.Context, _ topology.NodeID, extraWait time.Duration) (context.Context, context.CancelFunc) {
		return context.WithTimeout(ctx, health.LeastProbeLimit+extraWait)
	}
	a.gatherer.Near.Help = func(ctx context.Context, node topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
		if node == h.v.Nodes[p] && calls.Add(1) <= count {
			fail(ctx)
			return nil, errors.New("no answer")
		}
		return h.help(ctx, node, q)
	}
}

func atOnce(context.Context) {}

func whenGivenUp(ctx context.Context) { <-ctx.Done() }

func TestAReadWithNoMarginAsksALiveNodeAgain(t *testing.T) {
	for name, c := range map[string]struct {
		count int64
		fail  func(context.Context)
	}{"one call fails": {1, atOnce}, "three fail": {3, atOnce}, "four are given up": {4, whenGivenUp}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h, a := withNoMargin(t)
				h.failFirst(a, 0, c.count, c.fail)
				if err := h.read(a, 0, 100); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestAReadWithNoMarginAsksALiveSiteAgainAndNotOneThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, a := withNoMargin(t)
		far, until := a.gatherer.Far, time.Now().Add(time.Second)
		a.gatherer.Far = func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
			if q.From == 3 {
				t.Error("it asks the site that is cut off")
			}
			if q.From == 1 && time.Now().Before(until) {
				return nil, errors.New("the connection was reset")
			}
			return far(ctx, q)
		}
		if err := h.read(a, 0, heldBytes); err != nil {
			t.Error(err)
		}
	})
}

func TestAReadOfWhatIsOutOfReachFailsInBoundedTime(t *testing.T) {
	for name, c := range map[string]struct {
		known bool
		fail  func(context.Context)
		limit time.Duration
	}{
		"the node is known to be down": {true, atOnce, 0}, "it has just died": {false, atOnce, 2 * time.Second},
		"it has just fallen silent": {false, whenGivenUp, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h, a := withNoMargin(t)
				if c.known {
					a.Sites.(*heldSites).health = h.healthWithout(h.lost.With(0))
				}
				h.failFirst(a, 0, 1000, c.fail)
				began := time.Now()
				if err := h.read(a, 0, 100); !errors.Is(err, stripe.ErrUnreadable) || time.Since(began) > c.limit {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
			})
		})
	}
}
