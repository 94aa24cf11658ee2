// Package forecast says what each profile would cost a cluster, and which one to choose.
//
// It is pure. Every traffic figure is read off the plans that package code makes for the cluster's
// shape and prices, which are the plans that the nodes run. What the plans cannot know is either
// an assumption, listed in the result, or one of the corrections in corrections.go.
//
// Times to heal are what the link budgets and the disks allow. A disk's time goes on seeks and on bytes, and
// clients have it first (package disktime). The network inside a site, and processors, must keep up: see Needs.
package forecast

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Forecast compares the profiles on one cluster. Its JSON names are a public interface.
type Forecast struct {
	Cluster     string    `json:"cluster"`      // in words
	RackNodes   int       `json:"rack_nodes"`   // how many nodes die in the rack and random scenarios
	StoredBytes float64   `json:"stored_bytes"` // what the bills are for
	Assumptions []string  `json:"assumptions"`
	Profiles    []Profile `json:"profiles"`
	// Rival is Reed-Solomon when each site adds its pieces up before sending them.
	Rival       *Rival   `json:"reed_solomon_with_sums,omitempty"`
	Recommended string   `json:"recommended"`
	Cheapest    string   `json:"cheapest"`
	Reason      string   `json:"reason"`
	Warnings    []string `json:"warnings"`
	Ledgers     *Ledgers `json:"ledgers,omitempty"` // if the file has them

	// Shapes are those of profile local, named as in 10+2. Among the profiles it has two parities.
	Shapes           []Profile `json:"shapes"`
	RecommendedShape string    `json:"recommended_shape,omitempty"`
	ShapeReason      string    `json:"shape_reason,omitempty"`
	// Words are local 10+2 with each fragments_per_word. Shorter ones trade tolerance for reads with a site out, so none is recommended.
	Words []Words `json:"words,omitempty"`

	// Placements are those of the file's code, if there is a choice.
	Placements []Placement `json:"placements,omitempty"`

	// Risk and Needs are those of the file's code too.
	Risk  *Risk  `json:"chance_of_loss,omitempty"`
	Needs *Needs `json:"heal_needs,omitempty"`

	Peak disktime.Load `json:"-"` // under which the heals are timed

	model *model
}

// Profile is one code on the cluster.
type Profile struct {
	Name              string   `json:"name"`
	StorageOverhead   float64  `json:"storage_overhead"`
	ToleratedFailures int      `json:"tolerated_failures"`
	Regenerates       bool     `json:"regenerates"`
	UsableBytes       float64  `json:"usable_bytes"`
	YearlyCost        float64  `json:"yearly_cost"` // dollars
	Bill              Bill     `json:"bill"`
	Repair            []Loss   `json:"repair"` // for 1 lost in a site, 2, and so on up to all of it
	Node              Scenario `json:"node"`
	Rack              Scenario `json:"rack"`
	TwoRacks          Scenario `json:"two_racks"` // half of each
	Random            Scenario `json:"random"`    // as many nodes as a rack's, anywhere in one site
	// Cross-site bytes for each byte written, and for each byte read with no cache.
	WriteCrossSite float64 `json:"cross_site_per_written"`
	ReadCrossSite  float64 `json:"cross_site_per_read"`

	// ClientShare is how much of the disks' time the peak load takes while nothing is lost.
	ClientShare float64 `json:"client_disk_share"`

	SmallBytes float64    `json:"small_object_bytes"` // on the disks, with all their copies
	Small      Small      `json:"small_objects"`
	NodeMemory NodeMemory `json:"node_memory"`
	Room       Room       `json:"room"`
	SiteOut    SiteOut    `json:"site_out"`
	Cache      Cache      `json:"cache"`

	code *code.Code
}

// Room is what clients may still write, whether or not a site loses a rack, and how long that lasts.
type Room struct {
	Bytes       float64 `json:"bytes"`
	Seconds     float64 `json:"seconds"` // at a year's mean rate
	PeakSeconds float64 `json:"seconds_at_peak"`
}

// SiteOut is how reads fare while a whole site is away.
type SiteOut struct {
	Helpers   int     `json:"disks_per_range"`         // that lies in that site
	PeakShare float64 `json:"share_of_peak_that_fits"` // the other sites' disks
}

// Cache is what the gateways' caches would take off the bill if some objects are far more popular than others, as
// Zipf's law with an exponent of 1.1 has it. The bill counts on none of it.
type Cache struct {
	SiteBytes float64 `json:"bytes_per_site"`
	Saves     float64 `json:"saves_a_year"`
}

// Loss is the traffic, in fragments, that repairs one stripe.
type Loss struct {
	LostInSite       int     `json:"lost_in_site"`
	CrossSite        float64 `json:"cross_site"`
	SameSite         float64 `json:"same_site"`
	OptimumCrossSite float64 `json:"optimum_cross_site"`
}

// Scenario is the repair of some dead nodes, for each byte rebuilt, averaged over the sites.
type Scenario struct {
	CrossSite        float64 `json:"cross_site_per_rebuilt"`
	SameSite         float64 `json:"same_site_per_rebuilt"`
	OptimumCrossSite float64 `json:"optimum_per_rebuilt"`
	DollarsPerTB     float64 `json:"dollars_per_tb_rebuilt"`
	OptimumPerTB     float64 `json:"optimum_dollars_per_tb_rebuilt"`
	HealSeconds      float64 `json:"heal_seconds"` // in the site where it takes longest
	LimitedBy        string  `json:"limited_by"`   // links or disks
	IdleHealSeconds  float64 `json:"heal_seconds_without_clients"`
	// ClientShare is how much of the survivors' time clients ask for at the start, degraded reads included.
	ClientShare float64 `json:"client_disk_share"`
}

