package simulate

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

const (
	deadAfter        = 15 * time.Second // longer than a node that crashes in a loop is ever down
	stripesPerVolume = 24
	// healLimit is how long the cluster gets to become whole. A heal takes about a minute, and a node that
	// has flapped is not given slots for six.
	healLimit = 12 * time.Minute
)

// Outcome is what happened in one run.
type Outcome struct {
	Seed        uint64         `json:"seed"`
	Cluster     string         `json:"cluster"`
	Faults      int            `json:"faults"`
	TraceDigest string         `json:"trace_digest"` // of every fault and command, with its time
	ByKind      map[string]int `json:"faults_by_kind"`
	Rounds      map[string]int `json:"rounds"`
	Seconds     float64        `json:"simulated_seconds"`
	Writes      int            `json:"acknowledged_writes"`
	Batches     int            `json:"batches"`
	Swaps       int            `json:"swaps"`
	Violation   string         `json:"violation,omitempty"`
}

// A round breaks a whole cluster in some way, and makes its own demands. Then its faults end, and the cluster must become whole.
type round struct {
	name string
	play func(*run)
}

var storm = round{"a storm", func(r *run) { r.storm(500, anyFault) }}

var rounds = []round{
	{"the most endangered go first", (*run).order},
	{"a hung disk is replaced", func(r *run) { r.outlast(hang) }},
	{"no byte crosses a link for impatience", (*run).patience},
	{"a node that crashes in a loop is replaced", func(r *run) { r.outlast(crashLoop) }},
	{"a bad stripe is left behind, and then mended", (*run).badStripe},
	{"a dead node is replaced although leaders keep changing", (*run).churn},
	storm,
	storm,
	{"a whole cluster comes to rest", (*run).rest},
	storm,
	storm,
}

// lastRounds end every run. Newer kinds of fault go here, so that a seed keeps the faults for which it is known.
var lastRounds = []round{
	{"a failed disk is replaced", func(r *run) { r.outlast(failDisk) }},
	{"a storm with failing disks", func(r *run) { r.storm(150, slices.Concat(anyFault, slices.Repeat([]fault{failDisk}, 6))) }},
	{"emptied holders wait for those that are away", (*run).emptiedAndAway},
	{"a pause holds back all but data in danger", (*run).paused},
	{"maintenance lasts until data is in danger", (*run).maintained},
	{"whatever can be rebuilt is, while other faults last", (*run).obstructed},
	{"a pause gives way to empty disks in two sites", (*run).emptiedInTwoSites},
	{"a node that keeps freezing is replaced", func(r *run) { r.outlast(freezeLoop) }},
	{"a site heals after its power has blinked", (*run).blinks},
	{"spares keep a burst off the links", (*run).burstWithSpares},
	{"a storm with spares that come and go", (*run).stormWithSpares},
	{"a site, a rack and a node are erased", (*run).badWeek},
}

type run struct {
	*world
	ends    []func() // of this round's faults
	clients bool     // they write and delete
}

// shapes are the clusters that a seed chooses from. Small codes reach their limits sooner, and plan faster.
var shapes = []struct {
	profile               string
	sites, perSite, nodes int
}{
	{"local", 4, 4, 10}, {"mbr", 4, 3, 7}, {"local", 4, 10, 16}, {"hybrid", 4, 4, 8}, {"local", 3, 4, 10}, {"msr", 4, 4, 8}, {"rs", 4, 3, 7},
}

// Run plays rounds until so many faults have struck, and then the last ones. It ends early if a demand is not met. The log may be nil.
// With extra parities, every seed gets a cluster of profile local.
func Run(ctx context.Context, seed uint64, extra, faults int, log io.Writer) (*Outcome, error) {
	r, err := newRun(seed, extra, log)
	if err != nil {
		return nil, err
	}
	c := r.cluster
	o := &Outcome{
		Seed: seed, Cluster: fmt.Sprintf("%s, %d sites of %d nodes", c.Profile, len(c.Sites), len(c.Sites[0].Nodes)),
		ByKind: r.faults, Rounds: make(map[string]int),
	}
	for i, last := 0, lastRounds; len(last) > 0 && o.Violation == "" && ctx.Err() == nil; i++ {
		next := rounds[i%len(rounds)]
		if o.Faults >= faults {
			next, last = last[0], last[1:]
		}
		o.Rounds[next.name]++
		r.play(next)
		if r.err != nil {
			o.Violation = fmt.Sprintf("in the round %q, %v", next.name, r.err)
		}
		o.Faults = 0
		for _, n := range r.faults {
			o.Faults += n
		}
	}
	o.TraceDigest, o.Seconds = fmt.Sprintf("%016x", r.trace.Sum64()), r.now.Seconds()
	o.Writes, o.Batches, o.Swaps = r.totals.writes, r.totals.batches, r.totals.swaps
	return o, ctx.Err()
}

