package simulate

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

// tidewater has all its nodes and a tenth of its volumes, with short slots, and a leader in two sites.
func tidewater(t *testing.T, profile string) *run {
	t.Parallel()
	c := Uniform(profile, 4, 300, 40, 18e12, 5e9)
	c.Timing.DeadAfter = 5 * time.Second
	w, err := newWorld(c, 640, 1, pacing{
		tuning: core.Defaults(), pollEvery: time.Second, tickEvery: time.Second, tickAfter: time.Second / 4,
		near: 200 * time.Microsecond, far: 15 * time.Millisecond, page: 4096, seeks: true,
	})
	if err != nil {
		t.Fatal(err)
	}
	w.tuning.CalmAfter = 1000 // so that nothing is rebalanced
	w.fill(slices.Repeat([]uint32{16 << 20}, 16), slices.Collect(w.volumes)...)
	w.elect(w.sites[0])
	w.elect(w.sites[1])
	w.pass(2 * time.Second)
	t.Cleanup(func() {
		if w.err != nil {
			t.Error(w.err)
		}
	})
	return &run{world: w}
}

// killAtRandom stops so many nodes of a site.
func (r *run) killAtRandom(site, count int, seed uint64) (dead []topology.NodeID) {
	for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(300)[:count] {
		if n := r.sites[site].nodes[i]; r.strike(crash, n) != nil {
			dead = append(dead, n.ID)
		}
	}
	return dead
}

// untilRepairing returns a second after the first batch.
func (r *run) untilRepairing() {
	for r.totals.batches == 0 && r.err == nil {
		r.pass(time.Second / 4)
	}
	r.pass(time.Second)
}

func TestFortyAtRandomHealByMarginAtThePlannedCost(t *testing.T) {
	for profile, want := range map[string]float64{"mbr": 1.55, "local": 0.53} {
		t.Run(profile, func(t *testing.T) {
			r := tidewater(t, profile)
			dead, lacksTwo := r.killAtRandom(0, 40, 7), make(map[volume.ID]bool)
			for v := range r.volumes {
				lacksTwo[v.ID] = v.Where(func(id topology.NodeID) bool { return slices.Contains(dead, id) }).Len() >= 2
			}
			var last *volume.Volume
			r.onSwap = func(_ *site, v *volume.Volume) { last = v }
			r.inOrder(r.sites[0], dead)
			// Spreading over racks makes several losses in a volume a little rarer than chance would.
			if got := r.totals.crossSite / r.totals.rebuilt; got > want*1.05 || got < want*0.7 {
				t.Errorf("%.2f bytes crossed for each rebuilt, want about %.2f", got, want)
			}
			if last == nil || lacksTwo[last.ID] {
				t.Error("a volume that lacked two was the last to be healed")
			}
		})
	}
}

func TestANewFailureGoesAheadOfRunningWork(t *testing.T) {
	r := tidewater(t, "mbr")
	r.killAtRandom(0, 20, 1)
	r.untilRepairing()
	second := r.killAtRandom(0, 20, 2)
	var log strings.Builder
	before, after := math.MaxInt, math.MaxInt
	failed, waited := r.now, time.Duration(0)
	r.log, r.onRebuild = &log, func(_ *site, q core.Rebuild) {
		switch {
		case after < math.MaxInt:
		case slices.ContainsFunc(q.Wanted, func(h core.Holder) bool { return slices.Contains(second, q.Volume.Nodes[h.Position]) }):
			after, waited = q.Margin, r.now-failed
		default:
			before = q.Margin
		}
	}
	r.demand(r.unhealed)
	if after >= before || before == math.MaxInt {
		t.Errorf("after the second failure, margin %d followed %d", after, before)
	}
	// One poll finds them absent, and one tick dead.
	if waited > r.cluster.Timing.DeadAfter+2*time.Second {
		t.Errorf("their first batch went %v after the second failure", waited)
	}
	if !strings.Contains(log.String(), "a repair stops") {
		t.Error("no running job gave way")
	}
}

func TestNodesThatReturnCancelTheirRepair(t *testing.T) {
	r := tidewater(t, "mbr")
	var lost float64
	for _, id := range r.killAtRandom(0, 40, 3) {
		for _, s := range r.nodes[id].slots {
			lost += float64(s.bytes)
		}
	}
	r.untilRepairing()
	r.endFaults()
	r.demand(r.unhealed)
	if r.totals.rebuilt > lost/5 {
		t.Errorf("rebuilt %.0f bytes of %.0f although the nodes came back", r.totals.rebuilt, lost)
	}
}

func TestTwoSitesDoNotWaitForEachOther(t *testing.T) {
	r := tidewater(t, "mbr")
	r.killAtRandom(0, 10, 4)
	r.killAtRandom(1, 10, 5)
	r.demand(r.unhealed)
}

func small(nodes int) Setup {
	c := Uniform("local", 4, nodes, 2, 1e12, 5e9)
	return Setup{Cluster: c, Volumes: 32, Slot: 2e9, Seed: 1, Lost: []topology.NodeID{c.Sites[0].Nodes[0].ID}, MostBytes: 1e12}
}

func TestRepairWithNowhereToGoSaysSo(t *testing.T) {
	t.Parallel()
	if _, err := Project(t.Context(), small(12)); err == nil {
		t.Fatal("twelve slots healed on eleven nodes")
	}
}

func TestAProjectionFollowsTheDisksAndTheirClients(t *testing.T) {
	t.Parallel()
	project := func(change func(*Setup)) *Projection {
		s := small(16)
		change(&s)
		p, err := Project(t.Context(), s)
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	quiet := project(func(*Setup) {})
	if streaming := quiet.Disk / disk.Rate / float64(quiet.Disks); quiet.Healed.Seconds() < streaming || quiet.Healed.Seconds() > 1.5*streaming {
		t.Errorf("the heal takes %v, and its bytes need %.0f s of every disk", quiet.Healed, streaming)
	}
	if short := project(func(s *Setup) { s.MostBytes = quiet.Rebuilt / 4 }); math.Abs(float64(short.Healed)/float64(quiet.Healed)-1) > 0.1 {
		t.Errorf("the heal takes %v, and %v with slots a quarter as long", quiet.Healed, short.Healed)
	}
	if loaded := project(func(s *Setup) { s.Load = disktime.Tidewater.LargeOnly() }); float64(loaded.Healed)*(1-loaded.Clients/2) < float64(quiet.Healed) {
		t.Errorf("the heal takes %v, and %v while clients take %.2f of the disks", quiet.Healed, loaded.Healed, loaded.Clients)
	}
}

func TestOffloadedReadsAreProjectedOnlyForSeveralNodesAndWithinTheirShare(t *testing.T) {
	t.Parallel()
	for lost, ranges := range map[int]float64{1: 6, 4: 6, 5: 20} {
		s := Setup{Cluster: Uniform("local", 4, 40, 5, 1e12, 5e9), Volumes: 100, Slot: 2e9, Load: disktime.Tidewater, Seed: 1, MostBytes: 1e11}
		s.Load.Ranges = ranges
		for _, n := range s.Cluster.Sites[0].Nodes[:lost] {
			s.Lost = append(s.Lost, n.ID)
		}
		p, err := Project(t.Context(), s)
		if err != nil {
			t.Fatal(err)
		}
		if share := p.Offloaded / p.Rebuilt; (share > 0.001) != (lost > 1) || share > gather.OffloadShare || p.CrossSite > 0 {
			t.Errorf("with %d lost, reads add %v between sites for each byte rebuilt, and repair sends %v bytes", lost, share, p.CrossSite)
		}
	}
}
