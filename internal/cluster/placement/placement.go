// Package placement decides which volumes take writes, and which nodes make up a new one.
//
// A write goes to four sites whenever four can take it, to three while one is out, and otherwise
// nowhere. Only the ledgers' log may go to two: see InTwoSites. Inside a site a volume lies on the racks as its Layout says,
// so that the site can rebuild any rack by itself. Within that, Score chooses the nodes.
// However the volumes came to lie, those that take writes give no node over three slots more than its share of them.
//
// Small objects go to volumes of whole copies, on the same sites. Few volumes of each kind take writes at a time, so that many
// writes share each sync, and which they are moves on with the clock, so that no disk stays busy with them: see Rotation.
package placement

import (
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	leastSites = topology.LeastSites
	mostSites  = topology.StripeSites
)

// Health is the whole cluster as seen from one place.
type Health struct {
	cluster   *topology.Cluster
	reachable map[topology.SiteID]View
	trouble   map[topology.NodeID]trouble
	width     int               // of the profile: a site takes no write of any size without so many nodes
	whole     bool              // its answers are about volumes of whole copies
	in        []topology.SiteID // reachable, and with enough nodes that answer

	latest topology.SiteID // see Latest

	least, most int // sites that a write may go to
}

// NewHealth takes a view of each site that can be reached.
func NewHealth(c *topology.Cluster, views map[topology.SiteID]View) *Health {
	if h := newHealth(c, views, stopping, stopping); h.Refusal() == nil {
		return h
	}
	if h := newHealth(c, views, leaving, stopping); h.Refusal() == nil {
		return h
	}
	return newHealth(c, views, leaving, leaving) // in which copies may still fit
}

// newHealth is told how to count the nodes in maintenance, and the broken ones.
func newHealth(c *topology.Cluster, views map[topology.SiteID]View, maintenance, ifBroken trouble) *Health {
	h := &Health{cluster: c, reachable: views, trouble: make(map[topology.NodeID]trouble), width: c.PerSite}
	h.least, h.most = leastSites, mostSites
	if cd, err := code.New(h.shape(FullWidth(c))); err == nil {
		h.width = cd.Width()
	}
	for _, site := range c.Sites {
		view, ok := views[site.ID]
		for id, n := range view.Nodes {
			if t := troubleOf(n, maintenance, ifBroken); t != 0 {
				h.trouble[id] |= t
			}
		}
		if view.Delay > views[h.latest].Delay {
			h.latest = site.ID
		}
		if view.AtLimit {
			for _, n := range site.Nodes {
				h.trouble[n.ID] |= full
			}
		}
		if ok && site.State == topology.Active && len(h.nodes(site.ID, gone)) >= h.width {
			h.in = append(h.in, site.ID)
		}
	}
	// A full site is out, unless the archive is full without it. Otherwise one more outage would stop the writes of three that have room.
	if roomy := h.Roomy(); len(roomy) < h.Sites() && len(roomy) >= h.least && len(c.ActiveSites())-len(h.in)+len(roomy) >= h.most {
		h.in = roomy
	}
	return h
}

func (h *Health) shape(sites int) code.Shape {
	s := h.cluster.Shape(sites)
	if h.whole {
		return s.Copies()
	}
	return s
}

// Kind is a kind of volume.
type Kind int

// The kinds.
const (
	Coded  Kind = iota // in the cluster's profile
	Copies             // for small objects
)

// KindOf is the kind of the volumes that have a shape.
func KindOf(s code.Shape) Kind {
	if s.Whole() {
		return Copies
	}
	return Coded
}

// Kinds are those that a cluster writes to.
func Kinds(c *topology.Cluster) []Kind {
	if c.CopiesUpTo == 0 {
		return []Kind{Coded}
	}
	return []Kind{Coded, Copies}
}

// ForLog gives the health for the few bytes that let deletes go on. Full nodes keep room for those, unless they are spent.
// A site that has too few others counts as out, so that three will do.
func (h *Health) ForLog() *Health { return h.despiteFull(LogKind(h.cluster), spent) }

// ForTidying is ForLog for the merged segments and checkpoints that give the log's room back. Each node says whether one fits.
func (h *Health) ForTidying(k Kind) *Health { return h.despiteFull(k, broken) }

func (h *Health) despiteFull(k Kind, unless trouble) *Health {
	other := h.ignoringFull(k, unless)
	for sites := h.Sites(); sites >= leastSites; sites-- {
		other.in, other.width = h.in, other.shape(sites).Width()
		if other.in = other.Roomy(); len(other.in) >= sites {
			break
		}
	}
	return other
}