func newRun(seed uint64, extra int, log io.Writer) (*run, error) {
	rng, shape := rand.New(rand.NewPCG(seed, 1)), shapes[seed%uint64(len(shapes))]
	if extra != 0 && shape.profile != "local" {
		shape = shapes[0]
	}
	c := Uniform(shape.profile, shape.sites, shape.nodes+extra, 2, 1<<36, []int64{0, 125e6, 1e9}[rng.IntN(3)])
	c.PerSite, c.Extra, c.Timing.DeadAfter = shape.perSite, extra, deadAfter
	if seed%3 != 1 {
		c.CopiesUpTo = topology.DefaultCopiesUpTo
	}
	// Safety depends on no tuning, and small numbers bring out what happens at the ends of pages and batches.
	p := pacing{
		tuning: core.Defaults(), pollEvery: 500 * time.Millisecond, tickEvery: time.Second, tickAfter: 100 * time.Millisecond,
		near: 200 * time.Microsecond, far: 15 * time.Millisecond, page: 4 << rng.IntN(5), seeks: rng.IntN(4) > 0,
	}
	p.tuning.BatchStripes, p.tuning.JobBatches = 2<<rng.IntN(6), 2<<rng.IntN(3)
	w, err := newWorld(c, 8+rng.IntN(20), seed, p)
	if err != nil {
		return nil, err
	}
	w.log = log
	for v := range w.volumes {
		lengths := make([]uint32, stripesPerVolume)
		for i := range lengths {
			lengths[i] = w.fragmentLength()
		}
		w.fill(lengths, v)
	}
	for _, s := range w.sites {
		w.elect(s)
	}
	r := &run{world: w}
	w.every(200*time.Millisecond, func() bool {
		if r.clients {
			w.write()
			w.delete()
		}
		v := w.anyVolume()
		w.checkVolume(v)
		w.audit(pick(w, w.sites), v)
		return true
	})
	return r, nil
}

func (r *run) play(next round) {
	defer func() {
		if broken := recover(); broken != nil { // the core checks its own invariants
			r.fail("%v", broken)
		}
	}()
	r.say("ROUND %s", next.name)
	r.clients, r.roundBegan = true, r.now
	next.play(r)
	r.onBatch, r.onSwap = nil, nil
	r.endFaults()
	r.demand(r.unhealed)
}

// strike injects a fault that lasts until the end of the round, or until what it gives is called.
func (r *run) strike(f fault, n *node) (end func()) {
	end = r.inject(f, n)
	if end != nil {
		r.ends = append(r.ends, end)
	}
	return end
}

func (r *run) endFaults() {
	for _, end := range r.ends {
		end()
	}
	r.ends = nil
}

// demand lets time pass until nothing is wrong with any volume.
func (r *run) demand(wrong func(*volume.Volume) string) {
	for deadline := r.now + healLimit; r.err == nil; r.pass(time.Second) {
		first := ""
		for v := range r.volumes {
			first = wrong(v)
			if first != "" {
				break
			}
		}
		if first == "" {
			return
		} else if r.now > deadline {
			r.fail("the repair does not end: %s; %s", first, r.queues())
		}
	}
}

func distrustsAny(v placement.View) bool {
	for _, n := range v.Nodes {
		if n.Absent || n.Shunned() {
			return true
		}
	}
	return false
}

// calm waits until no node counts as flapping and no slot is being moved, so that a round's demands are about its own faults.
func (r *run) calm() {
	r.demand(func(v *volume.Volume) string {
		for _, s := range r.sites {
			if s.leader == nil || distrustsAny(s.leader.core.View()) {
				return s.Name + " has no leader, or does not trust all its nodes"
			}
		}
		return r.unhealed(v)
	})
	r.pass(deadAfter) // for the accounts of absence to run down
	r.demand(r.unhealed)
}

// holder picks a node that has slots.
func (r *run) holder(s *site) *node {
	v := r.anyVolume()
	return r.nodes[v.Nodes[pick(r.world, slices.Collect(v.Positions(s.ID).All()))]]
}

