package volume

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
)

func numbered(n int) Stripe { return Stripe{ID: [18]byte{byte(n >> 8), byte(n)}, Length: 3} }

// repaired has site 2 finish a repair that compared these positions, and did without stripes first to last in them.
func repaired(t *testing.T, v *Volume, f Findings, first, last int) *Volume {
	t.Helper()
	v = v.Seal(2, nil)
	for n := first; n <= last; n++ {
		f.Add(v, numbered(n), f.Compared)
	}
	v, err := v.Swap(2, v.Epoch, f)
	if err != nil || v.Check() != nil {
		t.Fatal(err, v.Check())
	}
	return v
}

func TestAStripeIsExcusedOnlyIfWaitingCannotHelp(t *testing.T) {
	v, wanted := example(), code.SetOf(3)
	if v.Excuses(numbered(1), wanted, v.Positions(2)) {
		t.Error("a stripe was excused although three sites may have it")
	}
	if !v.Excuses(numbered(1), wanted, v.Positions(2).Union(v.Positions(3))) {
		t.Error("a stripe that two sites lack holds up the swap")
	}
	if v = repaired(t, v, Findings{Compared: wanted}, 1, 1); !v.Excuses(numbered(1), wanted, wanted) {
		t.Error("a stripe that is on record holds up the swap again")
	}
}

func TestAGapGoesOnlyWhenARepairCouldHaveFoundItAgain(t *testing.T) {
	both := Findings{Compared: code.SetOf(3, 4)}
	few, many := repaired(t, example(), both, 1, 2), repaired(t, example(), both, 1, 1000)
	partial := Findings{Compared: both.Compared, Unlisted: code.SetOf(20)}
	for name, c := range map[string]struct {
		v    *Volume
		f    Findings
		lost int64
	}{
		"nothing was compared":              {few, Findings{}, 2},
		"one holder was away":               {few, Findings{Compared: code.SetOf(3)}, 2},
		"a list was missing":                {few, partial, 0},
		"and some stripes have no name":     {many, partial, 1000},
		"every list was there to find them": {many, both, 0},
	} {
		if v := repaired(t, c.v, c.f, 1, 0); v.Lost() != c.lost || v.DropsStrays(0) != (c.lost == 0) {
			t.Errorf("%s: the gaps are %+v", name, v.Gaps)
		}
	}
}

func TestAGapIsBoundedAndKeepsTheNamesThatItHad(t *testing.T) {
	f := Findings{Compared: code.SetOf(3)}
	v := repaired(t, repaired(t, example(), f, 5000, 5000), f, 1, 5000)
	if named := v.Named(); len(named) != MostNamed || !slices.Contains(named, numbered(5000)) || v.Lost() != 5000 {
		t.Errorf("%d stripes are lost, and %v named", v.Lost(), named)
	}
	if pause := v.RetryAfter(time.Minute); pause != longestRetry*time.Minute {
		t.Errorf("they are tried every %v", pause)
	}
}