// ignoringFull counts no node as full, unless it has another trouble too.
func (h *Health) ignoringFull(k Kind, unless trouble) *Health {
	other := h.For(k)
	other.trouble = make(map[topology.NodeID]trouble, len(h.trouble))
	for n, t := range h.trouble {
		if t&unless == 0 {
			t &^= full
		}
		other.trouble[n] = t
	}
	return other
}

// LogKind is the kind of volume that takes the ledgers' log: Copies, unless the cluster keeps none.
func LogKind(c *topology.Cluster) Kind {
	if c.CopiesUpTo == 0 {
		return Coded
	}
	return Copies
}

// TakesLog says that a volume of some shape may hold the end of the ledgers' log.
func TakesLog(c *topology.Cluster, s code.Shape) bool { return s.Whole() || LogKind(c) == Coded }

// For gives the same health, with its answers about one kind of volume. That of NewHealth is Coded.
func (h *Health) For(k Kind) *Health {
	other := *h
	other.whole = k == Copies
	return &other
}

// nodes are a site's nodes that have none of the troubles.
func (h *Health) nodes(site topology.SiteID, without trouble) (nodes []*topology.Process) {
	for _, n := range h.cluster.Sites[site].Nodes {
		if h.trouble[n.ID]&without == 0 {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Down says that a node's healer has no answer from it.
func (h *Health) Down(n topology.NodeID) bool { return h.trouble[n]&down != 0 }

// Trouble gives the positions of a volume that are out of reach, and those that are slow.
func (h *Health) Trouble(v *volume.Volume) (isDown, isSlow code.Set) {
	isDown, isSlow = h.where(v, down), h.where(v, slow)
	for _, site := range v.Sites {
		if _, ok := h.reachable[site]; !ok {
			isDown = isDown.Union(v.Positions(site))
		}
	}
	if site, by := h.Latest(); by > 0 && v.Index(site) >= 0 {
		isSlow = isSlow.Union(v.Positions(site))
	}
	return isDown, isSlow
}

// Charged gives those of a volume's slow positions that a read must pay to go round: see health.Budget. A hung disk is not among
// them, and nor is the one late site. The cluster is sized to do without a site, but a second one that is about as late casts doubt on both.
func (h *Health) Charged(v *volume.Volume) code.Set {
	charged := h.where(v, slow).Minus(h.where(v, stalling))
	site, by := h.Latest()
	switch {
	case by == 0 || v.Index(site) < 0:
		return charged
	case h.nextDelay() > by/2:
		return charged.Union(v.Positions(site))
	}
	return charged.Minus(v.Positions(site))
}

// where gives the positions of a volume whose nodes have any of some troubles.
func (h *Health) where(v *volume.Volume, troubles trouble) code.Set {
	if len(h.trouble) == 0 {
		return code.Set{}
	}
	return v.Where(func(n topology.NodeID) bool { return h.trouble[n]&troubles != 0 })
}

// Bottlenecks gives the positions of a volume whose disks repair is waiting for. Reads leave them out, unless that
// would send more between sites.
func (h *Health) Bottlenecks(v *volume.Volume) (s code.Set) {
	for _, site := range v.Sites {
		if node := h.reachable[site].Bottleneck; node != 0 {
			s = s.Union(v.Where(func(n topology.NodeID) bool { return n == node }))
		}
	}
	return s
}

// FullWidth is the number of sites that a stripe is on, unless one was out when it was written.
func FullWidth(c *topology.Cluster) int { return c.Width() }

// SiteShort says that reads decode some site's fragments from the others, since it is out or late.
func (h *Health) SiteShort() bool {
	_, by := h.Latest()
	return by > 0 || len(h.in) < len(h.cluster.ActiveSites())
}

// Sites is how many sites a write goes to now.
func (h *Health) Sites() int { return min(len(h.in), h.most) }

// How good a volume is for writing, best first.
const (
	prime = iota
	overfull
	sluggish
	unwritable
)

// grade is told which of the verdicts count.
func (h *Health) grade(v *volume.Volume, shape code.Shape, heeded trouble) int {
	isOut := func(s topology.SiteID) bool { return !slices.Contains(h.in, s) }
	// A stand-in that took a write would contest the claim of the slot's true holder.
	if !v.Open() || !v.Guessed.Empty() || v.Shape.Straight() != shape.Straight() || slices.ContainsFunc(v.Sites, isOut) {
		return unwritable
	}
	var all trouble
	for _, n := range v.Nodes {
		if h.cluster.Node(n) == nil {
			return unwritable
		}
		all |= h.trouble[n]
	}
	switch {
	case all&(gone|full) != 0:
		return unwritable
	case all&^(verdicts&^heeded) != 0:
		return sluggish
	case v.Full:
		return overfull
	}
	return prime
}

// Writable gives the best of the volumes that take writes, by id, or says why none does. Of more than are wanted,
// as after trouble, or than one of their nodes should have, the later ones wait until the earlier are full.
func (h *Health) Writable(volumes map[volume.ID]*volume.Volume) ([]*volume.Volume, error) {
	if len(h.in) < h.least {
		return nil, h.Refusal()
	}
	shape := h.shape(h.Sites())
	// Verdicts choose among volumes only while those that they leave can bear all the writes. Where many nodes are called slow,
	// a few volumes have none of them by chance, and their disks would be the next to be slow.
	var best []*volume.Volume
	for _, heeded := range []trouble{verdicts, lasting, 0} {
		var grade int
		if best, grade = h.best(volumes, shape, heeded); grade < sluggish && len(best) >= h.fewestWritable(shape) {
			break
		}
	}
	if len(best) > 0 {
		return h.uncrowded(best, shape), nil
	}
	if err := h.Refusal(); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%w: no volume is open on nodes that all answer", stripe.ErrNoPlacement)
}

// best gives the writable volumes of the best grade, by id.
func (h *Health) best(volumes map[volume.ID]*volume.Volume, shape code.Shape, heeded trouble) (_ []*volume.Volume, grade int) {
	var byGrade [unwritable + 1][]*volume.Volume
	for _, v := range volumes {
		grade := h.grade(v, shape, heeded)
		byGrade[grade] = append(byGrade[grade], v)
	}
	for grade, best := range byGrade[:unwritable] {
		if len(best) > 0 {
			slices.SortFunc(best, func(a, b *volume.Volume) int { return int(a.ID) - int(b.ID) })
			return best, grade
		}
	}
	return nil, unwritable
}

// uncrowded takes the first volumes, up to as many as are wanted, in which no node has over mostAhead slots more than its share.
// Opening, reopening, repair and rebalancing all aim at that. But they choose among few, and healers act at once, so none can ensure it.
func (h *Health) uncrowded(volumes []*volume.Volume, shape code.Shape) (taken []*volume.Volume) {
	want, most, slots := h.wanted(), make(map[topology.SiteID]int), make(map[topology.NodeID]int)
	for _, s := range h.cluster.Sites {
		most[s.ID] = mostGrowing(want, shape.Width(), len(h.nodes(s.ID, anyTrouble)))
	}
	crowded := func(n topology.NodeID) bool { return slots[n] >= most[h.cluster.Node(n).Site] }
	for _, v := range volumes {
		if len(taken) < want && !slices.ContainsFunc(v.Nodes, crowded) {
			taken = append(taken, v)
			for _, n := range v.Nodes {
				slots[n]++
			}
		}
	}
	return taken
}

// Refusal says why not even a new volume could take a write, or is nil.
func (h *Health) Refusal() error {
	if len(h.in) < h.least {
		return fmt.Errorf("%w: it needs %d sites with %d nodes that answer in each, and has %d",
			stripe.ErrNoPlacement, h.least, h.width, len(h.in))
	}
	sound := slices.DeleteFunc(slices.Clone(h.in), func(s topology.SiteID) bool { return len(h.nodes(s, gone|broken)) < h.width })
	if len(sound) < h.least {
		return fmt.Errorf("%w: it needs %d sites with %d nodes whose disks can be written in each, and has %d",
			stripe.ErrNoPlacement, h.least, h.width, len(sound))
	}
	if roomy := h.Roomy(); len(roomy) < h.Sites() {
		return fmt.Errorf("%w: a write needs %d sites with %d nodes that have room in each, and has %d; "+
			"a site keeps room to rebuild a rack, so delete objects, or add or replace nodes", stripe.ErrNoSpace, h.Sites(), h.width, len(roomy))
	}
	return nil
}

// Roomy are the sites that can take a new volume.
func (h *Health) Roomy() []topology.SiteID {
	return slices.DeleteFunc(slices.Clone(h.in), func(s topology.SiteID) bool {
		return len(h.nodes(s, gone|full)) < h.width
	})
}

// Reaches says whether a site can be reached at all.
func (h *Health) Reaches(site topology.SiteID) bool {
	_, ok := h.reachable[site]
	return ok
}
