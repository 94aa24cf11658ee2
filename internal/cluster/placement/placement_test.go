package placement_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

type views = map[topology.SiteID]placement.View

var (
	absent        = health.Node{Absent: true}
	slow          = health.Node{Slow: true}
	inMaintenance = health.Node{Maintenance: true}
	full          = health.Node{Disk: health.Disk{Full: true}}

	with = placement.View{}.With
)

var cluster = simulate.Uniform("local", 4, 16, 2, 2<<30, 0)

func first(site, n int) (ids []topology.NodeID) {
	for _, node := range cluster.Sites[site].Nodes[:n] {
		ids = append(ids, node.ID)
	}
	return ids
}

// topUp opens what the healers would.
func topUp(h *placement.Health, volumes map[volume.ID]*volume.Volume) {
	for _, v := range h.Open(volumes, volume.ID(len(volumes)), h.Shortfall(volumes), rand.New(rand.NewPCG(1, 2))) {
		volumes[v.ID] = v
	}
}

func fresh() map[volume.ID]*volume.Volume {
	volumes := make(map[volume.ID]*volume.Volume)
	topUp(placement.NewHealth(cluster, views{0: {}, 1: {}, 2: {}, 3: {}}), volumes)
	return volumes
}

func TestVolumesSpreadEvenlyOverRacksNodesAndSites(t *testing.T) {
	slots, lastSite := make(map[topology.NodeID]int), make(map[topology.SiteID]int)
	for _, v := range fresh() {
		racks := make(map[string]int)
		for p, n := range v.Nodes {
			slots[n]++
			racks[cluster.Node(n).Rack]++
			if cluster.Node(n).Site != v.Sites[p/12] {
				t.Fatalf("volume %d has position %d in the wrong site", v.ID, p)
			}
		}
		if counts := slices.Collect(maps.Values(racks)); v.Check() != nil || len(racks) != 32 || slices.Max(counts) != 2 {
			t.Fatalf("volume %d: %v, racks %v", v.ID, v.Check(), racks)
		}
		lastSite[v.Sites[3]]++
	}
	if counts := slices.Collect(maps.Values(slots)); len(slots) != 64 || slices.Max(counts) > 13 || slices.Min(counts) < 11 {
		t.Errorf("slots by node: %v", counts)
	}
	if !maps.Equal(lastSite, map[topology.SiteID]int{0: 4, 1: 4, 2: 4, 3: 4}) {
		t.Errorf("last sites: %v", lastSite)
	}
}

func TestWhereWritesGo(t *testing.T) {
	broken := func(site, n int) (v placement.View) {
		for _, id := range first(site, n) {
			v.Set(id, health.Node{Disk: health.Disk{ReadOnly: true, Exhausted: true}})
		}
		return v
	}
	for name, c := range map[string]struct {
		views   views
		sites   int
		avoid   []topology.NodeID
		refusal error
	}{
		"a rack down":           {views: views{0: with(absent, first(0, 2)...), 1: {}, 2: {}, 3: {}}, sites: 4, avoid: first(0, 2)},
		"slow nodes":            {views: views{0: {}, 1: with(slow, first(1, 3)...), 2: {}, 3: {}}, sites: 4, avoid: first(1, 3)},
		"too many slow":         {views: views{0: {}, 1: with(slow, first(1, 5)...), 2: {}, 3: {}}, sites: 4},
		"a rack in maintenance": {views: views{0: with(inMaintenance, first(0, 2)...), 1: {}, 2: {}, 3: {}}, sites: 4, avoid: first(0, 2)},
		"a site in maintenance": {views: views{0: with(inMaintenance, first(0, 16)...), 1: {}, 2: {}, 3: {}}, sites: 3, avoid: first(0, 16)},
		"and another cut off":   {views: views{0: with(inMaintenance, first(0, 16)...), 2: {}, 3: {}}, sites: 3},
		"a site cut off":        {views: views{0: {}, 2: {}, 3: {}}, sites: 3, avoid: first(1, 16)},
		"a site short":          {views: views{0: with(absent, first(0, 5)...), 1: {}, 2: {}, 3: {}}, sites: 3, avoid: first(0, 16)},
		"two sites out":         {views: views{0: with(absent, first(0, 5)...), 1: {}, 2: {}}, refusal: stripe.ErrNoPlacement},
		"a few read-only disks": {views: views{0: broken(0, 4), 1: {}, 2: {}, 3: {}}, sites: 4, avoid: first(0, 4)},
		"too many read-only":    {views: views{0: broken(0, 5), 1: {}, 2: {}, 3: {}}, sites: 3, avoid: first(0, 16)},
		"beside maintenance":    {views: views{0: broken(0, 5), 1: with(inMaintenance, first(1, 16)...), 2: {}, 3: {}}, sites: 3, avoid: first(0, 16)},
		"in two sites":          {views: views{0: broken(0, 5), 1: broken(1, 5), 2: {}, 3: {}}, refusal: stripe.ErrNoPlacement},
		"a site at its limit":   {views: views{0: {AtLimit: true}, 1: {}, 2: {}, 3: {}}, refusal: stripe.ErrNoSpace},
		"a site without room":   {views: views{0: with(full, first(0, 5)...), 1: {}, 2: {}, 3: {}}, refusal: stripe.ErrNoSpace},
	} {
		t.Run(name, func(t *testing.T) {
			h, volumes := placement.NewHealth(cluster, c.views), fresh()
			topUp(h, volumes)
			if more := h.Shortfall(volumes); more != 0 {
				t.Errorf("%d more volumes are wanted after a top-up", more)
			}
			writable, err := h.Writable(volumes)
			if !errors.Is(err, c.refusal) || (len(writable) == 0) != (c.refusal != nil) {
				t.Fatalf("%d volumes, %v", len(writable), err)
			}
			for _, v := range writable {
				if bad := v.Where(func(n topology.NodeID) bool { return slices.Contains(c.avoid, n) }); len(v.Sites) != c.sites || !bad.Empty() {
					t.Errorf("volume %d is on %d sites, with trouble at %v", v.ID, len(v.Sites), bad)
				}
			}
		})
	}
}

