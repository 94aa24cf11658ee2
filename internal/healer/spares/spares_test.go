package spares

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const slotBytes = 1 << 30

var timing = Timing{RunBytes: 32 << 20, Delay: 10 * time.Minute, CheckEvery: 1000 * time.Hour}

// world is site 0 of a cluster, whose nodes do at once what a plan says.
type world struct {
	Site
	planner Planner
	now     time.Time
}

// newWorld numbers the nodes from 1, across the racks. Each volume has twelve in a row.
func newWorld(nodes, racks, volumes int, room int64) *world {
	w := &world{Site: Site{Want: 2}, now: time.Unix(1e9, 0)}
	for i := range nodes {
		place := placement.Place{Rack: strconv.Itoa(i % racks), Machine: strconv.Itoa(i)}
		w.Nodes = append(w.Nodes, Node{ID: topology.NodeID(1 + i), Place: place, Room: room})
	}
	for range volumes {
		w.addVolume()
	}
	return w
}

func (w *world) addVolume() {
	id := 1 + len(w.Volumes)
	v := &volume.Volume{ID: volume.ID(id), Shape: code.Shape{Profile: "local", Sites: 4, PerSite: 10}, Sites: []topology.SiteID{0, 1, 2, 3}}
	for p := range 48 {
		v.Nodes = append(v.Nodes, topology.NodeID(1+(5*id+p)%len(w.Nodes)+p/12*1000))
	}
	w.Volumes = append(w.Volumes, Volume{Volume: v, Holders: Usage{Stripes: 500, Bytes: slotBytes, Digest: uint64(id)}})
}

func (w *world) node(id topology.NodeID) *Node { return &w.Nodes[id-1] }

func (w *world) set(id topology.NodeID, u Usage) {
	n := w.node(id)
	n.Spares = slices.DeleteFunc(n.Spares, func(old Usage) bool {
		if old.Slot == u.Slot {
			n.Room += old.Bytes
		}
		return old.Slot == u.Slot
	})
	if u.Bytes > 0 {
		n.Spares, n.Room = append(n.Spares, u), n.Room-u.Bytes
	}
}

func (w *world) plan() Plan { return w.planner.Plan(w.now, &w.Site, timing) }

// settle follows plans until there is nothing to do, and gives how many spares it made.
func (w *world) settle(t *testing.T) (made int) {
	t.Helper()
	for range 10 {
		plan := w.plan()
		if len(plan.Drop)+len(plan.Tasks) == 0 {
			return made
		}
		for _, c := range plan.Drop {
			w.set(c.Node, Usage{Slot: c.Slot})
		}
		for _, task := range plan.Tasks {
			for spare, home := range task.Homes {
				u := task.Volume.Holders
				if u.Slot = task.Volume.SpareSlot(0, spare); home != 0 && !slices.Contains(w.node(home).Spares, u) {
					w.set(home, u)
					if made++; w.node(home).Room < 0 {
						t.Fatalf("node %d is given more than it has room for", home)
					}
				}
			}
			w.planner.Done(w.now, task, Outcome{Progress: true}, timing)
		}
	}
	t.Fatal("the plans do not end")
	return 0
}

func (w *world) holders(v *Volume, spare int) (ids []topology.NodeID) {
	for _, h := range w.copies()[v.SpareSlot(0, spare)] {
		ids = append(ids, h.node.ID)
	}
	return ids
}

func (w *world) count(spare int) (n int) {
	for i := range w.Volumes {
		n += len(w.holders(&w.Volumes[i], spare))
	}
	return n
}

func TestNoRackGetsMoreOfTheFourteenThanItMust(t *testing.T) {
	for racks, most := range map[int]int{8: 2, 7: 2, 4: 4} {
		w := newWorld(56, racks, 100, 100*slotBytes)
		if made := w.settle(t); made != 200 {
			t.Errorf("%d spares were made", made)
		}
		for i := range w.Volumes {
			v := &w.Volumes[i]
			nodes, inRack := slices.Concat(v.Nodes[:12], w.holders(v, 0), w.holders(v, 1)), map[string]int{}
			for _, id := range nodes {
				rack := w.node(id).Place.Rack
				if inRack[rack]++; inRack[rack] > most {
					t.Fatalf("of %d racks, rack %s has too many of %v", racks, rack, nodes)
				}
			}
			if slices.Sort(nodes); len(slices.Compact(nodes)) != 14 {
				t.Fatalf("volume %d lies on %v", v.ID, nodes)
			}
		}
		if c := w.Coverage(); c.Ready != map[bool]int64{true: c.Of}[most <= 3] || c.Bytes != 200*slotBytes {
			t.Errorf("the coverage is %+v", c)
		}
		if w.planner = (Planner{}); w.settle(t) > 0 {
			t.Error("a new leader makes spares again")
		}
	}
}

