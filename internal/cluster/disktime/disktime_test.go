package disktime

import (
	"math"
	"testing"

	"github.com/regrow-archive/regrow/code"
)

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(math.Abs(got/want-1) < 0.02) {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func TestTheLoadCostsWhatSumsByHandSay(t *testing.T) {
	c, err := code.New(code.Shape{Profile: "local", Sites: 4, PerSite: 10})
	if err != nil {
		t.Fatal(err)
	}
	// An image is 48 fragments of 2 MB, so a range of 1 MB touches one and a half.
	near(t, "a range", Reference.Busy(Load{Ranges: 1, RangeBytes: 1e6, ImageBytes: 60e6}.Reading(c)), 1.5*0.008+0.005)
	near(t, "a whole image, read", Reference.Busy(Load{Ranges: 1, RangeBytes: 60e6, ImageBytes: 60e6}.Reading(c)), 30*0.018)
	near(t, "an image", Reference.Busy(Load{Images: 1, ImageBytes: 60e6}.Steady(c)), 48*(3*0.008+0.01))
	near(t, "small objects", Reference.Busy(Load{SmallReads: 1, SmallPuts: 1}.Steady(c)), 0.008+0.85*3*0.008)
}

func TestRepairHasWhatClientsLeaveAndSeeksBackAfterThem(t *testing.T) {
	const run, slice = 8 * SliceBytes, SliceBytes / Rate
	near(t, "a run", Reference.RunSeconds(Work{}, run, false), (0.008+8*slice)/0.95)
	near(t, "one that is written", Reference.RunSeconds(Work{}, run, true), (3*0.008+8*slice)/0.95)
	// Clients that take seven tenths of the time come in nearly every slice.
	near(t, "beside clients", Reference.RunSeconds(Work{87.5, 87.5, 0}, run, false), (0.008+8*slice+7*0.92*0.008)/0.25)
	near(t, "beside too many", Reference.RunSeconds(Work{1000, 1000, 0}, run, false), 8*(0.008+slice)/leastRepair)
}
