package object

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/code"
)

const slowSiteBy = 2 * time.Second

func holdBesideSlowSite(t *testing.T, slow int) *held {
	h := hold(t, code.Shape{Profile: "local", Sites: 4, PerSite: 4}, false)
	h.takes = func(p code.Position) time.Duration {
		if h.v.Code().Site(p) == slow {
			return slowSiteBy
		}
		return time.Millisecond
	}
	return h
}

// A cache's owner is not told the MD5.
func TestWithNoMD5ASlowSiteIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for slow := range 4 {
			h, began := holdBesideSlowSite(t, slow), time.Now()
			_, _, err := h.gateway(0, writersSecret).readFramed(t.Context(), h.v, allOf(h.extent))
			if took := time.Since(began); err != nil || took > slowSiteBy*3/2 {
				t.Errorf("with site %d slow, a read takes %v and gives %v", slow, took, err)
			}
		}
	})
}

func TestASlowSiteLetsNoForgeryThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for slow := range 4 {
			h := holdBesideSlowSite(t, slow)
			h.forge(forgedAt, code.Set{})
			for _, site := range h.v.Sites {
				for _, length := range []int{100, heldBytes - forgedAt} {
					if err := h.read(h.gateway(site, writersSecret), forgedAt-50, length); err != nil {
						t.Errorf("with site %d slow, a read of %d bytes in site %d gives %v", slow, length, site, err)
					}
				}
			}
		}
	})
}
