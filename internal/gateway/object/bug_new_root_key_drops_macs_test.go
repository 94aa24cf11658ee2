package object

import (
	"testing"
	"testing/synctest"

	"github.com/regrow-archive/regrow/code"
)

// No fragment is to spare, and one is forged. The read may fail, but must give no wrong byte.
func TestMACsStillHoldAfterTheRootKeyIsReplaced(t *testing.T) {
	for name, secret := range map[string]string{"the same key": writersSecret, "a new key": secretOfBand(false)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := hold(t, code.Shape{Profile: "local", Sites: 4, PerSite: 4}, true)
				forged := h.forge(forgedAt, code.Set{})
				for p := range h.v.Everywhere().Minus(forged).All() {
					if h.v.Code().Decodable(h.lost.With(p)) {
						h.lost = h.lost.With(p)
					}
				}
				t.Log(h.read(h.gateway(0, secret), forgedAt-50, 100))
			})
		})
	}
}
