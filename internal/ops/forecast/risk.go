package forecast

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const (
	assumedSiteLife    = 100 // years
	assumedSiteAbsence = 30 * 24 * time.Hour

	beyondASite = 2    // nodes, that every profile survives
	slotRate    = 50e6 // bytes a second at which one slot is rebuilt, however few others wait
)

// Risk is the chance that the cluster file's code loses any object. See journal/chance-of-loss.md.
type Risk struct {
	Chances
	WithoutSpares Chances  `json:"without_spares"`
	Spares        float64  `json:"spares"`          // that the mean volume has room for
	HeldPerStored float64  `json:"held_per_stored"` // with those
	Assumptions   []string `json:"assumptions"`
}

// Chances are from 0 to 1.
type Chances struct {
	Yearly float64 `json:"yearly"`
	// RackBesideSite is that of a rack's loss while another site is gone.
	RackBesideSite float64 `json:"rack_beside_a_lost_site"`
}

// exposure is some nodes in which a volume can lose only so many fragments while a site is gone.
type exposure struct {
	nodes, width int     // that of a volume there, without spares
	tolerated    int     // likewise
	volumes      float64 // with a part there
	deaths       float64 // of its nodes, a second
	deadAfter    float64 // seconds, as are the next
	perVolume    float64 // of a repair that keeps all disks busy
	leastRepair  float64
}

// cohort is some damaged volumes, which can each lose so many more fragments. If that is negative, they are lost.
type cohort struct {
	volumes     float64
	live, slack int
}

// risk counts the losses that meet a lost site, in the smallest of the others. Without a lost site, it takes bursts in two sites
// that have more of one stripe than the code's whole tolerance.
func (m *model) risk(cluster *topology.Cluster, c *code.Code, r repairs) *Risk {
	s, slot := m.smallest(), float64(placement.SlotBytes(cluster))
	held := min(m.rawBytes(c)*m.shareOf(s), s.limit)
	e := exposure{
		nodes: s.nodes, width: c.Width(), tolerated: c.Width() - c.Share(), volumes: max(1, held/slot/float64(c.Width())),
		deadAfter: cluster.Timing.DeadAfter.Seconds(), leastRepair: slot / slotRate,
	}
	node, random := m.scatteredFailures()
	rack, twoRacks := m.rackFailures(c.Shape(), m.placement)
	heal, _, _ := m.heal(c, r, rack, m.peak())
	e.perVolume = heal / (e.volumes * (1 - rack.in(s, c.Width())[0]))
	if e.tolerated < beyondASite { // sites do not repair that much by themselves, so the losses of all count together
		e.nodes, e.width, e.tolerated = e.nodes*(m.width-1), e.width*(m.width-1), beyondASite
	}
	e.deaths = m.load.NodeLossesPerDay * 365 / yearSeconds * float64(e.nodes) / float64(m.nodes())

	room := float64(c.Width()) * (s.capacity*placement.SparePercent/100/held - 1)
	risk := &Risk{Spares: min(max(room, 0), float64(min(cluster.Spares, c.Spares())))}
	risk.HeldPerStored = c.Overhead() * (1 + risk.Spares/float64(c.Width()))
	// The volumes that take writes have no spares for their newest stripes.
	growing := min(e.volumes, float64(placement.OpenVolumes(s.nodes, c.Width())))
	chances := func(spares float64) Chances {
		more := spares - math.Floor(spares)
		bySpares := make([]float64, topology.MostSpares+2)
		bySpares[0] = growing
		bySpares[int(spares)] += (1 - more) * (e.volumes - growing)
		bySpares[int(spares)+1] += more * (e.volumes - growing)
		expected := 0.0 // in one absence of a site
		for _, burst := range []struct {
			failure
			yearly float64
		}{
			{node, 365 * m.load.NodeLossesPerDay}, {rack, m.load.RackLossesPerYear},
			{twoRacks, m.load.TwoRackLossesPerYear}, {random, m.load.RandomLossesPerYear},
		} {
			elsewhere := burst.yearly / yearSeconds * assumedSiteAbsence.Seconds() * float64(len(m.sites)-1) / float64(len(m.sites))
			expected += elsewhere * e.chance(burst.failure, s, bySpares)
		}
		return Chances{atLeastOne(float64(len(m.sites)) / assumedSiteLife * atLeastOne(expected)), e.chance(rack, s, bySpares)}
	}
	risk.Chances, risk.WithoutSpares = chances(risk.Spares), chances(0)
	risk.Assumptions = []string{
		fmt.Sprintf("Each site is destroyed once in %d years, and is missing for %s. The yearly chance is about in proportion to both.",
			assumedSiteLife, units.Seconds(assumedSiteAbsence.Seconds())),
		fmt.Sprintf("Independently of that and of each other, nodes die at a rate of %s a day, and racks at %s a year.",
			units.Figure(m.load.NodeLossesPerDay), units.Figure(m.load.RackLossesPerYear)),
		"Repair is as fast as stated here. Rot, two sites destroyed at once, bugs and mistakes are left out.",
	}
	return risk
}

func atLeastOne(expected float64) float64 { return -math.Expm1(-expected) }

// chance is that of losing any volume by a failure in a site, or by deaths before it is mended. The most endangered are mended first.
func (e exposure) chance(f failure, s site, bySpares []float64) float64 {
	var cohorts []cohort
	for spares, volumes := range bySpares {
		inSite := e.width*s.nodes/e.nodes + spares
		for lost, share := range f.in(s, min(inSite, s.nodes)) {
			if lost > 0 && share*volumes > 0 {
				cohorts = append(cohorts, cohort{share * volumes, e.width + spares - lost, e.tolerated + spares - lost})
			}
		}
	}
	slices.SortStableFunc(cohorts, func(a, b cohort) int { return cmp.Compare(a.slack, b.slack) })
	expected, waited := 0.0, e.deadAfter
	for _, c := range cohorts {
		if c.slack < 0 {
			expected += c.volumes
			continue
		}
		expected += e.struck(c, waited)
		waited += c.volumes * e.perVolume
	}
	return atLeastOne(expected)
}

// struck is the expected number of deaths that lead to a loss, while a cohort waits for some seconds and is then mended at an even pace.
func (e exposure) struck(c cohort, waits float64) float64 {
	const steps = 8
	fatal := func(volumes float64) float64 {
		hit := volumes * float64(c.live) / float64(e.nodes)
		if c.slack == 0 {
			return atLeastOne(hit)
		}
		if hit < 1 { // most deaths then strike none
			return hit * atLeastOne(e.struck(cohort{1, c.live - 1, c.slack - 1}, e.deadAfter))
		}
		return atLeastOne(e.struck(cohort{hit, c.live - 1, c.slack - 1}, e.deadAfter))
	}
	seconds := waits * fatal(c.volumes)
	for i := range steps {
		seconds += max(c.volumes*e.perVolume, e.leastRepair) / steps * fatal(c.volumes*(float64(i)+0.5)/steps)
	}
	return e.deaths * seconds
}