func TestOtherVolumesTakeTheWritesOfThoseWithStandIns(t *testing.T) {
	h, volumes := placement.NewHealth(cluster, views{0: {}, 1: {}, 2: {}, 3: {}}), fresh()
	for id, v := range volumes {
		volumes[id] = v.WithGuessed(v.Positions(3))
	}
	topUp(h, volumes)
	writable, err := h.Writable(volumes)
	if err != nil || slices.ContainsFunc(writable, func(v *volume.Volume) bool { return !v.Guessed.Empty() }) {
		t.Fatalf("writes would go to a stand-in, or nowhere: %v", err)
	}
}

func TestThreeSiteVolumesRestOnceTheSiteIsBack(t *testing.T) {
	volumes := fresh()
	topUp(placement.NewHealth(cluster, views{0: {}, 1: {}, 2: {}}), volumes)
	for id, v := range volumes {
		if len(v.Sites) == 4 {
			volumes[id] = v.Seal(0, nil)
		}
	}
	if writable, err := placement.NewHealth(cluster, views{0: {}, 1: {}, 2: {}, 3: {}}).Writable(volumes); err == nil {
		t.Fatalf("writes would go to %+v", writable[0])
	}
}

func TestNodesThatTurnSlowInTurnOpenNoEndOfVolumes(t *testing.T) {
	volumes, rng := fresh(), rand.New(rand.NewPCG(3, 4))
	for range 200 {
		all := views{}
		for _, s := range cluster.Sites {
			all[s.ID] = with(slow, s.Nodes[rng.IntN(len(s.Nodes))].ID)
		}
		topUp(placement.NewHealth(cluster, all), volumes)
	}
	if len(volumes) > 100 {
		t.Errorf("%d volumes were opened", len(volumes))
	}
}

// atSize is a full-size cluster with so many full volumes, and as many more as take writes.
func atSize(full int) (*topology.Cluster, *placement.Health, map[volume.ID]*volume.Volume) {
	c := simulate.Uniform("local", 4, 300, 40, 15e12, 0)
	h, volumes := placement.NewHealth(c, views{0: {}, 1: {}, 2: {}, 3: {}}), map[volume.ID]*volume.Volume{}
	for _, v := range h.Open(nil, 0, full, rand.New(rand.NewPCG(1, 2))) {
		volumes[v.ID] = v.WithFull(true)
	}
	return c, h, volumes
}

func slotsOf(volumes []*volume.Volume) (slots map[topology.NodeID]int, most int) {
	slots = make(map[topology.NodeID]int)
	for _, v := range volumes {
		for _, n := range v.Nodes {
			slots[n]++
			most = max(most, slots[n])
		}
	}
	return slots, most
}

