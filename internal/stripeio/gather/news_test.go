package gather_test

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

func TestAReadAsksNoNodeThatWasCalledAbsentSinceItBegan(t *testing.T) {
	secondRound := func(absent code.Set) code.Set {
		var rounds []code.Set
		err := readParts(t, defaultVolume(), 2, code.SetOf(0), 1, func(_ *gather.Gatherer, task *gather.Task) {
			task.DownByNow = func() code.Set { return absent }
			task.Asking = func(helpers code.Set) func() { return func() { rounds = append(rounds, helpers) } }
		})
		if err != nil || len(rounds) != 2 {
			t.Fatalf("it asked %v: %v", rounds, err)
		}
		return rounds[1]
	}
	wanted := slices.Collect(secondRound(code.Set{}).All())[0]
	if secondRound(code.SetOf(wanted)).Has(wanted) {
		t.Errorf("it asks position %d", wanted)
	}
}
