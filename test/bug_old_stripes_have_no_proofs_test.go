package test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestJunkWithTheTrueDigestOfAnOldStripeIsNotRebuiltIntoAnotherSite(t *testing.T) {
	bug.Known(t, "old_stripes_have_no_proofs")
	rebuildBesideAForger(t, "0.01", false, func(f *forger, data []byte, m *stripe.Manifest) []byte {
		m.Proofs = nil
		for p := range f.was.Everywhere().All() {
			f.replaceCopy(p, data, m)
		}
		return sameXXH3(data)
	})
}
