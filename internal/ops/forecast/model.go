package forecast

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// What is assumed where the cluster file is silent.
const (
	assumedPricePerTBMonth = 4
	assumedSmallSize       = 16 << 10
	assumedObjectSize      = 60e6
	assumedYearlyLossShare = 0.05 // of the nodes
	assumedRackLosses      = 1    // a year
)

const gigabyte, terabyte, yearSeconds = 1e9, 1e12, 365 * 24 * 3600

// model is a cluster with every gap filled by a stated assumption.
type model struct {
	name        string
	perSite     int
	extra       int
	placement   topology.Placement
	sites       []site // the active ones; see plannedSites
	width       int    // how many of them a stripe lies in
	links       [][]topology.Link
	prices      code.Prices // dollars a gigabyte
	repairShare float64
	access      time.Duration
	copiesUpTo  int64
	packUpTo    int64
	packAfter   time.Duration
	gateways    int
	largestNode float64 // in bytes
	indexBytes  float64 // that a node may keep in memory
	rackNodes   int     // in the largest rack
	load        topology.Workload
	assumptions []string
}

// site is the sum of a site's nodes.
type site struct {
	name     string
	nodes    int
	racks    int
	capacity float64
	limit    float64 // of that, for clients
	cache    float64 // of all its gateways
	diskRate float64
}

func (s site) meanRate() float64 { return s.diskRate / float64(s.nodes) }

func newModel(c *topology.Cluster) *model {
	m := &model{
		name: c.Name, perSite: c.PerSite, extra: c.Extra, width: c.Width(), repairShare: c.RepairShare, load: c.Workload, copiesUpTo: int64(c.CopiesUpTo),
		packUpTo: c.PackUpTo, packAfter: c.Timing.PackAfter,
		placement:  c.Placement.With(c.Spares),
		indexBytes: float64(c.NodeShares().Index),
	}
	sites := plannedSites(c)
	m.links = make([][]topology.Link, len(sites))
	for i, from := range sites {
		for _, to := range sites {
			m.links[i] = append(m.links[i], c.Links[from.ID][to.ID])
		}
	}
	m.prices = code.NewPrices(m.width, func(from, to int) float64 { return m.links[from][to].PricePerGB })
	if len(sites) > m.width {
		m.assume("Each stripe lies in %d of the %d sites, which hold shares by their sizes. Repairs are those of a stripe in the %[1]d smallest.", m.width, len(sites))
	}
	m.statePrices()
	m.addSites(sites, max(c.CacheBytes, c.DiskCacheBytes)) // what is in memory is mostly on the disk too
	m.completeLoad()
	return m
}

func (m *model) assume(format string, args ...any) {
	m.assumptions = append(m.assumptions, fmt.Sprintf(format, args...))
}

// statePrices lists the prices among the assumptions even when the file gives them, since every bill rests on them.
func (m *model) statePrices() {
	lo, hi := math.Inf(1), 0.0
	for l := range m.crossLinks() {
		lo, hi = min(lo, l.PricePerGB), max(hi, l.PricePerGB)
	}
	if lo == hi {
		m.assume("Traffic between sites costs $%v a GB.", lo)
	} else {
		m.assume("Traffic between sites costs from $%v to $%v a GB.", lo, hi)
	}
	m.load.PricePerTBMonth = cmp.Or(m.load.PricePerTBMonth, assumedPricePerTBMonth)
	m.assume("Storage costs $%v a raw TB-month, for the bytes that are in use.", m.load.PricePerTBMonth)
}