func TestASmallSiteGetsTheSparesThatItHasNodesFor(t *testing.T) {
	for nodes, want := range map[int]int{12: 0, 13: 5, 14: 10} {
		if w := newWorld(nodes, 8, 5, 100*slotBytes); w.settle(t) != want {
			t.Errorf("%d nodes have %d and %d spares", nodes, w.count(0), w.count(1))
		}
	}
}

func TestEveryVolumeHasOneSpareBeforeAnyHasTwo(t *testing.T) {
	w := newWorld(40, 8, 100, 7*slotBytes/2) // room for 120
	if w.settle(t); w.count(0) != 100 || w.count(1) < 18 {
		t.Fatalf("there are %d first spares and %d second", w.count(0), w.count(1))
	}
	for range 12 {
		w.addVolume()
	}
	if made := w.settle(t); w.count(0) != 112 || w.count(1) < 6 || made > 14 {
		t.Errorf("after making %d, there are %d first spares and %d second", made, w.count(0), w.count(1))
	}
}

func TestASpareMovesBeforeItsOldCopyIsDropped(t *testing.T) {
	w := newWorld(40, 8, 1, 10*slotBytes)
	w.settle(t)
	old := w.holders(&w.Volumes[0], 0)[0]
	w.node(old).Absent = true
	if w.now = w.now.Add(time.Hour); w.settle(t) > 0 {
		t.Error("a spare is made again while its holder is only absent")
	}
	w.node(old).Absent, w.node(old).Leaving = false, true
	if plan := w.plan(); len(plan.Drop) > 0 || len(plan.Tasks) != 1 {
		t.Errorf("the plan is %+v", plan)
	}
	if made := w.settle(t); made != 1 || len(w.node(old).Spares) > 0 || w.count(0) != 1 {
		t.Errorf("%d were made, and the old holder has %v", made, w.node(old).Spares)
	}
}

// Holders that were emptied list nothing, and then the spares may be all that is left.
func TestNothingIsTakenFromTheSparesOfAVolumeInTrouble(t *testing.T) {
	for name, trouble := range map[string]func(*Volume){
		"a holder is missing":     func(v *Volume) { v.Missing = 1 },
		"another site repairs it": func(v *Volume) { v.Volume = v.Seal(1, nil) },
		"it has a gap":            func(v *Volume) { v.Gaps = []volume.Gap{{Site: 2}} },
		"a restore has guessed":   func(v *Volume) { v.Guessed = code.SetOf(3) },
	} {
		w := newWorld(40, 8, 1, 10*slotBytes)
		w.settle(t)
		v := &w.Volumes[0]
		was := *v.Volume
		trouble(v)
		v.Holders = Usage{Stripes: 1, Bytes: 1, Digest: 99}
		for _, want := range []int{2, 2, 0} {
			w.Want, w.now = want, w.now.Add(time.Hour)
			if plan := w.plan(); len(plan.Drop) > 0 || slices.ContainsFunc(plan.Tasks, func(t Task) bool { return t.Prune }) {
				t.Errorf("%s, and the plan is %+v", name, plan)
			}
		}
		if v.Volume, v.Missing = &was, 0; len(w.plan().Drop) != 2 {
			t.Errorf("after %s, the unwanted spares stay", name)
		}
	}
}

func TestSparesGoWithTheSitesShareButNotWithAnUnknownVolume(t *testing.T) {
	w := newWorld(40, 8, 2, 10*slotBytes)
	w.settle(t)
	w.Volumes, w.Elsewhere = nil, map[volume.ID]bool{2: true}
	if drops := w.plan().Drop; len(drops) != 2 || drops[0].Slot.Volume != 2 || drops[1].Slot.Volume != 2 {
		t.Errorf("it drops %v", drops)
	}
}

func TestSmallChangesWaitAndFruitlessVisitsGrowRare(t *testing.T) {
	w := newWorld(40, 8, 1, 10*slotBytes)
	w.settle(t)
	holders := &w.Volumes[0].Holders
	holders.Bytes, holders.Digest = holders.Bytes+1000, 77
	visits := 0
	for minute := range 24 * 60 {
		for _, task := range w.plan().Tasks {
			if visits++; visits == 1 && minute != int(timing.Delay.Minutes()) {
				t.Errorf("the first visit is after %d minutes", minute)
			}
			w.planner.Done(w.now, task, Outcome{}, timing)
		}
		w.now = w.now.Add(time.Minute)
	}
	if holders.Bytes, holders.Digest = holders.Bytes+timing.RunBytes, 78; visits > 20 || len(w.plan().Tasks) != 1 {
		t.Errorf("after %d visits, a run's worth gives the plan %+v", visits, w.plan())
	}
}

