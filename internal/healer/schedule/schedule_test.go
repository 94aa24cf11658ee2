package schedule_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	. "github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

const slotBytes = 1 << 20

// site is site 0 of a healthy cluster with n volumes.
func site(profile string, n int) *Site {
	c := simulate.Uniform(profile, 4, 16, 2, 1<<30, 0)
	s := &Site{Cluster: c, Plans: new(Plans)}
	for _, p := range c.Sites[0].Nodes {
		s.Nodes = append(s.Nodes, Node{ID: p.ID, Rack: p.Rack, Room: 1 << 29, Capacity: p.Capacity})
	}
	placer := placement.NewHealth(c, map[topology.SiteID]placement.View{0: {}, 1: {}, 2: {}, 3: {}})
	for _, v := range placer.Open(nil, 0, n, rand.New(rand.NewPCG(1, 1))) {
		s.Volumes = append(s.Volumes, Volume{Volume: v, Bytes: slotBytes})
	}
	return s
}

func node(s *Site, id topology.NodeID) *Node {
	return &s.Nodes[slices.IndexFunc(s.Nodes, func(n Node) bool { return n.ID == id })]
}

// position is the i-th of site 0 in the first volume, and holder its node.
func position(s *Site, i int) code.Position {
	return slices.Collect(s.Volumes[0].Positions(0).All())[i]
}
func holder(s *Site, i int) *Node { return node(s, s.Volumes[0].Nodes[position(s, i)]) }
func moves(s *Site) []volume.Move { return s.Volumes[0].IntentOf(0).Moves }

// settle carries out the seals, and gives the orders that follow.
func settle(t *testing.T, s *Site) Orders {
	t.Helper()
	for range 5 {
		orders := Decide(s)
		if len(orders.Seals) == 0 {
			return orders
		}
		for _, seal := range orders.Seals {
			s.Volumes[seal.Volume].Volume = s.Volumes[seal.Volume].Seal(0, seal.Moves)
		}
	}
	t.Fatal("the seals never end")
	return Orders{}
}

func expect(t *testing.T, s *Site, waits string) {
	t.Helper()
	expectAfter(t, s, 0, waits)
}

// expectAfter is for a job that has waited so long for another site's repair.
func expectAfter(t *testing.T, s *Site, deferred time.Duration, waits string) {
	t.Helper()
	orders := settle(t, s)
	if len(orders.Queue) != 1 || cmp.Or(orders.Queue[0].Blocked, orders.Queue[0].Obstacle(deferred)) != waits {
		t.Fatalf("got %+v, want one job in state %q", orders, waits)
	}
}

func TestSilenceAndOtherSitesLossesStartNothing(t *testing.T) {
	s := site("mbr", 8)
	s.Nodes[0].State = health.Absent
	for i, v := range s.Volumes {
		s.Volumes[i].DeadElsewhere = v.Positions(1)
	}
	if orders := Decide(s); len(orders.Seals)+len(orders.Queue) > 0 {
		t.Fatalf("%+v", orders)
	}
}

func TestLossesInOneVolumeAreOneJob(t *testing.T) {
	s := site("mbr", 1)
	holder(s, 0).State, holder(s, 1).State = health.Dead, health.Dead
	expect(t, s, "")
	if m := moves(s); len(m) != 2 || m[0].To == m[1].To || slices.Contains(s.Volumes[0].Nodes, m[0].To) {
		t.Fatalf("%+v", m)
	}
}

func TestWaitingForACheaperPlanWeighsPriceAgainstMargin(t *testing.T) {
	s := site("mbr", 1)
	holder(s, 0).State, holder(s, 1).State = health.Dead, health.Absent
	expect(t, s, ForHelper)
	expectAfter(t, s, 2*time.Hour, ForHelper)
	s.Volumes[0].AbsentElsewhere = s.Volumes[0].Positions(1)
	expect(t, s, "")

	// Another site's repair is waited for too, but not for ever, and not by both sites.
	s = site("mbr", 1)
	v := &s.Volumes[0]
	holder(s, 0).State, holder(s, 1).State = health.Dead, health.Dead
	v.DeadElsewhere = code.SetOf(slices.Collect(v.Positions(1).All())[0])
	expect(t, s, ForCheaper)
	expectAfter(t, s, 2*time.Hour, "")
	holder(s, 1).State = health.Up
	expect(t, s, "")

	// For local, doing without the silent helper costs nothing across the links.
	s = site("local", 1)
	holder(s, 0).State, holder(s, 1).State = health.Dead, health.Absent
	expect(t, s, "")
}

