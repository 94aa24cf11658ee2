package relay

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACallOutlastsAMissedProbeByItsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, p := new(Relay), newPeer(nil)
		p.resume()
		small, endSmall := r.begin(t.Context(), p, 0)
		large, endLarge := r.begin(t.Context(), p, 6*time.Second)
		after := func(d time.Duration, when string, smallGoesOn, largeGoesOn bool) {
			t.Helper()
			time.Sleep(d)
			if synctest.Wait(); (small.Err() == nil) != smallGoesOn || (large.Err() == nil) != largeGoesOn {
				t.Fatalf("%s: the small call has %v, and the large one %v", when, small.Err(), large.Err())
			}
		}
		after(time.Hour, "on a slow link", true, true)
		p.fallSilent(0)
		after(5*time.Second, "after a missed probe", false, true)
		p.resume()
		after(time.Hour, "when the peer was only late", false, true)
		p.fallSilent(0)
		after(6*time.Second, "when the peer is gone", false, false)
		endSmall()
		if endLarge(); len(p.calls) > 0 {
			t.Error("the peer still counts as busy")
		}
	})
}

func TestACallToASilentPeerGoesOnOnlyIfItComesBack(t *testing.T) {
	for _, comesBack := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p := newPeer(nil)
			ctx, end := new(Relay).begin(t.Context(), p, 0)
			defer end()
			if time.Sleep(graceLimit / 2); comesBack {
				p.resume()
			}
			if time.Sleep(graceLimit); (ctx.Err() == nil) != comesBack {
				t.Errorf("comes back: %t, and the call has %v", comesBack, ctx.Err())
			}
		})
	}
}
