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

	const sync = 3 * 0.008
	ofAll := func(images, small float64, slotBytes int64) float64 { // disks that so many writes a second keep busy
		return 1200 * Reference.Busy(Load{Images: images / 1200, ImageBytes: 60e6, SmallPuts: small / 1200, On: Size{1200, 4, slotBytes}}.Steady(c))
	}
	near(t, "a lone image and its verdict", ofAll(1, 0, 58e9), 48*(sync+0.01)+12*sync)
	near(t, "a lone small object and its verdict", ofAll(0, 1, 58e9), 2*12*sync)
	near(t, "small objects at the peak", ofAll(0, 2000, 58e9), 3*12*9.25*sync)
	near(t, "images at the peak", ofAll(80, 0, 58e9), 80*48*0.01+(2*48*5.25+3*12*9.25)*sync)
	near(t, "ten times as many", ofAll(800, 0, 58e9), 800*48*0.01+(12*48*5.25+3*12*9.25)*sync)
	near(t, "on disks too small to take turns", ofAll(80, 0, 256e6), 80*48*(sync+0.01)+3*12*9.25*sync)
	near(t, "a small read", Reference.Busy(Load{SmallReads: 1}.Steady(c)), 0.008)
}

func TestRepairHasWhatClientsLeaveAndSeeksBackAfterThem(t *testing.T) {
	const run, slice = 8 * SliceBytes, SliceBytes / Rate
	near(t, "a run", Reference.RunSeconds(Work{}, run, false), (0.008+8*slice)/0.98)
	near(t, "one that is written", Reference.RunSeconds(Work{}, run, true), (3*0.008+8*slice)/0.98)
	// Clients that take seven tenths of the time come in nearly every slice.
	near(t, "beside clients", Reference.RunSeconds(Work{87.5, 87.5, 0}, run, false), (0.008+8*slice+7*0.92*0.008)/0.28)
	near(t, "beside too many", Reference.RunSeconds(Work{1000, 1000, 0}, run, false), 8*(0.008+slice)/leastRepair)
}
