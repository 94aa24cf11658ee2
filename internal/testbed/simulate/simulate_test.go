package simulate

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// tidewater has all its nodes, each a tenth full so that the tests are quick.
func tidewater(profile string) Setup {
	return Setup{
		Cluster: Uniform(profile, 4, 300, 40, 18e12, 5e9), Seed: 1, Fill: 0.1,
		DiskRate: 200e6, JobRate: 100e6, Step: 5 * time.Minute,
	}
}

func nodes(s Setup, site int, indexes ...int) (ids []topology.NodeID) {
	for _, i := range indexes {
		ids = append(ids, s.Cluster.Sites[site].Nodes[i].ID)
	}
	return ids
}

func random(s Setup, site int, seed uint64) []topology.NodeID {
	return nodes(s, site, rand.New(rand.NewPCG(seed, 0)).Perm(300)[:40]...)
}

func run(t *testing.T, s Setup) *Result {
	t.Helper()
	r, err := Run(s)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func checkWhole(t *testing.T, r *Result, dead []topology.NodeID) {
	t.Helper()
	for _, v := range r.Volumes {
		distinct := len(slices.Compact(slices.Sorted(slices.Values(v.Nodes)))) == len(v.Nodes)
		onDead := v.Where(func(n topology.NodeID) bool { return slices.Contains(dead, n) })
		if !v.Open() || !distinct || !onDead.Empty() {
			t.Fatalf("volume %d: open %v, distinct nodes %v, on dead nodes %v", v.ID, v.Open(), distinct, onDead)
		}
	}
}

func TestFortyAtRandomHealByMarginAtThePlannedCost(t *testing.T) {
	for profile, want := range map[string]float64{"mbr": 1.55, "local": 0.53} {
		t.Run(profile, func(t *testing.T) {
			t.Parallel()
			s := tidewater(profile)
			dead := random(s, 0, 7)
			s.Events = []Event{{Nodes: dead}}
			r := run(t, s)
			checkWhole(t, r, dead)
			if !slices.IsSortedFunc(r.Starts, func(a, b Start) int { return a.Margin - b.Margin }) {
				t.Error("a volume started before one with less margin")
			}
			// Spreading over racks makes several losses in a volume a little rarer than chance would.
			if got := r.CrossSite / r.Rebuilt; got > want*1.05 || got < want*0.7 {
				t.Errorf("%.2f bytes crossed for each rebuilt, want about %.2f", got, want)
			}
			if r.NoneLacksTwo >= r.Healed {
				t.Errorf("volumes lacked two until %v, of %v", r.NoneLacksTwo, r.Healed)
			}
		})
	}
}

func TestANewFailureGoesAheadOfRunningWork(t *testing.T) {
	s := tidewater("mbr")
	first, second := random(s, 0, 1)[:20], random(s, 0, 2)[:20]
	s.Events = []Event{{Nodes: first}, {At: 30 * time.Minute, Nodes: second}}
	r := run(t, s)
	checkWhole(t, r, slices.Concat(first, second))
	i := slices.IndexFunc(r.Starts, func(s Start) bool { return s.At >= 30*time.Minute })
	if i < 1 || r.Starts[i].At != 30*time.Minute || r.Starts[i].Margin >= r.Starts[i-1].Margin {
		t.Fatalf("after the second failure, %+v followed %+v", r.Starts[i], r.Starts[i-1])
	}
	starts := make(map[volume.ID]int)
	for _, s := range r.Starts {
		starts[s.Volume]++
	}
	if len(starts) == len(r.Starts) {
		t.Error("no running job gave way")
	}
}

func TestNodesThatReturnCancelTheirRepair(t *testing.T) {
	s := tidewater("mbr")
	dead := random(s, 0, 3)
	s.Events = []Event{{Nodes: dead}}
	full := run(t, s)
	s.Events = append(s.Events, Event{At: 10 * time.Minute, Nodes: dead, Return: true})
	r := run(t, s)
	checkWhole(t, r, nil)
	if r.Rebuilt > full.Rebuilt/5 {
		t.Errorf("rebuilt %.0f bytes of %.0f although the nodes came back", r.Rebuilt, full.Rebuilt)
	}
}

func TestTwoSitesDoNotWaitForEachOther(t *testing.T) {
	s := tidewater("mbr")
	dead := slices.Concat(random(s, 0, 4)[:10], random(s, 1, 5)[:10])
	s.Events = []Event{{Nodes: dead}}
	r := run(t, s)
	checkWhole(t, r, dead)
	if again := run(t, s); !reflect.DeepEqual(r.Starts, again.Starts) || math.Abs(r.CrossSite-again.CrossSite) > 1 {
		t.Error("the same seed gave another run")
	}
}

func TestRepairWithNowhereToGoSaysSo(t *testing.T) {
	s := tidewater("local")
	s.Cluster = Uniform("local", 4, 12, 2, 1e12, 5e9)
	s.Events = []Event{{Nodes: nodes(s, 0, 0)}}
	if _, err := Run(s); err == nil {
		t.Fatal("twelve slots healed on eleven nodes")
	}
}