func TestAReturningNodeKeepsItsSlotUnlessItLostItOrFlaps(t *testing.T) {
	for name, c := range map[string]struct {
		emptied, flaps bool
		moves          int
	}{"intact": {}, "empty": {emptied: true, moves: 1}, "flapping": {flaps: true, moves: 1}} {
		s := site("local", 1)
		holder(s, 0).State = health.Dead
		expect(t, s, "")
		holder(s, 0).State, holder(s, 0).Leaving = health.Up, c.flaps
		if c.emptied {
			s.Volumes[0].Emptied = code.SetOf(position(s, 0))
		}
		expect(t, s, "")
		if len(moves(s)) != c.moves {
			t.Errorf("%s: %+v", name, moves(s))
		}
	}
}

func TestATargetIsWaitedForUntilItIsDead(t *testing.T) {
	s := site("local", 1)
	holder(s, 0).State = health.Dead
	expect(t, s, "")
	first := moves(s)[0].To
	node(s, first).State, s.Volumes[0].Done = health.Absent, map[code.Position]int64{position(s, 0): slotBytes / 2}
	expect(t, s, NoTarget)
	node(s, first).State = health.Dead
	expect(t, s, "")
	if moves(s)[0].To == first {
		t.Fatal("a dead target was kept")
	}
}

func TestRepairWaitsForRoomAndResumes(t *testing.T) {
	s := site("local", 1)
	holder(s, 0).State = health.Dead
	for i := range s.Nodes {
		s.Nodes[i].Room = slotBytes / 2
	}
	expect(t, s, NoRoom)
	for i := range s.Nodes {
		s.Nodes[i].Room = 2 * slotBytes
	}
	expect(t, s, "")
}

func TestRebalancingFillsANewRackAndThenStops(t *testing.T) {
	s := site("local", 64)
	s.Calm = true
	if orders := Decide(s); len(orders.Seals) > 0 {
		t.Fatalf("an even site rebalances: %+v", orders.Seals)
	}
	s.Nodes = append(s.Nodes, Node{ID: 1, Rack: "new", Room: 1 << 30, Capacity: 1 << 30}, Node{ID: 2, Rack: "new", Room: 1 << 30, Capacity: 1 << 30})
	moved := 0
	for seals := Decide(s).Seals; len(seals) > 0; seals = Decide(s).Seals {
		for _, seal := range seals {
			sealed := s.Volumes[seal.Volume].Seal(0, seal.Moves)
			s.Volumes[seal.Volume].Volume, _ = sealed.Swap(0, sealed.Epoch, volume.Findings{})
		}
		moved += len(seals)
		if moved > 2*len(s.Volumes) {
			t.Fatal("rebalancing does not end")
		}
	}
	for _, v := range s.Volumes {
		if !slices.Contains(v.Nodes, 1) && !slices.Contains(v.Nodes, 2) {
			t.Fatalf("volume %d has nothing in the new rack", v.ID)
		}
	}
}

func TestARunningRepairIsAbortedWhenItsHolderReturns(t *testing.T) {
	s := site("mbr", 1)
	holder(s, 0).State = health.Dead
	expect(t, s, "")
	if orders := Decide(s); orders.Queue[0].Needless {
		t.Fatalf("%+v", orders)
	}
	holder(s, 0).State = health.Up
	if orders := Decide(s); !orders.Queue[0].Needless {
		t.Fatalf("%+v", orders)
	}
}

func TestAJobCrossesJustIfItsPlanDoes(t *testing.T) {
	for _, profile := range []string{"rs", "msr", "mbr", "hybrid", "local"} {
		for lost := 1; lost <= 3; lost++ {
			s := site(profile, 1)
			for i := range lost {
				holder(s, i).State = health.Dead
			}
			job, v := settle(t, s).Queue[0], s.Volumes[0]
			plan, err := v.Code().PlanRepair(job.Missing, code.Situation{Site: v.Index(0), Unusable: job.Unusable})
			if err != nil || job.Crosses != (plan.Cost.CrossSite > 0) {
				t.Errorf("%s with %d lost: crosses is %v, error %v", profile, lost, job.Crosses, err)
			}
		}
	}
}

func TestWithNoPlanAJobWaitsForTheAbsent(t *testing.T) {
	s := site("mbr", 1)
	holder(s, 0).State, s.Volumes[0].AbsentElsewhere = health.Dead, s.Volumes[0].Positions(1).Union(s.Volumes[0].Positions(2))
	expect(t, s, NoHelpers)
}

