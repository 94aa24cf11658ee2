package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
)

func newPeer() *peer { return &peer{Process: &topology.Process{Name: "peer"}} }

func (r *Relay) resume() {
	r.table.Probed(time.Now(), "peer", health.Observation{Answered: true}, false)
}
func (r *Relay) fallSilent() { r.table.Probed(time.Now(), "peer", health.Observation{}, true) }

func TestACallOutlastsAMissedProbeByItsExtraWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, p := new(Relay), newPeer()
		r.resume()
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
		r.fallSilent()
		after(5*time.Second, "after a missed probe", false, true)
		r.resume()
		after(time.Hour, "when the peer was only late", false, true)
		r.fallSilent()
		after(6*time.Second+lookEvery, "when the peer is gone", false, false)
		endSmall()
		if endLarge(); p.calls > 0 {
			t.Error("the peer still counts as busy")
		}
	})
}

func TestACallToASilentPeerGoesOnOnlyIfItComesBack(t *testing.T) {
	for _, comesBack := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := new(Relay)
			r.fallSilent()
			time.Sleep(time.Second)
			ctx, end := r.begin(t.Context(), newPeer(), 0)
			defer end()
			if time.Sleep(health.Grace / 2); comesBack {
				r.resume()
			}
			if time.Sleep(health.Grace); (ctx.Err() == nil) != comesBack {
				t.Errorf("comes back: %t, and the call has %v", comesBack, ctx.Err())
			}
		})
	}
}

func TestRepairWaitsForALateAskerAndGivesUpOnASilentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(Relay)
		r.resume()
		awaitAsker := func(want error, after time.Duration, then func()) {
			t.Helper()
			began := time.Now()
			defer time.AfterFunc(time.Minute, then).Stop()
			if err := r.awaitAsker(t.Context(), "peer"); err != want || time.Since(began).Round(time.Second) != after {
				t.Errorf("got %v after %v, want %v after %v", err, time.Since(began), want, after)
			}
		}
		time.Sleep(time.Second)
		r.table.Ask(time.Now(), "peer")
		awaitAsker(nil, 0, nil)
		time.Sleep(lateAfter)
		awaitAsker(nil, time.Minute, r.resume)
		time.Sleep(time.Second)
		r.table.Ask(time.Now(), "peer")
		time.Sleep(lateAfter)
		awaitAsker(errSilent, time.Minute, r.fallSilent)
	})
}

func TestGatewaysThatCannotReachEachOtherShareALinksBudget(t *testing.T) {
	c := &topology.Cluster{RepairShare: 1, Links: [][]topology.Link{{{}, {Rate: 900}}, {{}, {}}}}
	c.Sites = []*topology.Site{{Gateways: []*topology.Process{{Name: "self"}, {Name: "peer"}, {Name: "other"}}}, {ID: 1}}
	r := &Relay{Config: Config{Cluster: func() *topology.Cluster { return c }, Name: "self", Map: clustermap.New(nil, nil)}}
	for _, step := range []struct {
		then          func()
		healerReaches int
		want          int64
	}{{r.fallSilent, 3, 300}, {r.resume, 3, 600}, {r.resume, 2, 900}, {r.fallSilent, 1, 900}} {
		step.then()
		r.told.Gateways, r.toldAt = step.healerReaches, time.Now()
		if got := r.ownedBudget(c, 1); got != step.want {
			t.Errorf("it hands out %d, want %d", got, step.want)
		}
	}
}
