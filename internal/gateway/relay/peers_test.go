package relay

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACallOutlastsAMissedProbeByItsExtraWait(t *testing.T) {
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

func TestRepairWaitsForALateAskerAndGivesUpOnASilentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPeer(nil)
		r := &Relay{peers: map[string]*peer{"asker": p}}
		p.resume()
		holdBack := func(want error, after time.Duration, then func()) {
			t.Helper()
			began := time.Now()
			defer time.AfterFunc(time.Minute, func() { r.mu.Lock(); then(); r.mu.Unlock() }).Stop()
			if err := r.holdBack(t.Context(), "asker"); err != want || time.Since(began).Round(time.Second) != after {
				t.Errorf("got %v after %v, want %v after %v", err, time.Since(began), want, after)
			}
		}
		p.probedAt = time.Now()
		holdBack(nil, 0, nil)
		p.probedAt = time.Now().Add(-lateAfter)
		holdBack(nil, time.Minute, func() { p.probedAt = time.Time{} })
		p.probedAt = time.Now().Add(-lateAfter)
		holdBack(errSilent, time.Minute, func() { p.fallSilent(0) })
	})
}