func TestASlotWithNoTargetDelaysNoComparison(t *testing.T) {
	s := site("mbr", 1)
	for i := range s.Nodes {
		s.Nodes[i].Room = 0
	}
	holder(s, 0).State = health.Dead
	expect(t, s, NoRoom)
	s.Volumes[0].Unverified = code.SetOf(position(s, 1))
	expect(t, s, "")
}

func TestRoomThatIsPromisedIsNotGivenAgain(t *testing.T) {
	s := site("mbr", 1)
	holder(s, 0).State = health.Dead
	expect(t, s, "")
	target := moves(s)[0].To
	for i := range s.Nodes {
		s.Nodes[i].Room = 0
	}
	node(s, target).Room = slotBytes * 3 / 2
	twin := *s.Volumes[0].Volume
	twin.ID, twin.Intents = 1, nil
	s.Volumes = append(s.Volumes, Volume{Volume: &twin, Bytes: slotBytes})
	if orders := Decide(s); len(orders.Seals) > 0 {
		t.Fatalf("%+v", orders.Seals)
	}
}

// With 12 of 14 nodes in each volume, writes stop when the third node is full.
func TestRepairFillsANearlyFullSiteEvenly(t *testing.T) {
	var thirds []int64
	for seed := range uint64(200) {
		s, rng := site("local", 32), rand.New(rand.NewPCG(seed, 2))
		var all int64
		for i := range s.Volumes {
			s.Volumes[i].Bytes = 400 + rng.Int64N(1200)
			all += 12 * s.Volumes[i].Bytes
		}
		capacity := all / 16 * 100 / 80
		fill := func() (permille []int64) {
			for i := range s.Nodes {
				n, used := &s.Nodes[i], int64(0)
				for _, v := range s.Volumes {
					if slices.Contains(v.Destined(0), n.ID) {
						used += v.Bytes
					}
				}
				n.Capacity, n.Room, permille = capacity, capacity*placement.RepairPercent/100-used, append(permille, 1000*used/capacity)
			}
			slices.Sort(permille)
			return permille
		}
		fill()
		s.Nodes[seed%8*2].State, s.Nodes[seed%8*2+1].State = health.Dead, health.Dead
		settle(t, s)
		thirds = append(thirds, fill()[16-3])
	}
	slices.Sort(thirds)
	if usual, worse := thirds[100], thirds[180]; usual > 927 || worse > 933 { // 930 and 936 if targets ignore their fill
		t.Errorf("the mean node is 914‰ full, and the third fullest %d‰, or %d‰ in one site of ten", usual, worse)
	}
}

// A site in maintenance leaves a margin of just 2, so any death elsewhere puts some volumes in danger.
func TestADeathElsewhereRebuildsLittleOfASiteInMaintenance(t *testing.T) {
	c := simulate.Uniform("local", 4, 300, 40, 1<<40, 0)
	s := &Site{Cluster: c, Plans: new(Plans), Maintenance: make(map[topology.NodeID]bool)}
	for i, p := range c.Sites[0].Nodes {
		s.Nodes, s.Maintenance[p.ID] = append(s.Nodes, Node{ID: p.ID, Rack: p.Rack, Room: 1 << 39, Capacity: p.Capacity}), true
		if i >= 40 { // the first rack is back, and could be a target for all the rest
			s.Nodes[i].State = health.Absent
		}
	}
	placer := placement.NewHealth(c, map[topology.SiteID]placement.View{0: {}, 1: {}, 2: {}, 3: {}})
	for _, v := range placer.Open(nil, 0, 1000, rand.New(rand.NewPCG(1, 1))) {
		lost := v.Where(func(id topology.NodeID) bool { return id == c.Sites[1].Nodes[0].ID })
		s.Volumes = append(s.Volumes, Volume{Volume: v, Bytes: slotBytes, AbsentElsewhere: lost})
	}
	if orders := Decide(s); len(orders.Queue) > 0 {
		t.Fatalf("an absence elsewhere starts %d jobs", len(orders.Queue))
	}
	for i, v := range s.Volumes {
		s.Volumes[i].DeadElsewhere, s.Volumes[i].AbsentElsewhere = v.AbsentElsewhere, code.Set{}
	}
	jobs, slots := len(settle(t, s).Queue), 0
	for _, v := range s.Volumes {
		left := v.DeadElsewhere.Union(v.Where(func(id topology.NodeID) bool { return s.Maintenance[id] && node(s, id).State == health.Absent }))
		var moved code.Set
		if intent := v.IntentOf(0); intent != nil {
			for _, m := range intent.Moves {
				moved, slots = moved.With(m.Position), slots+1
			}
		}
		if margin := v.Code().Margin(left.Minus(moved)); margin < volume.SafeMargin {
			t.Errorf("volume %d would be left with a margin of %d", v.ID, margin)
		}
		for p := range moved.All() {
			if v.Code().Margin(left.Minus(moved.Without(p))) >= volume.SafeMargin {
				t.Errorf("volume %d does not need position %d rebuilt", v.ID, p)
			}
		}
	}
	t.Logf("%d of 12,000 slots are rebuilt, in %d volumes", slots, jobs)
	if slots == 0 {
		t.Error("nothing was in danger")
	}
}

