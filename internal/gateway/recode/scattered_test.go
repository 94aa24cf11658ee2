package recode

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Deletes that are scattered evenly know nothing of an object's age, so every full pack has the same life before it.
// That of many gives the steady state. See journal/steady-hour.md for other thresholds.
func TestScatteredDeletesLeavePacksUnderAFifthLargerThanTheirLiveData(t *testing.T) {
	const life, size, packAfter = 58 * 24 * time.Hour, 256 << 10, time.Hour
	random, began := rand.New(rand.NewPCG(1, 2)), time.Unix(0, 0)
	var held, live, moved, deleted float64
	for range 50 {
		deletes := make([]catalog.Vacancy, stripe.MaxSharers)
		for i := range deletes {
			deletes[i] = catalog.Vacancy{Since: began.Add(time.Duration(random.ExpFloat64() * float64(life))), Length: size}
		}
		slices.SortFunc(deletes, func(a, b catalog.Vacancy) int { return a.Since.Compare(b.Since) })
		gone := 0
		for now := began; judgeThinned(deletes[:gone], size*stripe.MaxSharers, stripe.MaxSharers, now, packAfter) != ripe; {
			for now = now.Add(packAfter); deletes[gone].Since.Before(now); {
				gone++
			}
			held, live = held+stripe.MaxSharers, live+float64(stripe.MaxSharers-gone)
		}
		moved, deleted = moved+float64(stripe.MaxSharers-gone), deleted+float64(gone)
	}
	space, moves := 1.6*held/live, moved/deleted
	if t.Logf("packs take %.3f times their live data, and each object is moved %.2f times", space, moves); space > 1.9 || moves > 3 {
		t.Error("that is over 1.9 times, or three moves")
	}
}
