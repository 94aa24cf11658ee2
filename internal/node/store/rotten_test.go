package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestASegmentThatAReplayFindsRottenKeepsItsName(t *testing.T) {
	bug.Known(t, "rot_found_at_start_leaves_no_name")
	fs, f := vfs.NewMem(), fragment(1, 0, 0, 1000)
	f.Stripe = stripe.Blob{stripe.FirstLedgerByte}.Stripe(stripe.FirstReserved)
	s := open(t, "store", options(fs, 1<<30))
	must(t, s.Write(1, f))
	p, path := whereIs(t, s, f)
	must(t, s.Close())
	flip(t, fs, path, 8*(p.offset+int64(p.headSize)))
	must(t, fs.RemoveAll(s.folder.path(indexFolder)))
	if got := open(t, "store", options(fs, 1<<30)).Rotten()[f.Slot]; got != f.Stripe {
		t.Errorf("it names %v, want %v", got, f.Stripe)
	}
}