func TestAnEmptyDiskFillsFasterButIsNotInEveryNewVolume(t *testing.T) {
	c, h, volumes := atSize(1000)
	empty := c.Sites[0].Nodes[0].ID
	maps.DeleteFunc(volumes, func(_ volume.ID, v *volume.Volume) bool { return slices.Contains(v.Nodes, empty) })
	slots, most := slotsOf(h.Open(volumes, 1000, 50, rand.New(rand.NewPCG(1, 2))))
	if slots[empty] != 3 || most != 3 {
		t.Errorf("the empty disk is in %d of 50 new volumes, and one node in %d; the mean is 2", slots[empty], most)
	}
}

// Volumes fill in any order, and so an empty disk's may be the last to.
func TestAnEmptyDiskGetsItsShareWhicheverVolumesFillFirst(t *testing.T) {
	const nodes, width, made = 48, 12, 30
	c := simulate.Uniform("local", 4, nodes, 6, 1<<30, 0)
	h, empty := placement.NewHealth(c, views{0: {}, 1: {}, 2: {}, 3: {}}), c.Sites[0].Nodes[0].ID
	without := placement.NewHealth(c, views{0: with(absent, empty), 1: {}, 2: {}, 3: {}})
	old := without.Open(nil, 0, 80, rand.New(rand.NewPCG(1, 2)))
	for seed := range uint64(150) {
		rng, volumes := rand.New(rand.NewPCG(seed, 0)), make(map[volume.ID]*volume.Volume)
		for _, v := range old {
			volumes[v.ID] = v.WithFull(int(v.ID) < len(old)-16)
		}
		var opened, writable []*volume.Volume
		const mostOpen = 16*width/nodes + 3
		atMost := false // with so many open slots it rightly gets no more
		for len(opened) < made {
			writable, _ = h.Writable(volumes)
			open, _ := slotsOf(writable)
			if open[empty] > mostOpen {
				t.Fatalf("seed %d: the empty disk has %d open slots", seed, open[empty])
			}
			atMost = atMost || open[empty] == mostOpen && seed%4 == 0
			// Half of the seeds are unlucky: the empty disk's volumes tend to fill last, or first.
			filled := writable[rng.IntN(len(writable))]
			for try := 0; try < 2 && seed%4 < 2 && slices.Contains(filled.Nodes, empty) == (seed%4 == 0); try++ {
				filled = writable[rng.IntN(len(writable))]
			}
			volumes[filled.ID] = filled.WithFull(true)
			if n := h.Shortfall(volumes); n > 0 {
				for _, v := range h.Open(volumes, volume.ID(len(volumes)), n, rng) {
					volumes[v.ID], opened = v, append(opened, v)
				}
			}
		}
		if slots, _ := slotsOf(opened); slots[empty]*nodes < len(opened)*width && !atMost || slots[empty]*nodes > 2*(len(opened)+1)*width {
			t.Fatalf("seed %d: the empty disk is in %d of %d new volumes", seed, slots[empty], len(opened))
		}
	}
}

func TestABulkDeleteReopensFewVolumesAndSpreadsThem(t *testing.T) {
	_, h, volumes := atSize(1000)
	reopened := h.Reopen(volumes, slices.Collect(maps.Values(volumes)), h.Shortfall(volumes))
	if _, most := slotsOf(reopened); len(reopened) != 50 || most > 5 {
		t.Errorf("%d volumes are reopened, and %d of them on one node", len(reopened), most)
	}
}

// Volumes that return from repair, or that two healers reopen at once, may leave any number of open ones on a node.
func TestVolumesWaitWhileOneOfTheirNodesHasEnoughOpenSlots(t *testing.T) {
	h, volumes := placement.NewHealth(simulate.Uniform("local", 4, 48, 6, 1<<30, 0), views{0: {}, 1: {}, 2: {}, 3: {}}), map[volume.ID]*volume.Volume{}
	opened, left := h.Open(nil, 0, 80, rand.New(rand.NewPCG(1, 2))), 0
	for _, v := range opened {
		volumes[v.ID] = v.WithFull(!slices.Contains(v.Nodes, opened[0].Nodes[0]))
		if !volumes[v.ID].Full {
			left++
		}
	}
	for ; left > 0; left-- {
		writable, err := h.Writable(volumes)
		if len(writable) != min(7, left) || writable[0].Full {
			t.Fatalf("%d of the node's %d open volumes take writes, where the mean node is meant to have 4: %v", len(writable), left, err)
		}
		volumes[writable[0].ID] = writable[0].WithFull(true)
	}
}

