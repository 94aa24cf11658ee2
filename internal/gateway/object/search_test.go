package object

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/code"
)

// atTolerance has site 3 silent and two nodes of site 0 lost, so that no helper of this code can be left out.
func (h *held) atTolerance(a *Archive) {
	h.lost = code.SetOf(8, 9)
	h.cutOff(a, 3)
}

var wide = code.Shape{Profile: "msr", Sites: 4, PerSite: 10}

// searchLimit has room for the news of the silence, and for one second chance.
const searchLimit = silenceShowsAfter + 8*time.Second

// True MACs look forged to another key of the band. The search for the forger must not wait for the silent site once for each helper.
func TestAnotherKeyOfTheBandReadsQuicklyAtTheTolerance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := holdInBand(t, wide, writersSecret)
		for _, site := range h.v.Sites[:3] {
			for _, length := range []int{100, heldBytes} {
				a, began := h.gateway(site, secretOfBand(true)), time.Now()
				h.atTolerance(a)
				if err := h.read(a, 0, length); err != nil || time.Since(began) > searchLimit {
					t.Errorf("a read of %d bytes in site %d takes %v and gives %v", length, site, time.Since(began), err)
				}
			}
		}
	})
}

func TestJunkPastTheToleranceIsRefusedQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := hold(t, wide, true)
		h.forge(forgedAt, h.v.Positions(0).Union(h.v.Positions(1)))
		for _, site := range h.v.Sites[:3] {
			a, began := h.gateway(site, writersSecret), time.Now()
			h.atTolerance(a)
			if err := h.read(a, 0, heldBytes); err == nil || time.Since(began) > searchLimit {
				t.Errorf("a read in site %d takes %v and gives %v", site, time.Since(began), err)
			}
		}
	})
}