func (m *model) addSites(sites []*topology.Site, cache int64) {
	assumed := false
	for _, s := range sites {
		sum := site{name: s.Name, nodes: len(s.Nodes), limit: float64(placement.Limit(s, 0)), cache: float64(cache) * float64(len(s.Gateways))}
		racks := map[string]int{}
		m.gateways += len(s.Gateways)
		for _, n := range s.Nodes {
			sum.capacity += float64(n.Capacity)
			sum.diskRate += float64(cmp.Or(n.DiskRate, disktime.Rate))
			assumed = assumed || n.DiskRate == 0
			racks[n.Rack]++
			m.largestNode = max(m.largestNode, float64(n.Capacity))
			m.rackNodes = max(m.rackNodes, racks[n.Rack])
		}
		sum.racks = len(racks)
		m.sites = append(m.sites, sum)
	}
	if assumed {
		m.assume("A node's disk moves %s.", units.Rate(disktime.Rate))
	}
	m.access = cmp.Or(m.load.DiskAccess, disktime.Access)
	if m.load.DiskAccess == 0 {
		m.assume("The disks spin, and an access costs %v.", disktime.Access)
	}
	m.assume("Repair gets %s of each link, and the time that clients leave of each disk. They keep up their peak throughout.",
		units.Percent(m.repairShare))
}

func (m *model) completeLoad() {
	w := &m.load
	if w.ObjectSize == 0 {
		w.ObjectSize = assumedObjectSize
		m.assume("Objects are %s each.", units.Bytes(w.ObjectSize))
	}
	m.assume("Each object comes in one PUT, or in parts that are sent together. Writes that do not fit the peak's bytes are small objects.")
	m.completeSmallObjects()
	if w.ReadSize == 0 {
		w.ReadSize = w.ObjectSize
		m.assume("Objects are read whole.")
	}
	if w.StoredBytes == 0 {
		w.StoredBytes = int64(min(m.rawCapacity()/2/maxOverhead, math.MaxInt64/2))
		m.assume("The archive holds %s, which fills half of the disks at %v×.", units.Bytes(w.StoredBytes), maxOverhead)
	}
	if w.WrittenPerYear == 0 {
		w.WrittenPerYear = w.StoredBytes
		m.assume("As much as the archive holds is written each year.")
	}
	if reads := lesser(w.ReadsPerSecond, w.PeakReadRate, w.ReadSize); w.ReadPerYear == 0 && reads > 0 {
		w.ReadPerYear = int64(min(reads*float64(w.ReadSize)*yearSeconds, math.MaxInt64/2))
		m.assume("%s reads a second go on all year, evenly from all sites, with no cache: %s. If that is only a peak, give read_per_year.",
			units.Count(reads), units.Bytes(w.ReadPerYear))
	} else if w.ReadPerYear == 0 {
		w.ReadPerYear = w.StoredBytes
		m.assume("As much as the archive holds is read each year, evenly from all sites, with no cache.")
	}
	if w.NodeLossesPerDay == 0 {
		w.NodeLossesPerDay = assumedYearlyLossShare * float64(m.nodes()) / 365
		m.assume("%s of the nodes die each year.", units.Percent(assumedYearlyLossShare))
	}
	if w.RackLossesPerYear == 0 {
		w.RackLossesPerYear = assumedRackLosses
		m.assume("One rack is destroyed each year.")
	}
	if w.TwoRackLossesPerYear == 0 && w.RandomLossesPerYear == 0 {
		m.assume("Many nodes die together only if they share a rack. If not, give two_rack_losses_per_year or random_losses_per_year.")
	}
}

// crossLinks yields every directed link between two different sites.
func (m *model) crossLinks() iter.Seq[topology.Link] {
	return func(yield func(topology.Link) bool) {
		for from, row := range m.links {
			for to, l := range row {
				if from != to && !yield(l) {
					return
				}
			}
		}
	}
}

// meanPrice is the dollars for a gigabyte that is spread evenly over the links.
func (m *model) meanPrice() (price float64) {
	for l := range m.crossLinks() {
		price += l.PricePerGB
	}
	return price / float64(len(m.sites)*(len(m.sites)-1))
}

func (m *model) nodes() (n int) {
	for _, s := range m.sites {
		n += s.nodes
	}
	return n
}

// smallest is the site that can least spare a rack.
func (m *model) smallest() site {
	return slices.MinFunc(m.sites, func(a, b site) int { return cmp.Compare(a.capacity, b.capacity) })
}

func (m *model) describe() string {
	return fmt.Sprintf("%s: %d sites, %s nodes, %s raw, racks of up to %d nodes, %s to store",
		m.name, len(m.sites), units.Count(m.nodes()), units.Bytes(m.rawCapacity()), m.rackNodes, units.Bytes(m.load.StoredBytes))
}