func TestFewVolumesTakeWritesHoweverManyCould(t *testing.T) {
	_, h, volumes := atSize(1000)
	for _, full := range []bool{true, false} {
		for id, v := range volumes {
			volumes[id] = v.WithFull(full)
		}
		if writable, err := h.Writable(volumes); len(writable) != 50 {
			t.Errorf("%d volumes take writes: %v", len(writable), err)
		}
	}
}

func TestTheLimitKeepsRoomForOneRackWhetherOrNotItIsGone(t *testing.T) {
	const node = 15e12
	for _, c := range []struct{ rack, dead, want int64 }{{40, 0, 260}, {40, 3, 260}, {40, 40, 260}, {40, 43, 257}, {300, 0, 255}} {
		site := simulate.Uniform("local", 4, 300, int(c.rack), node, 0).Sites[0]
		if got := placement.Limit(site, c.dead*node); got != c.want*node/100*96 {
			t.Errorf("racks of %d, and %d dead: clients may fill %d", c.rack, c.dead, got)
		}
	}
}

func TestASmallRackGetsLessButNoRackMoreThanItsSiteCanRepair(t *testing.T) {
	local := code.Shape{Profile: "local", Sites: 4, PerSite: 10}
	for _, c := range []struct {
		shape             code.Shape
		racks             int
		size, lastSize    int64
		share, lastsShare int
	}{
		{local, 8, 40, 20, 2, 1}, {local.Copies(), 8, 40, 20, 1, 1}, {local, 8, 10, 100, 2, 2}, {local, 4, 5, 5, 3, 3},
	} {
		sizes := map[string]int64{"last": c.lastSize}
		for rack := range c.racks - 1 {
			sizes[strconv.Itoa(rack)] = c.size
		}
		if shares := placement.RackShares(sizes, c.shape); shares["0"] != c.share || shares["last"] != c.lastsShare {
			t.Errorf("%v on %v: %v", c.shape, sizes, shares)
		}
	}
}

func TestWhereVerdictsGoWhenDisksAreFull(t *testing.T) {
	spent := func(site, n int) (v placement.View) {
		for _, id := range first(site, n) {
			v.Set(id, health.Node{Disk: health.Disk{Full: true, Exhausted: true}})
		}
		return v
	}
	for name, c := range map[string]struct {
		views views
		sites int // zero if they are refused
	}{
		"a site is full":                   {views{0: with(full, first(0, 16)...), 1: {}, 2: {}, 3: {}}, 4},
		"one at its limit is drained":      {views{0: placement.View{AtLimit: true}.With(health.Node{Draining: true}, first(0, 16)...), 1: {}, 2: {}, 3: {}}, 4},
		"a full site is drained":           {views{0: with(health.Node{Disk: full.Disk, Draining: true}, first(0, 16)...), 1: {}, 2: {}, 3: {}}, 4},
		"three nodes are left in each":     {views{0: spent(0, 13), 1: spent(1, 13), 2: spent(2, 13), 3: spent(3, 13)}, 4},
		"a site is spent":                  {views{0: spent(0, 14), 1: {}, 2: {AtLimit: true}, 3: {}}, 3},
		"a site is spent, and another out": {views{0: spent(0, 16), 1: {}, 2: {}}, 0},
		"two are spent":                    {views{0: spent(0, 16), 1: spent(1, 16), 2: {}, 3: {}}, 0},
	} {
		withCopies := *cluster
		withCopies.CopiesUpTo = topology.DefaultCopiesUpTo
		h, volumes := placement.NewHealth(&withCopies, c.views), fresh()
		if roomy, lacks := h.LacksRoomForLog(volumes); lacks {
			for _, v := range roomy.Open(volumes, 1000, 1, rand.New(rand.NewPCG(1, 2))) {
				volumes[v.ID] = v
			}
		}
		writable, err := h.ForLog().Writable(volumes)
		if (err != nil) != (c.sites == 0) || err == nil && len(writable[0].Sites) != c.sites {
			t.Errorf("if %s, they go to %v: %v", name, writable, err)
		}
	}
}

// These two facts together were once the way to say that a disk is read-only.
func TestFullDisksInMaintenanceAreNotTakenForBroken(t *testing.T) {
	state := health.Node{Disk: health.Disk{Full: true, Exhausted: true}, Maintenance: true}
	h := placement.NewHealth(cluster, views{0: with(state, first(0, 16)...), 1: {}, 2: {}})
	if err := h.Refusal(); !errors.Is(err, stripe.ErrNoSpace) {
		t.Errorf("got %v", err)
	}
}