// storm has faults of every kind overlap, often in one site and on the volume that it is repairing. Some find their node broken already.
func (r *run) storm(faults int, kinds []fault) {
	worst, gap := pick(r.world, r.sites), r.between(time.Second/2, 4*time.Second)
	for range faults {
		s := worst
		if r.chance(0.6) {
			s = pick(r.world, r.sites)
		}
		n := pick(r.world, s.nodes)
		if v := r.latest.volumes[s.repaired]; r.chance(0.5) {
			n = r.nodes[v.Destined(s.ID)[pick(r.world, slices.Collect(v.Positions(s.ID).All()))]]
			if intent := v.IntentOf(s.ID); intent != nil && len(intent.Moves) > 0 && r.chance(0.5) {
				n = r.nodes[intent.Moves[0].To]
			}
		}
		if end := r.strike(pick(r.world, kinds), n); end != nil {
			r.after(r.between(0, pick(r.world, []time.Duration{time.Second, deadAfter, 6 * deadAfter})), end)
		}
		r.pass(r.between(0, gap))
	}
}

// replaced demands that a node's slots are rebuilt elsewhere while its fault lasts.
func (r *run) replaced(n *node) {
	r.demand(func(v *volume.Volume) string {
		if slices.Contains(v.Nodes, n.ID) {
			return fmt.Sprintf("volume %d is still on %s", v.ID, n.Name)
		}
		return r.unhealed(v)
	})
}

func (r *run) outlast(f fault) {
	r.calm()
	n := r.holder(pick(r.world, r.sites))
	r.strike(f, n)
	r.replaced(n)
}

// churn lets no leader last as long as dead_after.
func (r *run) churn() {
	r.calm()
	s, over := pick(r.world, r.sites), false
	n := r.holder(s)
	r.strike(crash, n)
	r.every(deadAfter*3/4, func() bool {
		if !over {
			if end := r.inject(newLeader, pick(r.world, slices.DeleteFunc(slices.Clone(s.nodes), func(m *node) bool { return m == n }))); end != nil {
				end()
			}
		}
		return !over
	})
	r.replaced(n)
	over = true
}

// rest demands that rebalancing ends.
func (r *run) rest() {
	r.clients = false
	r.calm()
	r.pass(healLimit / 2)
	seals := r.totals.seals
	r.pass(healLimit / 10)
	if r.totals.seals > seals {
		r.fail("volumes are still being sealed, with nothing wrong")
	}
}

// patience has helpers in any site pause, restart and lag for less than dead_after, while one node is rebuilt. Unless a
// stripe is short of margin, no plan may then send more between sites than the one that does without that node alone.
func (r *run) patience() {
	r.calm()
	lost, away := r.holder(pick(r.world, r.sites)), make(map[topology.NodeID]bool)
	r.onBatch = func(s *site, q core.Rebuild, plan *schedule.Plan, lacks code.Set) {
		v := q.Volume
		gone := v.Where(func(id topology.NodeID) bool { return id == lost.ID }).Union(lacks)
		var wanted code.Set
		for _, h := range q.Wanted {
			wanted = wanted.With(h.Position)
			if h.Node == v.Nodes[h.Position] {
				return // a write that a restart cut short
			}
		}
		if v.Code().Margin(gone.Union(v.Where(func(id topology.NodeID) bool { return away[id] }))) < volume.SafeMargin {
			return
		}
		if least := r.plans.For(r.cluster, s.ID, v).Plan(wanted, gone); plan.CrossSite > least.CrossSite+1e-9 {
			r.fail("impatience: volume %d is rebuilt for %.2f across sites, where waiting would cost %.2f (without %v, lacking %v, urgent %v)",
				v.ID, plan.CrossSite, least.CrossSite, q.Unusable, lacks, q.Urgent)
		}
	}
	r.onSwap = func(_ *site, v *volume.Volume) {
		if len(v.Gaps) > 0 {
			r.fail("impatience: a stripe of volume %d was given up while its helpers were only away", v.ID)
		}
	}
	r.clients = false
	r.pass(2 * longestStall)
	r.strike(destroy, lost)
	r.pass(deadAfter - time.Second)
	for range 12 {
		n := pick(r.world, lost.site().nodes)
		if r.chance(0.3) {
			n = pick(r.world, pick(r.world, r.sites).nodes)
		}
		if away[n.ID] {
			continue
		}
		if end := r.strike(pick(r.world, []fault{pause, crash, hang, slow}), n); end != nil {
			away[n.ID] = true
			r.after(r.between(0, deadAfter*2/3), end)
			r.after(2*deadAfter, func() { delete(away, n.ID) })
		}
		r.pass(r.between(0, 2*time.Second))
	}
	r.replaced(lost)
}

