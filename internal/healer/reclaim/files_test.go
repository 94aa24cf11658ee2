package reclaim

import (
	"context"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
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

func TestRepairSkipsAFileThatOneHolderHasKeptSinceItWasFreed(t *testing.T) {
	s, _ := newSite(t, 1, 1)
	r, v := New(s.config), s.config.Map.Snapshot().Volumes[1]
	r.order = func(_ context.Context, _ topology.NodeID, q *protocol.FreeRequest) (*protocol.Freed, error) {
		return &protocol.Freed{Outdated: q.Slot.Position == 0}, nil
	}
	freed, live := stripe.Blob{0xf0, 1}.Stripe(stripe.FirstReserved), stripe.Blob{0xf0, 2}.Stripe(stripe.FirstReserved)
	s.must(r.FreeFiles(t.Context(), []stripe.Ref{{ID: freed, Volume: v.ID}}))
	for name, c := range map[string]struct {
		id      stripe.ID
		has     code.Set
		skipped bool
	}{
		"it was freed":        {freed, code.SetOf(0), true},
		"it was stored again": {freed, code.SetOf(0, 1), false},
		"it was never freed":  {live, code.SetOf(0), false},
	} {
		file := listing.Stripe{Entry: stripe.Entry{ID: c.id, Length: uint32(v.Code().Parts())}, Has: c.has}
		if dead, _, err := r.Sift(t.Context(), v, []listing.Stripe{file}, code.SetOf(0, 1)); err != nil || (len(dead) > 0) != c.skipped {
			t.Errorf("%s, and repair skips %v: %v", name, dead, err)
		}
	}
}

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