func TestTheSparesThatRepairNeedsAreEvictedLast(t *testing.T) {
	w := newWorld(14, 7, 10, 100*slotBytes)
	var want []volume.Slot
	add := func(i, spare, missing, queued int) {
		v := &w.Volumes[i]
		v.Missing, v.Queued, want = missing, queued, append(want, v.SpareSlot(0, spare))
		w.set(2, Usage{Slot: v.SpareSlot(0, 1-spare), Bytes: 10})
	}
	add(0, 0, 4, 1) // of which the other node has more
	w.set(2, Usage{Slot: want[0], Bytes: 20})
	add(1, 1, 0, 0)
	add(2, 0, 0, 0)
	add(3, 1, 1, 7)
	add(4, 1, 2, 6)
	add(8, 0, 2, 5)
	add(9, 1, 0, 0)
	w.Volumes[9].Gaps = []volume.Gap{{}}
	add(5, 0, 3, 4)
	add(6, 1, 3, 3)
	add(7, 1, 4, 2)
	for _, slot := range slices.Backward(want) {
		w.set(1, Usage{Slot: slot, Bytes: 10})
	}
	if got := w.EvictionOrder()[1]; !slices.Equal(got, want) {
		t.Errorf("the order is %v, want %v", got, want)
	}
}

func entries(ids ...byte) (list []stripe.Entry) {
	for _, id := range ids {
		list = append(list, stripe.Entry{ID: stripe.ID{id}, Length: 100})
	}
	return list
}

func TestOnlyWhatAllHoldersHaveIsAddedAndOnlyWhatNoneHasIsPruned(t *testing.T) {
	task := Task{Homes: Homes{1, 2}, Prune: true, Unproven: stripe.ID{1}}
	lists := Lists{
		Holders: [][]stripe.Entry{entries(1, 2, 3, 4, 5, 6, 7, 8), entries(1, 2, 4, 5, 6, 7, 9, 11, 12)},
		Spares:  [2][]stripe.Entry{entries(2, 8, 10, 20), entries(9)},
	}
	if through := lists.Trim(9, stripe.ID{255}); through != (stripe.ID{12}) {
		t.Fatalf("the page ends at %v", through)
	}
	dead, batches := task.Compare(lists, 300, 100)
	want := []Batch{{[]int{0, 1}, entries(7)}, {[]int{0, 1}, entries(4, 5, 6)}, {[]int{1}, entries(2)}}
	alike := func(a, b Batch) bool { return slices.Equal(a.Spares, b.Spares) && slices.Equal(a.Stripes, b.Stripes) }
	if !slices.Equal(dead[0], []stripe.ID{{10}}) || len(dead[1]) > 0 || !slices.EqualFunc(batches, want, alike) {
		t.Errorf("the dead are %v, and the batches %v", dead, batches)
	}
	task.Prune = false
	if dead, _ := task.Compare(lists, 300, 100); len(dead[0]) > 0 {
		t.Errorf("it prunes %v unbidden", dead)
	}
}

func TestAJunkSpareIsMadeElsewhereEvenIfItsDropWasLost(t *testing.T) {
	w := newWorld(40, 8, 1, 10*slotBytes)
	w.settle(t)
	junk := Copy{w.holders(&w.Volumes[0], 1)[0], w.Volumes[0].SpareSlot(0, 1)}
	w.planner.Distrust(junk)
	if made := w.settle(t); made != 1 || len(w.node(junk.Node).Spares) > 0 || w.count(1) != 1 {
		t.Errorf("%d were made, and its holder has %v", made, w.node(junk.Node).Spares)
	}
}

func TestSparesAreReadyOnlyIfTheyMakeUpForARackAndANode(t *testing.T) {
	// The volume has a pair in each of six racks. Nodes 13 and 19 are in one of them, 14 is in another, and 15 in a rack of its own.
	for name, c := range map[string]struct {
		homes   [][]topology.NodeID // of each spare's copies
		missing int
		ready   bool
	}{
		"beside two pairs":                 {[][]topology.NodeID{{13}, {14}}, 0, true},
		"both beside one pair":             {[][]topology.NodeID{{13}, {19}}, 0, false},
		"one of those has a second copy":   {[][]topology.NodeID{{13, 15}, {19}}, 0, true},
		"both on one node":                 {[][]topology.NodeID{{15}, {15}}, 0, false},
		"beside pairs, less one fragment":  {[][]topology.NodeID{{13}, {14}}, 1, false},
		"the only spare, beside a pair":    {[][]topology.NodeID{{13}}, 0, false},
		"the only spare, in a rack itself": {[][]topology.NodeID{{15}}, 0, true},
	} {
		w := newWorld(19, 6, 1, 10*slotBytes)
		v := &w.Volumes[0]
		w.Want, v.Missing, w.node(15).Place.Rack = len(c.homes), c.missing, "another"
		for p := range 12 {
			v.Nodes[p] = topology.NodeID(1 + p)
		}
		for spare, homes := range c.homes {
			for _, home := range homes {
				u := v.Holders
				u.Slot = v.SpareSlot(0, spare)
				w.set(home, u)
			}
		}
		if got := w.Coverage(); got.Of == 0 || got.Ready != map[bool]int64{true: got.Of}[c.ready] {
			t.Errorf("%s: the coverage is %+v", name, got)
		}
	}
}
