package reclaim

import (
	"context"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// secondLook is a site whose holders say the same of every file.
type secondLook struct {
	Site
	seen       Presence
	unverified code.Set
}

func (s *secondLook) Inspect(_ context.Context, _ *volume.Volume, ids []stripe.ID) map[stripe.ID]Presence {
	all := map[stripe.ID]Presence{}
	for _, id := range ids {
		all[id] = s.seen
	}
	return all
}

func (s *secondLook) Unverify(_ *volume.Volume, p code.Position) { s.unverified = s.unverified.With(p) }

func TestAFileThatWasStillOnItsWayIsNotMissed(t *testing.T) {
	shape := code.Shape{Profile: "rs", Sites: 3, PerSite: 4}.Copies()
	v := &volume.Volume{Shape: shape, Sites: []topology.SiteID{0, 1, 2}, Nodes: make([]topology.NodeID, 3*shape.Width())}
	file := stripe.Entry{ID: stripe.Blob{0xf0}.Stripe(stripe.FirstReserved)}
	page := listing.Page{Reached: v.Positions(0), Stripes: []listing.Stripe{{Entry: file, Has: v.Positions(0).Minus(code.SetOf(1))}}}
	for name, c := range map[string]struct{ lacking, want code.Set }{
		"it has arrived":        {},
		"another site lacks it": {lacking: code.SetOf(9)},
		"it is still missing":   {code.SetOf(1), code.SetOf(1)},
	} {
		site := &secondLook{seen: Presence{Lacking: c.lacking}}
		(&auditor{Reclaimer: &Reclaimer{Config: Config{Site: site}}}).completeFiles(t.Context(), v, page)
		if site.unverified != c.want {
			t.Errorf("%s: the positions %v are to be repaired, want %v", name, site.unverified, c.want)
		}
	}
}