func TestAFullFifthSiteAndAnOutageLeaveWritesOnThree(t *testing.T) {
	five, atLimit := simulate.Uniform("local", 5, 16, 2, 2<<30, 0), placement.View{AtLimit: true}
	for name, c := range map[string]struct {
		views views
		sites int // zero if the archive is full
	}{
		"one is full":             {views{0: {}, 1: {}, 2: {}, 3: {}, 4: atLimit}, 4},
		"one is full and one out": {views{0: {}, 1: {}, 2: {}, 4: atLimit}, 3},
		"two are full":            {views{0: {}, 1: {}, 2: {}, 3: atLimit, 4: atLimit}, 0},
	} {
		h := placement.NewHealth(five, c.views)
		if err := h.Refusal(); errors.Is(err, stripe.ErrNoSpace) != (c.sites == 0) || err == nil && h.Sites() != c.sites {
			t.Errorf("if %s, writes go to %d sites: %v", name, h.Sites(), err)
		}
	}
}

// ailing gives every site's view, with about one in so many of the nodes in a state.
func ailing(c *topology.Cluster, state health.Node, oneIn int, rng *rand.Rand) views {
	all := views{}
	for _, s := range c.Sites {
		var v placement.View
		for _, n := range s.Nodes {
			if rng.IntN(oneIn) == 0 {
				v.Set(n.ID, state)
			}
		}
		all[s.ID] = v
	}
	return all
}

func TestVerdictsDoNotGatherTheWritesOnAFewDisks(t *testing.T) {
	c, h, volumes := atSize(0)
	topUp(h, volumes)
	rng := rand.New(rand.NewPCG(5, 6))
	for _, state := range []health.Node{slow, {Weak: true}, {Slow: true, Lasting: true}} {
		for oneIn := 6; oneIn < 100; oneIn += 3 {
			writable, _ := placement.NewHealth(c, ailing(c, state, oneIn, rng)).Writable(volumes)
			if slots, _ := slotsOf(writable); len(slots) < 1200/5 {
				t.Fatalf("with one node in %d %+v, %d disks take all writes", oneIn, state, len(slots))
			}
		}
	}
}

func TestOnlyLastingVerdictsOpenASecondBatchOfVolumes(t *testing.T) {
	c, h, volumes := atSize(0)
	topUp(h, volumes)
	usual, rng := len(volumes), rand.New(rand.NewPCG(7, 8))
	for range 10 {
		topUp(placement.NewHealth(c, ailing(c, slow, 8, rng)), volumes)
	}
	if len(volumes) > usual*3/2 {
		t.Errorf("%d volumes are open, and usually %d", len(volumes), usual)
	}
	lasting := ailing(c, health.Node{Slow: true, Lasting: true}, 8, rng)
	for site, young := range ailing(c, slow, 20, rng) {
		maps.Copy(young.Nodes, lasting[site].Nodes)
		lasting[site] = young
	}
	h = placement.NewHealth(c, lasting)
	topUp(h, volumes)
	writable, err := h.Writable(volumes)
	slots, _ := slotsOf(writable)
	for n := range slots {
		if lasting[c.Node(n).Site].Nodes[n].Lasting {
			t.Fatalf("%s has long been slow, and takes writes", c.NodeName(n))
		}
	}
	if err != nil {
		t.Error(err)
	}
}

func TestReadsPayToGoRoundAllButAHungDiskAndOneLateSite(t *testing.T) {
	v := fresh()[0]
	node, site := v.Nodes[0], v.Sites[0]
	hung, late := health.Node{Slow: true, Fault: health.Hung}, placement.View{Delay: time.Second}
	for name, c := range map[string]struct {
		own, other placement.View
		charged    int
	}{
		"a slow node":            {own: with(slow, node), charged: 1},
		"a hung disk":            {own: with(hung, node)},
		"a late site":            {own: late.With(slow, node)},
		"two sites, about alike": {own: late, other: placement.View{Delay: 700 * time.Millisecond}, charged: v.Width()},
	} {
		h := placement.NewHealth(cluster, views{site: c.own, v.Sites[1]: c.other, v.Sites[2]: {}, v.Sites[3]: {}})
		if got := h.Charged(v); got.Len() != c.charged {
			t.Errorf("%s: reads pay to go round %v", name, got)
		}
	}
}