// Bill is a year's dollars.
type Bill struct {
	Storage float64 `json:"storage"`
	Repair  float64 `json:"repair"`
	Writes  float64 `json:"writes"`
	Reads   float64 `json:"reads"`
	// SmallObjects is the traffic of their writes, their packing and their deletes.
	SmallObjects float64 `json:"small_objects"`
}

// Total adds the bill up.
func (b Bill) Total() float64 { return b.Storage + b.Repair + b.Writes + b.Reads + b.SmallObjects }

// Rival is the cross-site traffic of a code that has no plans here, and its bill.
type Rival struct {
	Repair     []float64 `json:"cross_site"` // in fragments, for 1 lost in a site, 2, and so on
	Node       float64   `json:"node_per_rebuilt"`
	Rack       float64   `json:"rack_per_rebuilt"`
	Random     float64   `json:"random_per_rebuilt"`
	Bill       Bill      `json:"bill"`
	YearlyCost float64   `json:"yearly_cost"`
}

// maxOverhead is the most storage that a recommended profile may take: what comparable systems pay.
const maxOverhead = 1.6

// yardstick is the profile that the rival is a variant of.
const yardstick = "rs"

// Make forecasts every profile that fits the cluster, and warns of those that do not.
func Make(c *topology.Cluster) (*Forecast, error) {
	m := newModel(c)
	f := &Forecast{
		Cluster: m.describe(), RackNodes: m.rackNodes, StoredBytes: float64(m.load.StoredBytes),
		Assumptions: m.assumptions, Shapes: m.shapes(), Words: m.words(), Peak: m.peak(), model: m,
		Ledgers:    sizeLedgers(c, m.load),
		Placements: m.placements(c.Shape(c.Width())),
	}
	f.Risk, f.Needs = m.chosen(c)
	var unfit []string
	for _, name := range code.Profiles() {
		p, err := m.profile(code.Shape{Profile: name, Sites: m.width, PerSite: m.perSite})
		if err != nil {
			unfit = append(unfit, fmt.Sprintf("Profile %s does not fit this cluster: %v.", name, err))
			continue
		}
		f.Profiles = append(f.Profiles, p)
	}
	if len(f.Profiles) == 0 {
		return nil, errors.New(strings.Join(unfit, "\n"))
	}
	if p := f.Profile(yardstick); p != nil {
		f.Rival = m.rival(p)
	}
	f.recommend()
	f.recommendShape()
	f.Warnings = slices.Concat(m.warnings(f.Profile(f.Recommended), f.Ledgers), placement.Warnings(c), unfit)
	if f.Warnings == nil {
		f.Warnings = []string{}
	}
	return f, nil
}

// Profile finds a profile by name, or returns nil.
func (f *Forecast) Profile(name string) *Profile {
	for i := range f.Profiles {
		if f.Profiles[i].Name == name {
			return &f.Profiles[i]
		}
	}
	return nil
}

// crossSite is the figure that profiles are ranked by: the mean of the three scenarios.
func (p Profile) crossSite() float64 {
	return (p.Node.CrossSite + p.Rack.CrossSite + p.Random.CrossSite) / 3
}

func (p Profile) healSeconds() float64 {
	return p.Node.HealSeconds + p.Rack.HealSeconds + p.Random.HealSeconds
}

// round hides the last bits of a float, so that they decide no tie and show in no table.
func round(v float64) float64 { return math.Round(v*1e9) / 1e9 }

func (f *Forecast) recommend() {
	least := slices.MinFunc(f.Profiles, func(a, b Profile) int { return cmp.Compare(a.StorageOverhead, b.StorageOverhead) })
	limit := max(maxOverhead, least.StorageOverhead)
	allowed := slices.DeleteFunc(slices.Clone(f.Profiles), func(p Profile) bool {
		return round(p.StorageOverhead) > round(limit)
	})
	best := slices.MinFunc(allowed, func(a, b Profile) int {
		return cmp.Or(cmp.Compare(round(a.crossSite()), round(b.crossSite())), cmp.Compare(a.healSeconds(), b.healSeconds()))
	})
	cheapest := best
	for _, p := range f.Profiles {
		if round(p.YearlyCost/cheapest.YearlyCost) < 1 {
			cheapest = p
		}
	}
	f.Recommended, f.Cheapest = best.Name, cheapest.Name

	among := fmt.Sprintf("Of the profiles that take at most %v× storage", maxOverhead)
	if limit > maxOverhead {
		among = fmt.Sprintf("No profile stays within %v× storage on these sites. Of those that take the least, %.3f×",
			maxOverhead, limit)
	}
	f.Reason = fmt.Sprintf("%s, %s sends the fewest bytes between sites for each byte rebuilt: "+
		"%s for one node, %s for a rack, and %s for %d nodes at random. ", among, best.Name,
		units.Figure(best.Node.CrossSite), units.Figure(best.Rack.CrossSite), units.Figure(best.Random.CrossSite), f.RackNodes)
	if cheapest.Name == best.Name {
		f.Reason += "It also has the lowest bill."
		return
	}
	saved := best.YearlyCost - cheapest.YearlyCost
	f.Reason += fmt.Sprintf("It does not have the lowest bill: %s costs %s a year less (%.1f%%).",
		cheapest.Name, units.Dollars(saved), 100*saved/best.YearlyCost)
}

// YearlyCost is the bill, in dollars, of the profile and shape that the cluster file names.
func YearlyCost(c *topology.Cluster) (float64, error) {
	p, err := newModel(c).profile(c.Shape(c.Width()))
	return p.YearlyCost, err
}