// order stops three nodes of a site at once.
func (r *run) order() {
	r.clients = false
	r.calm()
	s := pick(r.world, r.sites)
	r.elect(s) // a new leader does not rebalance for a while
	r.demand(r.unhealed)
	var victims []topology.NodeID
	for len(victims) < 3 {
		if n := r.holder(s); r.strike(crash, n) != nil {
			victims = append(victims, n.ID)
		}
	}
	r.inOrder(s, victims)
}

// inOrder demands that nodes which have just stopped are replaced, and that no volume begins before one with less
// margin, except that one which needs no link may use the disks while the other waits for a link.
func (r *run) inOrder(s *site, victims []topology.NodeID) {
	type repair struct {
		id      volume.ID
		margin  int
		crosses bool
	}
	var repairs []repair
	for v := range r.volumes {
		if lost := v.Where(func(id topology.NodeID) bool { return slices.Contains(victims, id) }); !lost.Empty() {
			repairs = append(repairs, repair{v.ID, v.Code().Margin(lost), r.plans.For(r.cluster, s.ID, v).Plan(lost, lost).CrossSite > 0})
		}
	}
	sent := make(map[volume.ID]time.Duration)
	r.onRebuild = func(by *site, q core.Rebuild) {
		if _, begun := sent[q.Volume.ID]; by == s && !begun {
			sent[q.Volume.ID] = r.now
		}
	}
	for _, id := range victims {
		r.replaced(r.nodes[id])
	}
	r.onRebuild = nil
	for _, a := range repairs {
		for _, b := range repairs {
			if a.margin < b.margin && sent[b.id] < sent[a.id] && (b.crosses || !a.crosses) {
				r.fail("out of order: volume %d, with margin %d, began %v before volume %d, with margin %d",
					b.id, b.margin, sent[a.id]-sent[b.id], a.id, a.margin)
			}
		}
	}
}

// badStripe leaves a stripe just enough fragments, and stops a node that has one. The rest of the volume must be
// repaired without it, and the stripe must be mended once the node is back.
func (r *run) badStripe() {
	r.clients = false
	r.calm()
	v := r.anyVolume()
	for v.Shape.Whole() { // with its last copy away, no node lists the stripe: that is for the check of the catalog to find
		v = r.anyVolume()
	}
	l := r.catalog[v.ID]
	stripe, order := pick(r.world, l.alive.minus(nil)), r.rng.Perm(len(v.Nodes))
	var erased code.Set
	for _, p := range order {
		if p := code.Position(p); v.Code().Decodable(erased.With(p)) {
			erased = erased.With(p)
		}
	}
	for p := range erased.All() {
		r.nodes[v.Nodes[p]].erase(v.Slot(p), stripe)
	}
	l.hidden[stripe] = erased
	r.faults["bad stripe"]++
	n := r.nodes[v.Nodes[pick(r.world, slices.Collect(v.Everywhere().Minus(erased).All()))]]
	r.say("FAULT stripe %d of volume %d is erased from positions %v", stripe, v.ID, erased)
	r.strike(crash, n)
	r.demand(func(v *volume.Volume) string {
		if slices.Contains(v.Nodes, n.ID) {
			return fmt.Sprintf("volume %d is still on %s", v.ID, n.Name)
		}
		return ""
	})
	r.pass(r.between(0, 3*deadAfter))
}

// emptiedAndAway stops all of a volume's holders, and starts some again on empty disks. The others stay away for longer
// than dead_after. No storm comes near this, since it has only a few nodes down at a time.
func (r *run) emptiedAndAway() {
	r.clients = false
	r.calm()
	r.pass(2 * longestStall)
	v := r.latest.volumes[volume.ID(len(r.catalog)-1)] // of whole copies, if there are any
	var emptied []func()
	for i, p := range r.rng.Perm(len(v.Nodes)) {
		if n := r.nodes[v.Nodes[p]]; i == 0 || !r.chance(0.5) {
			r.strike(pick(r.world, []fault{crash, pause}), n)
		} else if end := r.strike(destroy, n); end != nil {
			emptied = append(emptied, end)
		} else {
			r.strike(crash, n)
		}
	}
	for _, start := range emptied {
		start()
	}
	r.pass(3 * deadAfter)
}
