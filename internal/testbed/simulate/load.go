package simulate

import (
	"math"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	diskqueue "github.com/regrow-archive/regrow/internal/node/queue"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

// How a node's queue shares its disk.
const (
	sliceBytes   = diskqueue.SliceBytes
	leastRepair  = 0.2 // of the time, however much clients ask for
	scrubShare   = 0.01
	syncAccesses = 2
)

// Load is what clients ask for in a second, for each node of the cluster.
type Load struct {
	Ranges                  float64 // of 64 KiB to 1 MiB, uniform over all data
	WholeImages, PartImages float64 // bytes of 60 MB images, sent as one PUT and in parts of 8 MiB
	SmallReads, SmallPuts   float64
}

// Tidewater is the target's peak. LargeOnly is its ranges and the images that come as one PUT.
var (
	Tidewater = Load{Ranges: 6, WholeImages: 2e6, PartImages: 2e6, SmallReads: 1.5, SmallPuts: 1.6}
	LargeOnly = Load{Ranges: 6, WholeImages: 2e6}
)

const (
	imageBytes = 60e6
	partBytes  = 8 << 20
	// A small object is whole copies, whose syncs the nodes share. These were counted on the real roles.
	accessesPerSmallRead = 1
	syncsPerSmallPut     = 0.85
)

// meanRange is that of lengths whose logarithm is uniform.
var meanRange = (1<<20 - 64<<10) / math.Log(16)

// share is what clients ask of one disk in a second. They go first, so only their averages matter to repair.
type share struct{ calls, accesses, bytes float64 }

func (s *share) add(t share, times float64) {
	s.calls, s.accesses, s.bytes = s.calls+times*t.calls, s.accesses+times*t.accesses, s.bytes+times*t.bytes
}

// busy is the share of the time that they take, which may be more than there is.
func (s share) busy() float64 { return s.accesses*disk.AccessTime.Seconds() + s.bytes/disk.Rate }

// runTime is how long the reference disk takes over a run of repair, in what time clients leave. A helper sweeps
// whole fragments, since the gaps between the parts that it needs are shorter than a seek. A client that comes during a
// slice takes the arm away, and the next slice must seek back. A write ends with a sync.
func (s share) runTime(bytes int64, write bool, drag float64) time.Duration {
	access, rate := disk.AccessTime.Seconds()*drag, disk.Rate/drag
	accesses, interrupted := 1.0, 0.0
	if write {
		accesses += syncAccesses
	}
	for range 3 { // a slice that seeks is longer, and so more likely to be interrupted in its turn
		interrupted = 1 - math.Exp(-s.calls*(sliceBytes/rate+interrupted*access))
	}
	accesses += interrupted * (math.Ceil(float64(bytes)/sliceBytes) - 1)
	return seconds((accesses*access + float64(bytes)/rate) / max(1-drag*s.busy()-scrubShare, leastRepair))
}

// fragmentBytes is the mean size of a fragment of an object that is sent in pieces of at most so many bytes,
// and the number of its stripes.
func fragmentBytes(c *code.Code, piece float64) (size, stripes float64) {
	stripes = math.Ceil(imageBytes / min(piece, stripe.MaxRun))
	return imageBytes / stripes * float64(c.Parts()) / float64(c.DataParts()), stripes
}

// spread works out each disk's share of the load. Reads follow the slots, and those of a fragment that is
// not there go to all the helpers that can make it. Writes go to any node that works at full speed.
func (w *world) spread(l Load) {
	c := w.latest.volumes[0].Code()
	nodes, slots := float64(len(w.nodes)), float64(len(w.catalog)*c.Fragments())
	size, whole := fragmentBytes(c, imageBytes)
	_, parts := fragmentBytes(c, partBytes)
	accesses := l.Ranges*(1+meanRange/size) + l.SmallReads*accessesPerSmallRead
	var reads, writes share // for each slot, and for each node
	reads.add(share{accesses, accesses, l.Ranges * meanRange}, nodes/slots)
	syncs := (l.WholeImages*whole+l.PartImages*parts)/imageBytes*float64(c.Fragments()) + l.SmallPuts*syncsPerSmallPut
	writes = share{syncs, (1 + syncAccesses) * syncs, (l.WholeImages + l.PartImages) * float64(c.Fragments()*c.Parts()) / float64(c.DataParts())}

	holdups := make([]topology.NodeID, len(w.sites))
	for _, s := range w.sites {
		if s.leader != nil {
			holdups[s.ID] = s.leader.core.Detour().Node
		}
		working := 0.0
		for _, n := range s.nodes {
			if n.clients = (share{}); n.works() && n.drag == 1 {
				working++
			}
		}
		for _, n := range s.nodes {
			if n.drag == 1 {
				n.clients.add(writes, float64(len(s.nodes))/working)
			}
		}
	}
	for v := range w.volumes {
		stripes := float64(len(w.catalog[v.ID].lengths))
		var spared topology.NodeID
		absent := func(id topology.NodeID, p code.Position) float64 {
			if n := w.nodes[id]; n.works() && id != spared && n.slots[v.Slot(p)] != nil {
				return 1 - float64(n.slots[v.Slot(p)].stripes)/stripes
			}
			return 1
		}
		var lost code.Set
		for p := range v.Everywhere().All() {
			if absent(v.Nodes[p], p) > 0 {
				lost = lost.With(p)
			}
		}
		for p := range v.Everywhere().All() {
			if v.Nodes[p] == holdups[v.SiteOf(p)] {
				if round := w.plans.For(w.cluster, v.SiteOf(p), v).Plan(code.SetOf(p), lost.With(p)); round != nil && round.CrossSite == 0 {
					lost, spared = lost.With(p), v.Nodes[p]
				}
			}
			w.nodes[v.Nodes[p]].clients.add(reads, 1-absent(v.Nodes[p], p))
		}
		for p := range lost.All() {
			if plan := w.plans.For(w.cluster, v.SiteOf(p), v).Plan(code.SetOf(p), lost); plan != nil {
				for helper := range plan.Helpers.All() {
					w.nodes[v.Nodes[helper]].clients.add(reads, absent(v.Nodes[p], p))
				}
			}
		}
	}
}
