package reclaim

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// doubting notes the positions that are to be repaired.
type doubting struct {
	*site
	unverified code.Set
}

func (d *doubting) Unverify(_ *volume.Volume, p code.Position) { d.unverified = d.unverified.With(p) }

func TestOnlyAFileThatIsStillMissingOnceItsWriteIsOverIsRepaired(t *testing.T) {
	s, _ := newSite(t, 2, 1)
	d := &doubting{site: s}
	s.config.Site = d
	a, _ := s.lead(1)
	arriving, missed := stripe.Blob{stripe.FirstLedgerByte, 1}.Stripe(stripe.FirstReserved), stripe.Blob{stripe.FirstLedgerByte, 2}.Stripe(stripe.FirstReserved)
	a.notePartialFiles(s.config.Map.Snapshot().Volumes[1], listing.Page{Reached: code.SetOf(0, 1, 2, 3), Stripes: []listing.Stripe{
		{Entry: stripe.Entry{ID: arriving}, Has: code.SetOf(0, 1, 3)},
		{Entry: stripe.Entry{ID: missed}, Has: code.SetOf(0, 1, 2)},
	}})
	s.seen = map[stripe.ID]Presence{arriving: {Lacking: code.SetOf(2)}, missed: {Lacking: code.SetOf(3)}}
	a.completeFiles(t.Context(), time.Now())
	s.seen[arriving] = Presence{}
	a.completeFiles(t.Context(), time.Now().Add(fileWriteLimit))
	if d.unverified != code.SetOf(3) {
		t.Errorf("the positions %v are to be repaired", d.unverified)
	}
}
