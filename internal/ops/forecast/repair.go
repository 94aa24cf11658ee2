package forecast

import (
	"fmt"
	"math"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// odds holds, for each count from zero, the share of a site's stripes that lost that many fragments.
type odds []float64

// evenOdds is the loss of one power domain, when placement spreads every stripe evenly over the domains.
// One node is the smallest such domain.
func evenOdds(width, dead, nodes int) odds {
	o := make(odds, width+1)
	least, rest := width*dead/nodes, float64(width*dead%nodes)/float64(nodes)
	o[least] = 1 - rest
	if rest > 0 {
		o[least+1] = rest
	}
	return o
}

// pairOdds is the loss of a rack that has two fragments of a stripe or none, unless it is so large that it must have more.
func pairOdds(width, dead, nodes int) odds {
	mean := float64(width*dead) / float64(nodes)
	if mean >= 2 {
		return evenOdds(width, dead, nodes)
	}
	o := make(odds, width+1)
	o[0], o[2] = 1-mean/2, mean/2
	return o
}

// randomOdds is the loss of nodes at random: the hypergeometric distribution.
func randomOdds(width, dead, nodes int) odds {
	logChoose := func(n, k int) float64 {
		a, _ := math.Lgamma(float64(n + 1))
		b, _ := math.Lgamma(float64(k + 1))
		c, _ := math.Lgamma(float64(n - k + 1))
		return a - b - c
	}
	o := make(odds, width+1)
	for t := max(0, width+dead-nodes); t <= min(width, dead); t++ {
		o[t] = math.Exp(logChoose(dead, t) + logChoose(nodes-dead, width-t) - logChoose(nodes, width))
	}
	return o
}

// twoRackOdds is the loss of half of each of two racks, which have as many nodes as die in all. It takes the
// racks' shares of a stripe for independent.
func twoRackOdds(rack odds, dead int) odds {
	width := len(rack) - 1
	one, both := make(odds, width+1), make(odds, width+1)
	for held, share := range rack[:min(width, dead)+1] {
		for lost, chance := range randomOdds(held, (dead+1)/2, dead) {
			one[lost] += share * chance
		}
	}
	for a := range one {
		for b := range one {
			both[min(a+b, width)] += one[a] * one[b]
		}
	}
	return both
}

// perRebuilt turns a cost for each count of losses into the cost of one fragment rebuilt.
func (o odds) perRebuilt(cost func(lost int) float64) float64 {
	var sum, rebuilt float64
	for t := 1; t < len(o); t++ {
		sum += o[t] * cost(t)
		rebuilt += o[t] * float64(t)
	}
	return sum / rebuilt
}

// traffic is what the repair of one stripe moves, in fragments.
type traffic struct {
	code.Cost
	optimum          code.Cost
	sent             []float64 // to the wanting site, by each other site
	helpers, inBurst []float64 // the disks that are read, in each site
}

// patterns lists a few ways to lose some of a site's fragments. Plans take equally cheap links in turn, as the
// lost positions change, so there is one way for each link. Large losses are rare, and slow to plan: they get one.
func patterns(site code.Set, lost, links int) (all []code.Set) {
	const large = 5
	positions := slices.Collect(site.All())
	if lost >= large {
		links = 1
	}
	for _, last := range positions[lost-1 : min(lost-1+links, len(positions))] {
		all = append(all, code.SetOf(positions[:lost-1]...).With(last))
	}
	return all
}

// planRepair averages the plans for a count of losses in one site.
func (m *model) planRepair(c *code.Code, to, lost int) (traffic, error) {
	sets := patterns(c.SiteSet(to), lost, m.width-1)
	t := traffic{optimum: c.Optimum(sets[0], m.prices), sent: make([]float64, m.width)}
	t.helpers, t.inBurst = slices.Clone(t.sent), slices.Clone(t.sent)
	share := 1 / float64(len(sets))
	part := share / float64(c.Parts())
	for _, set := range sets {
		plan, err := c.PlanRepair(set, code.Situation{Site: to, Unusable: set, Prices: m.prices})
		if err != nil {
			return t, fmt.Errorf("no plan for %d lost in site %s: %w", lost, m.sites[to].name, err)
		}
		t.CrossSite += share * plan.Cost.CrossSite
		t.SameSite += share * plan.Cost.SameSite
		t.Weighted += share * plan.Cost.Weighted
		for _, s := range plan.Sources {
			if s.Site != to {
				t.sent[s.Site] += part * float64(s.Rows())
			}
		}
		helpers, inBurst := m.helpers(c, plan, set, to)
		for site := range m.width {
			t.helpers[site] += share * helpers[site]
			t.inBurst[site] += share * inBurst[site]
		}
	}
	return t, nil
}

// repairs holds the traffic of a repair by site, and then by the count of losses there.
type repairs [][]traffic

func (m *model) planRepairs(c *code.Code) (_ repairs, err error) {
	all := make(repairs, m.width)
	for s := range all {
		all[s] = make([]traffic, c.Width()+1)
		for lost := 1; lost <= c.Width(); lost++ {
			if all[s][lost], err = m.planRepair(c, s, lost); err != nil {
				return nil, err
			}
		}
	}
	return all, nil
}

// losses averages the repairs over the sites, which differ only where prices do.
func (r repairs) losses() []Loss {
	rows := make([]Loss, len(r[0])-1)
	for i := range rows {
		mean := func(of func(traffic) float64) float64 {
			return meanOver(len(r), func(s int) float64 { return of(r[s][i+1]) })
		}
		rows[i] = Loss{
			LostInSite:       i + 1,
			CrossSite:        mean(func(t traffic) float64 { return t.CrossSite }),
			SameSite:         mean(func(t traffic) float64 { return t.SameSite }),
			OptimumCrossSite: mean(func(t traffic) float64 { return t.optimum.CrossSite }),
		}
	}
	return rows
}

func meanOver(n int, value func(int) float64) float64 {
	sum := 0.0
	for i := range n {
		sum += value(i)
	}
	return round(sum / float64(n))
}

// failure is some nodes of one site dying together.
type failure struct {
	dead int
	odds func(width, dead, nodes int) odds
}

// scatteredFailures are those to which placement does not matter.
func (m *model) scatteredFailures() (node, random failure) {
	return failure{1, evenOdds}, failure{m.rackNodes, randomOdds}
}

func (m *model) rackFailures(shape code.Shape, placed topology.Placement) (rack, twoRacks failure) {
	rack = failure{m.rackNodes, evenOdds}
	if placed == topology.Pairs && m.canPair(shape) {
		rack.odds = pairOdds
	}
	halves := func(width, dead, nodes int) odds { return twoRackOdds(rack.odds(width, dead, nodes), dead) }
	return rack, failure{m.rackNodes, halves}
}

func (f failure) in(s site, width int) odds { return f.odds(width, min(f.dead, s.nodes), s.nodes) }

// perRebuilt is the cost of one fragment rebuilt after f, averaged over the sites that it may strike.
func (m *model) perRebuilt(f failure, width int, cost func(site, lost int) float64) float64 {
	return meanOver(m.width, func(s int) float64 {
		return f.in(m.sites[s], width).perRebuilt(func(lost int) float64 { return cost(s, lost) })
	})
}

// scenario works out the repair of f.
func (m *model) scenario(c *code.Code, r repairs, f failure) Scenario {
	width := c.Width()
	per := func(of func(traffic) float64) float64 {
		return m.perRebuilt(f, width, func(s, lost int) float64 { return of(r[s][lost]) })
	}
	sc := Scenario{
		CrossSite:        per(func(t traffic) float64 { return t.CrossSite }),
		SameSite:         per(func(t traffic) float64 { return t.SameSite }),
		OptimumCrossSite: per(func(t traffic) float64 { return t.optimum.CrossSite }),
		DollarsPerTB:     per(func(t traffic) float64 { return t.Weighted * terabyte / gigabyte }),
		OptimumPerTB:     per(func(t traffic) float64 { return t.optimum.Weighted * terabyte / gigabyte }),
	}
	sc.HealSeconds, sc.LimitedBy, sc.ClientShare = m.heal(c, r, f, m.peak())
	sc.IdleHealSeconds, _, _ = m.heal(c, r, f, disktime.Load{})
	return sc
}

// heal gives the time that f takes in the site where that is longest, while clients keep up a load.
func (m *model) heal(c *code.Code, r repairs, f failure, load disktime.Load) (seconds float64, limitedBy string, clientShare float64) {
	limit := func(by string, takes float64) {
		if takes > seconds {
			seconds, limitedBy = takes, by
		}
	}
	for to, struck := range m.sites[:m.width] {
		o, deadShare := f.in(struck, c.Width()), min(1, float64(f.dead)/float64(struck.nodes))
		rebuilt := m.rawBytes(c) * m.shareOf(struck) * deadShare
		for from, helper := range m.sites[:m.width] {
			slowdown, read := rackSlowdown, o.perRebuilt(func(lost int) float64 { return r[to][lost].inBurst[from] })
			if f.dead == 1 {
				slowdown, read = nodeSlowdown, r[to][1].helpers[from]
			}
			// Each read of a lost fragment goes to the helpers of that one fragment.
			degraded, left, written := deadShare*r[to][1].inBurst[from], 1.0, 0.0
			if from != to {
				if budget := float64(m.links[from][to].Rate) * m.repairShare; budget > 0 {
					limit("links", linkSlowdown*rebuilt*o.perRebuilt(func(lost int) float64 { return r[to][lost].sent[from] })/budget)
				}
			} else if deadShare < 1 { // the survivors both help and take the rebuilt fragments
				degraded, left, written = degraded-deadShare, 1-deadShare, 1
			} else { // blank nodes take the place of the whole site
				degraded, written = 0, 1
			}
			var none disktime.Work
			each, reading := m.perDisk(helper)/left, load.Reading(c)
			steady, dwindling := none.Plus(each, load.Steady(c).Plus(1, reading)), none.Plus(each*degraded, reading)
			if from == to {
				clientShare = max(clientShare, m.disk(helper).Busy(steady.Plus(1, dwindling)))
			}
			perDisk := rebuilt / (float64(helper.nodes) * left)
			limit("disks", slowdown*sweepSeconds(m.disk(helper), perDisk*read, perDisk*written, steady, dwindling))
		}
	}
	return seconds, limitedBy, clientShare
}