func TestAFlappingNodeTakesOnlyALostSlotThatNoOtherCan(t *testing.T) {
	s := site("local", 1)
	var spare []*Node
	for i, n := range s.Nodes {
		if !slices.Contains(s.Volumes[0].Nodes, n.ID) {
			s.Nodes[i].Leaving, s.Nodes[i].Flapping, spare = true, true, append(spare, &s.Nodes[i])
		}
	}
	holder(s, 0).Leaving, holder(s, 0).Flapping = true, true
	expect(t, s, NoRoom)

	holder(s, 1).State, holder(s, 2).State = health.Dead, health.Dead
	trusted := spare[len(spare)-1]
	trusted.Leaving, trusted.Flapping = false, false
	expect(t, s, "")
	if m := moves(s); len(m) != 2 || m[0].Position != position(s, 1) || m[0].To != trusted.ID || m[1].Position != position(s, 2) {
		t.Errorf("the moves are %+v", m)
	}
}

// With hour_worth at its default of zero, no byte crosses a link to spare a weak disk, whatever the links cost.
func TestNoDetourIsTakenWhileAnHourIsWorthNothing(t *testing.T) {
	for _, price := range []float64{0.02, 0} {
		s := site("local", 1)
		for from, links := range s.Cluster.Links {
			for to := range links {
				if from != to {
					links[to].PricePerGB = price
				}
			}
		}
		for i := range s.Nodes {
			s.Nodes[i].Rate = 200e6
		}
		holder(s, 0).State, holder(s, 1).State = health.Dead, health.Dead
		holder(s, 2).State, holder(s, 2).Rate = health.Weak, 20e6
		if d := Decide(s).Detour; d.Taken {
			t.Errorf("at %v dollars a GB, with hour_worth %v, repair takes %+v", price, s.Cluster.HourWorth, d)
		}
	}
}

// With three of the 14 survivors full, the site takes no write. Clients may fill it to 96%, and a node to 97%.
func TestARackThatIsLostNearTheLimitLeavesTheSurvivorsLevel(t *testing.T) {
	const capacity, object, trials = 32 << 20, 134e3, 300
	worst, over := 0.0, 0
	for seed := range uint64(trials) {
		s, rng := site("local", 64), rand.New(rand.NewPCG(seed, 1))
		used := make(map[topology.NodeID]int64)
		for i := range s.Volumes {
			s.Volumes[i].Bytes = 0
		}
		for range 267 { // which fill 80%
			v := &s.Volumes[rng.IntN(len(s.Volumes))]
			v.Bytes += object
			for p := range v.Positions(0).All() {
				used[v.Nodes[p]] += object
			}
		}
		for i := range s.Nodes {
			n := &s.Nodes[i]
			n.Capacity, n.Room = capacity, capacity/100*placement.RepairPercent-used[n.ID]
			if n.Rack == s.Nodes[0].Rack {
				n.State = health.Dead
			}
		}
		for _, seal := range Decide(s).Seals {
			for _, m := range seal.Moves {
				used[m.To] += s.Volumes[seal.Volume].Bytes
			}
		}
		var survivors []int64
		for _, n := range s.Nodes {
			if n.State != health.Dead {
				survivors = append(survivors, used[n.ID])
			}
		}
		slices.Sort(survivors)
		ahead := (float64(survivors[len(survivors)-3]) - 267*12*object/14) / capacity
		if worst = max(worst, ahead); ahead > 0.015 {
			over++
		}
	}
	t.Logf("the third fullest node is at most %.4f of its capacity ahead of the mean", worst)
	if over > 0 {
		t.Errorf("it is over 1.5%% ahead in %d of %d trials", over, trials)
	}
}
