package healer

import (
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

func TestWhatReachesATargetBetweenTwoListingsIsVettedUnlessItWasDelivered(t *testing.T) {
	var known targets
	delivered, planted := stripe.Entry{ID: stripe.ID{1}}, stripe.Entry{ID: stripe.ID{2}}
	list := func(has code.Set) []stripe.Entry {
		both := []listing.Stripe{{Entry: delivered, Has: has}, {Entry: planted, Has: has}}
		return known.doubts(target{}, listing.Page{Stripes: both, Through: listing.End})
	}
	list(code.SetOf(1))
	known.trust(target{}, []stripe.ID{delivered.ID})
	if doubted := list(code.SetOf(0, 1)); len(doubted) != 1 || doubted[0] != planted {
		t.Errorf("%v are in doubt", doubted)
	}
}
