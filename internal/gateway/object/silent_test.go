package object

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const silenceShowsAfter = 2 * time.Second

// laterNews are Sites whose health changes once.
type laterNews struct {
	Sites
	at     time.Time
	health *placement.Health
}

func (s laterNews) Health() *placement.Health {
	if time.Now().Before(s.at) {
		return s.Sites.Health()
	}
	return s.health
}

// cutOff silences a site. As in the relay, a call to it ends once it has been known to be down for the call's extra wait.
func (h *held) cutOff(a *Archive, site topology.SiteID) {
	views, known := map[topology.SiteID]placement.View{}, time.Now().Add(silenceShowsAfter)
	for _, id := range h.v.Sites {
		views[id] = placement.View{}
	}
	delete(views, site)
	a.Sites = laterNews{a.Sites, known, placement.NewHealth(h.file, views)}
	far := a.gatherer.Far
	a.gatherer.Far = func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
		if q.From != site {
			return far(ctx, q)
		}
		time.Sleep(max(0, time.Until(known)) + q.ExtraWait)
		return nil, errors.New("no answer")
	}
}

func TestNoReadWaitsForASiteThatIsDownToConfirmIt(t *testing.T) {
	for name, forged := range map[string]bool{"honest nodes": false, "a forger": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := hold(t, code.Shape{Profile: "local", Sites: 4, PerSite: 4}, true)
				if forged {
					h.forge(forgedAt, code.Set{})
				}
				for _, site := range h.v.Sites {
					for _, silent := range h.v.Sites {
						if silent == site {
							continue
						}
						a, began := h.gateway(site, secretOfBand(false)), time.Now()
						h.cutOff(a, silent)
						// All of the extent would be hashed, and not confirmed.
						err := h.read(a, 0, heldBytes-5)
						if took := time.Since(began); err != nil || took > silenceShowsAfter+largeReadWait {
							t.Errorf("with site %d silent, a read in site %d takes %v and gives %v", silent, site, took, err)
						}
					}
				}
			})
		})
	}
}
