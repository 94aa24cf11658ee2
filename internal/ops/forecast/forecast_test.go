package forecast

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/deploy"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// tidewater forecasts the built-in cluster, after an edit.
func tidewater(edit func(*topology.Cluster)) *Forecast {
	c, err := topology.Parse("cluster.yaml", deploy.ClusterFile)
	if err != nil {
		panic(err)
	}
	edit(c)
	f, err := Make(c)
	if err != nil {
		panic(err)
	}
	if _, err := json.Marshal(f); err != nil { // as it would for NaN or infinity
		panic(err)
	}
	return f
}

var asItIs = sync.OnceValue(func() *Forecast { return tidewater(func(*topology.Cluster) {}) })

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if !(math.Abs(got-want) <= within) {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func warns(f *Forecast, text string) bool {
	return slices.ContainsFunc(f.Warnings, func(w string) bool { return strings.Contains(w, text) })
}

func TestTidewaterGetsThePublishedTables(t *testing.T) {
	f := asItIs()
	for name, want := range map[string]struct {
		storage        float64
		rows           int
		sent, optimums [5]float64 // for 1, 2 and 3 lost, and for each byte rebuilt of a rack and at random
	}{
		"rs":     {1.429, 10, [5]float64{19, 20, 21, 14.5, 11.3}, [5]float64{1.5, 3, 4.5, 1.5, 1.51}},
		"msr":    {1.429, 10, [5]float64{1.5, 3.5, 6.5, 1.63, 1.84}, [5]float64{1.5, 3, 4.5, 1.5, 1.51}},
		"mbr":    {1.446, 10, [5]float64{1, 3, 6, 1.25, 1.55}, [5]float64{1, 2.5, 4, 1.13, 1.22}},
		"hybrid": {1.558, 10, [5]float64{0, 1, 4, 0.25, 0.68}, [5]float64{0, 1, 2.33, 0.25, 0.47}},
		"local":  {1.600, 12, [5]float64{0, 0, 3, 0, 0.53}, [5]float64{0, 0, 1.5, 0, 0.26}},
	} {
		p := f.Profile(name)
		near(t, name+"'s storage", p.StorageOverhead, want.storage, 0.0005)
		if len(p.Repair) != want.rows {
			t.Errorf("%s has %d rows", name, len(p.Repair))
		}
		var sent, optimums []float64
		for _, l := range p.Repair[:3] {
			sent, optimums = append(sent, l.CrossSite), append(optimums, l.OptimumCrossSite)
		}
		sent = append(sent, p.Rack.CrossSite, p.Random.CrossSite)
		optimums = append(optimums, p.Rack.OptimumCrossSite, p.Random.OptimumCrossSite)
		for i := range sent { // the tables have three figures
			near(t, fmt.Sprint(name, "'s column ", i), sent[i], want.sent[i], 0.0051*max(1, want.sent[i]))
			near(t, fmt.Sprint(name, "'s optimum ", i), optimums[i], want.optimums[i], 0.0051)
		}
	}
	if got := f.Rival.Repair[:3]; !slices.Equal(got, []float64{2, 4, 7}) {
		t.Errorf("Reed-Solomon with sums sends %v", got)
	}
}

func TestOddsAgreeWithDrawingNodes(t *testing.T) {
	const width, dead, nodes, draws = 10, 40, 300, 20_000
	random, drawn := rand.New(rand.NewPCG(1, 2)), make(odds, width+1)
	for range draws {
		lost := 0
		for _, node := range random.Perm(nodes)[:width] {
			if node < dead {
				lost++
			}
		}
		drawn[lost] += 1.0 / draws
	}
	for lost, want := range drawn {
		near(t, fmt.Sprint("the odds of ", lost), randomOdds(width, dead, nodes)[lost], want, 0.01)
	}
}

func TestBillsAndTimesAgreeWithSumsDoneByHand(t *testing.T) {
	f := asItIs()
	about := func(what string, got, want float64) { t.Helper(); near(t, what, got, want, want/200) }
	const mbrNodeTB, localSiteTB = 9600 * 1.446 / 1200, 9600 * 1.6 / 4
	mbr, local := f.Profile("mbr"), f.Profile("local")
	about("mbr's storage", mbr.Bill.Storage, 9600*1.446*4*12)
	about("mbr's repair", mbr.Bill.Repair, mbrNodeTB*(3*365*1+40*1.25)*20)
	about("local's writes", local.Bill.Writes, 9600*1*20)
	// A small range lies in one site, which is the reader's one time in four.
	near(t, "local's reads", local.ReadCrossSite, 0.75, 0.03)
	// Three links share the load, and repair has half of each one's 5 GB/s.
	about("mbr's rack", mbr.Rack.IdleHealSeconds, linkSlowdown*40*mbrNodeTB*1e12*1.25/3/2.5e9)
	// 299 disks pass over 11 slots and write one. Each run takes a seek, a write's two more, and upkeep has a fiftieth.
	perByte := (12/200e6 + 14*0.008/runBytes) / 0.98
	about("local's node", local.Node.IdleHealSeconds, nodeSlowdown*localSiteTB*1e12/300*perByte/299)
	if rs := f.Profile("rs"); rs.Rack.LimitedBy != "links" || local.Node.LimitedBy != "disks" {
		t.Errorf("the limits are %s and %s", rs.Rack.LimitedBy, local.Node.LimitedBy)
	}
	// An image is 48 fragments of 2 MB, so a range touches one and a half. Two volumes take images at a time, and each of their disks syncs
	// 5.25 times a second. Three volumes of 12 disks take the small objects and the verdicts, and sync 9.25 times.
	const images = 5e9 / 60e6
	writes, reads := images*60e6*1.6/200e6+(2*48*5.25+3*12*9.25)*3*0.008, 9000*(1.5*0.008+1e6/200e6)
	near(t, "the clients' share of local's disks", local.ClientShare, (writes+reads)/1200, 0.01)
	// With a rack lost, 13% of what ranges want is on dead nodes, and takes 10 disks to work out.
	near(t, "their share with a rack lost", local.Rack.ClientShare, (writes+reads*(1+40.0/300*9))/4/260, 0.03)
	if least := local.Rack.IdleHealSeconds / (1 - local.ClientShare); local.Rack.HealSeconds < least {
		t.Errorf("a rack takes %v s beside clients, who leave time for no less than %v", local.Rack.HealSeconds, least)
	}
}

func TestReadsAreBilledAtTheFilesOwnRate(t *testing.T) {
	local := asItIs().Profile("local")
	near(t, "a year of reads", local.Bill.Reads, 9000*1e6*yearSeconds*0.75*0.02/1e9, 50_000)
	// Four gateways with 32 GiB each keep the other sites' three quarters of the most popular images.
	var hits, all float64
	for rank := 1.0; rank <= 9.6e15/60e6; rank += math.Ceil(rank / 1e4) {
		if all += math.Ceil(rank/1e4) * math.Pow(rank, -1.1); rank <= 4*(32<<30)/45e6 {
			hits = all
		}
	}
	near(t, "the share that the cache saves", local.Cache.Saves/local.Bill.Reads, 1-cacheMisses*(1-hits/all), 0.005)
	near(t, "without one", tidewater(func(c *topology.Cluster) { c.CacheBytes = 0 }).Profile("local").Cache.Saves, 0, 0)
}

func TestRoomAndTheLoadWithASiteOutAgreeWithSumsDoneByHand(t *testing.T) {
	local := tidewater(func(c *topology.Cluster) { c.Workload.StoredBytes, c.Workload.SmallObjects = 8e15, 0 }).Profile("local")
	room := 4*260*15e12*0.96/1.6 - 8e15
	near(t, "the room", local.Room.Bytes, room, room/50)
	near(t, "its seconds at the peak", local.Room.PeakSeconds, room/5e9, room/5e9/50)
	// A quarter of the ranges read 30 disks, once each, and half of those save a quarter of their bytes. An image is 36 fragments of 3 MB.
	// 900 disks do all that.
	const images = 5e9 / 60e6
	busy := (9000*(0.75*(1.5*0.008+1e6/200e6)+0.25*30*(0.008+0.875e6/200e6)) + images*36*3e6/200e6 + (2*36*5.25+3*12*9.25)*3*0.008) / 900
	near(t, "the share that fits", local.SiteOut.PeakShare, bearable/busy, 0.005)
}

func TestEachWordShowsItsToleranceAndWhatFitsWithASiteOut(t *testing.T) {
	f, fits := asItIs(), 0.0
	if len(f.Words) != 3 || f.Words[0].SiteOut != f.Profile("local").SiteOut {
		t.Fatalf("%+v", f.Words)
	}
	for i, want := range [][3]int{{10, 10, 30}, {5, 8, 15}, {2, 6, 6}} {
		w := f.Words[i]
		if [3]int{w.FragmentsPerWord, w.ToleratedFailures, w.SiteOut.Helpers} != want || w.SiteOut.PeakShare <= fits {
			t.Errorf("%+v, want %v and that more than %v fits", w, want, fits)
		}
		fits = w.SiteOut.PeakShare
	}
}

func TestTheShapeFollowsTheExpectedLosses(t *testing.T) {
	withoutSpares := func(edit func(*topology.Cluster)) *Forecast { // and so spread over the racks
		return tidewater(func(c *topology.Cluster) { c.Spares = 0; edit(c) })
	}
	f := withoutSpares(func(*topology.Cluster) {})
	for i, want := range []struct {
		name                      string
		storage, twoRacks, random float64
	}{{"10+2", 1.6, 0.36, 0.53}, {"20+4", 1.6, 0.17, 0.30}, {"10+3", 1.733, 0.06, 0.18}} {
		p := f.Shapes[i]
		near(t, want.name+"'s storage", p.StorageOverhead, want.storage, 0.001)
		near(t, want.name+" with half of two racks lost", p.TwoRacks.CrossSite, want.twoRacks, 0.005)
		near(t, want.name+" at random", p.Random.CrossSite, want.random, 0.005)
		if p.Name != want.name || p.Regenerates != (i == 0) || p.Rack.CrossSite > 0 {
			t.Errorf("%+v", p)
		}
	}
	// A burst costs 10+2 $5,400, 20+4 $3,100 and 10+3 $2,000, whose storage is $62,000 a year dearer.
	for _, c := range []struct {
		bursts      float64
		within      time.Duration
		shape, says string
	}{
		{0, 24 * time.Hour, "10+2", "with 12 or more in a site"},
		{2, 24 * time.Hour, "10+2", "20+4 costs $"},
		{2, 240 * time.Hour, "20+4", "does not regenerate"},
		{30, 24 * time.Hour, "10+3", "does not regenerate"},
	} {
		f := withoutSpares(func(t *topology.Cluster) {
			t.Workload.RandomLossesPerYear, t.Workload.HealRackWithin = c.bursts, c.within
			t.Workload.HealNodeWithin = max(t.Workload.HealNodeWithin, c.within/24) // 20+4 takes 4.3 h
		})
		if f.RecommendedShape != c.shape || !strings.Contains(f.ShapeReason, c.says) {
			t.Errorf("with %v bursts to heal within %v: %s. %s", c.bursts, c.within, f.RecommendedShape, f.ShapeReason)
		}
	}
	own := withoutSpares(func(c *topology.Cluster) { c.Extra = 2 })
	if own.Recommended != "local" || own.RecommendedShape != "10+2" || !strings.Contains(own.ShapeReason, "10+4 does not regenerate") {
		t.Errorf("for a file with 10+4: %s, %s. %s", own.Recommended, own.RecommendedShape, own.ShapeReason)
	}
	finer := withoutSpares(func(c *topology.Cluster) {
		for _, s := range c.Sites {
			for i, n := range s.Nodes {
				n.Rack = fmt.Sprint(i / 20)
			}
		}
	})
	if strings.Contains(finer.ShapeReason, "Finer") {
		t.Errorf("with 15 power domains: %s", finer.ShapeReason)
	}
}

func TestTheAdviceSaysWhenAnotherProfileIsCheaper(t *testing.T) {
	f := asItIs()
	if f.Recommended != "local" || f.Cheapest != "hybrid" || !strings.Contains(f.Reason, "hybrid costs $") {
		t.Errorf("%s, and %s is cheapest: %s", f.Recommended, f.Cheapest, f.Reason)
	}
	// local sends the least for a write, so more writes turn the order round.
	f = tidewater(func(c *topology.Cluster) { c.Workload.WrittenPerYear = 3 * c.Workload.StoredBytes })
	if f.Cheapest != "local" || !strings.Contains(f.Reason, "also has the lowest bill") {
		t.Errorf("%s is cheapest: %s", f.Cheapest, f.Reason)
	}
}

func TestRecommendationKeepsToTheStorageLimitAndBreaksTiesByTime(t *testing.T) {
	profile := func(name string, storage, crossSite, seconds float64) Profile {
		return Profile{Name: name, StorageOverhead: storage, YearlyCost: 1, Random: Scenario{CrossSite: crossSite, HealSeconds: seconds}}
	}
	f := Forecast{Profiles: []Profile{
		profile("fat", 1.61, 0, 1), profile("chatty", 1.4, 2, 1), profile("slow", 1.5, 1, 9), profile("quick", 1.6, 1, 8),
	}}
	if f.recommend(); f.Recommended != "quick" {
		t.Error(f.Reason)
	}
}

func TestWarningsComeOnlyWhenTheLoadDoesNotFit(t *testing.T) {
	for _, text := range []string{"(120 GB/s) cannot fit the links", "carry 60 GB/s", "18 PB raw holds 9.34 PB", "Above 87% full"} {
		if !warns(asItIs(), text) {
			t.Errorf("no warning says %q: %q", text, asItIs().Warnings)
		}
	}
	modest := func(c *topology.Cluster) { c.Workload.WritesPerSecond, c.Workload.StoredBytes = 80, 8e15 }
	if f := tidewater(modest); len(f.Warnings) != 2 || !warns(f, "the target is 24 h. The disks are the limit") {
		t.Errorf("spinning disks under this load miss both targets for 40 nodes, but got %q", f.Warnings)
	}
	if f := tidewater(func(c *topology.Cluster) { modest(c); c.Workload.DiskAccess = 100 * time.Microsecond }); len(f.Warnings) > 0 {
		t.Errorf("a load that fits got %q", f.Warnings)
	}
	f := tidewater(func(c *topology.Cluster) {
		modest(c)
		for _, n := range c.Sites[2].Nodes {
			n.DiskRate = 10e6
		}
	})
	if !warns(f, "cannot fit the disks") || !warns(f, "the target is 24 h. The disks are the limit") {
		t.Errorf("slow disks got %q", f.Warnings)
	}
}

func TestADearLinkRaisesTheBillOnlyWherePlansCannotAvoidIt(t *testing.T) {
	f := tidewater(func(c *topology.Cluster) { c.Links[1][0].PricePerGB = 1 })
	for _, p := range f.Profiles {
		if p.Random.DollarsPerTB < p.Random.OptimumPerTB {
			t.Errorf("%s beats its optimum: %+v", p.Name, p.Random)
		}
	}
	// Site 0 does better to ask two sites for 4/3 than three for 1.
	near(t, "mbr's dollars for one node", f.Profile("mbr").Node.DollarsPerTB, 20*(4.0/3+3)/4, 0.01)
}

func TestOddClustersGetAnAnswer(t *testing.T) {
	f := tidewater(func(c *topology.Cluster) {
		c.Sites, c.Links, c.Workload = c.Sites[:3], c.Links[:3], topology.Workload{}
		for i := range c.Links {
			c.Links[i] = make([]topology.Link, 3) // free, and with no cap
			c.Sites[i].Nodes = c.Sites[i].Nodes[:11]
		}
	})
	if !strings.Contains(f.Reason, "No profile stays within 1.6×") || f.Profile("local") != nil ||
		!warns(f, "it needs 12 nodes in each site") || !warns(f, "cannot rebuild a rack of 11") {
		t.Errorf("%s\n%q", f.Reason, f.Warnings)
	}
	if picture, err := f.Plot("svg"); err != nil || bytes.Contains(picture, []byte("NaN")) {
		t.Errorf("the plot has a point that is nowhere (%v)", err)
	}
}

func TestThePictureInTheDocsIsCurrent(t *testing.T) {
	committed, err := os.ReadFile("../../../docs/codes.svg")
	if picture, _ := asItIs().Plot("svg"); err != nil || !bytes.Equal(committed, picture) {
		t.Errorf("run `regrow plan --plot docs/codes.svg` (%v)", err)
	}
}
