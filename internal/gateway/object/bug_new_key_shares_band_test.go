package object

import (
	"testing"
	"testing/synctest"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestWhatAnEarlierKeyOfTheSameBandTaggedIsReadWithASiteOut(t *testing.T) {
	bug.Known(t, "new_key_shares_band")
	synctest.Test(t, func(t *testing.T) {
		h := hold(t, code.Shape{Profile: "rs", Sites: 4, PerSite: 3}, true)
		h.lost = h.v.Positions(2)
		if err := h.readAll(secretOfBand(false)); err != nil {
			t.Fatal("with a key of another band: ", err)
		}
		if err := h.readAll(secretOfBand(true)); err != nil {
			t.Error(err)
		}
	})
}
