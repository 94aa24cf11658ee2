package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestAFullStoreTakesVerdictsAndCountsThemApart(t *testing.T) {
	t.Parallel()
	o := options(vfs.NewMem(), 32<<20)
	s := open(t, memDir, o)
	n := 0
	for _, size := range []int{1 << 20, 1 << 14, 100} {
		for n++; !errors.Is(s.Write(0, fragment(1, n, 1, size)), ErrFull); n++ {
		}
	}
	verdicts := []Fragment{fragment(1, n+1, 1, 5000), fragment(1, n+2, 1, 5000)}
	wantErr(t, s.WriteSmall(0, verdicts[0]), ErrFull)
	for i, f := range verdicts {
		verdicts[i].Stripe = f.Stripe.Blob().Stripe(stripe.FirstVerdict + uint16(i))
	}
	must(t, s.WriteSmall(0, verdicts[0]))
	must(t, s.Write(0, verdicts[1]))
	must(t, s.Close())
	s = open(t, memDir, o)
	for i, f := range verdicts {
		left := int64(len(verdicts) - i)
		if u := s.Slot(f.Slot); u.Verdicts != left || u.VerdictBytes != 5000*left {
			t.Errorf("want %d verdicts in %+v", left, u)
		}
		must(t, s.Delete(f.Slot, f.Stripe))
	}
}
