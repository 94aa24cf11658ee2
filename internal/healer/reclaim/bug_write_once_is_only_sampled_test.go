package reclaim

import (
	"errors"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// The status can warn only of what a healer reports. Here it reads every sample of a grace period.
func TestEveryWriteOnceStripeIsReportedBeforeItIsDue(t *testing.T) {
	const samples, stripes = 10, 8 * protocol.MostQuarantinedReported
	s, _ := newSite(t, 2, 1)
	s.config.Reprieves, s.config.Begin, s.config.Cluster().Timing.Grace = new(Reprieves), behind, samples*sampleEvery
	r, unreported := New(s.config), make(map[stripe.Ref]bool)
	for range stripes {
		ref := stripe.Ref{ID: stripe.NewBlob(0, time.UnixMilli(1)).Stripe(0), Volume: 1}
		unreported[ref] = true
		r.Reprieves.begin(protocol.QuarantinedStripe{Ref: ref}, byRecord)
	}
	for range samples {
		r.sampled = time.Time{} // as if sampleEvery had passed
		if err := r.endReprieves(t.Context()); err != nil && !errors.Is(err, errBehind) {
			t.Fatal(err)
		}
		for _, reported := range r.sample {
			delete(unreported, reported.Ref)
		}
		r.Reprieves.pass(sampleEvery - tick)
	}
	var due int
	for ref := range unreported {
		if _, over := r.Reprieves.state(ref, s.config.Cluster().Timing.Grace); over {
			due++
		}
	}
	if due > 0 {
		t.Errorf("%d of %d are due to be erased, and were never reported", due, stripes)
	}
}
