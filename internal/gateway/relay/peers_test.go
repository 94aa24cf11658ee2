package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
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
	r.peers = map[string]*peer{"peer": {missed: &[]string{"other"}}}
	link := topology.SiteID(0)
	for highest([]byte{byte(link)}, c.Sites[0].Gateways, func(string) bool { return true }).Name != "self" {
		link++
	}
	for _, step := range []struct {
		then          func()
		healerReaches int
		want          int64
	}{{r.fallSilent, 3, 300}, {r.resume, 3, 600}, {r.resume, 2, 900}, {r.fallSilent, 1, 900}} {
		step.then()
		r.told.Gateways, r.toldAt = step.healerReaches, time.Now()
		if got := r.hear(c).share(r.budget(1), link); got != step.want {
			t.Errorf("it hands out %d, want %d", got, step.want)
		}
	}
}

// Each bit of a fault cuts the calls from one gateway to another, or from the healer to one. With all of those cut there is no healer.
func TestNoSplitOfASitesGatewaysPassesALinksBudget(t *testing.T) {
	const n, budget, healer = 3, 600, 3
	gateways := []*topology.Process{{Name: "0"}, {Name: "1"}, {Name: "2"}}
	for fault := range 1 << (n*n + n) {
		cut := func(from, to int) bool { return from != to && fault&(1<<(from*n+to)) != 0 }
		missedBy := func(from int) (names []string) {
			for to, g := range gateways {
				if cut(from, to) {
					names = append(names, g.Name)
				}
			}
			return names
		}
		// The other site reaches all, or all but one that nobody else reaches either, and that can still call out.
		farMisses := [][]string{nil}
		if cut(1, 0) && cut(2, 0) && cut(healer, 0) {
			farMisses = append(farMisses, []string{"0"})
		}
		for _, far := range farMisses {
			hearings := map[string]hearing{}
			for i, g := range gateways {
				h := hearing{self: g.Name, gateways: gateways, missed: map[string][]string{"far": far}}
				for j, other := range gateways {
					if !cut(i, j) {
						h.missed[other.Name] = missedBy(j)
					}
				}
				if !cut(healer, i) {
					h.polled = n - len(missedBy(healer))
				}
				hearings[g.Name] = h
			}
			for link := range topology.SiteID(6) {
				handed, sum := map[string]bool{}, int64(0)
				for name, h := range hearings {
					owner := h.owner(name, link)
					if owner == nil && far == nil {
						t.Fatalf("with fault %b, gateway %s has nobody to spend from", fault, name)
					}
					if owner != nil && !handed[owner.Name] {
						handed[owner.Name], sum = true, sum+hearings[owner.Name].share(budget, link)
					}
				}
				if sum > budget || fault < 1<<(n*n) && len(missedBy(0))+len(missedBy(1))+len(missedBy(2)) == 0 && sum < budget {
					t.Fatalf("with fault %b, and the other site missing %v, link %d carries %d of %d", fault, far, link, sum, budget)
				}
			}
		}
	}
}
