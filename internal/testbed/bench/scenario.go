package bench

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Scenario says which nodes of one site are lost.
type Scenario string

// The scenarios.
const (
	Node     Scenario = "node"
	Rack     Scenario = "rack"      // one power domain
	TwoRacks Scenario = "two-racks" // half of each
	Random   Scenario = "random"    // 40 in 300, and at least two
	Site     Scenario = "site"      // all of them, which are back at once with empty disks
)

// pick draws the victims. It spares the slow nodes unless their rack goes, so that they stay slow throughout.
func (s Scenario) pick(site *topology.Site, slow []string, seed uint64) []string {
	nodes := slices.Clone(site.Nodes)
	rand.New(rand.NewPCG(seed, 1)).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	fast := slices.DeleteFunc(slices.Clone(nodes), func(n *topology.Process) bool { return slices.Contains(slow, n.Name) })
	switch s {
	case Node:
		nodes = fast[:1]
	case Rack:
		nodes = slices.DeleteFunc(nodes, func(n *topology.Process) bool { return n.Rack != fast[0].Rack })
	case TwoRacks:
		second := fast[max(0, slices.IndexFunc(fast, func(n *topology.Process) bool { return n.Rack != fast[0].Rack }))]
		half := func(rack string) []*topology.Process {
			in := slices.DeleteFunc(slices.Clone(fast), func(n *topology.Process) bool { return n.Rack != rack })
			return in[:(len(in)+1)/2]
		}
		nodes = append(half(fast[0].Rack), half(second.Rack)...)
	case Random:
		nodes = fast[:max(2, int(math.Round(float64(len(nodes))*40/300)))]
	}
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// pickSlow draws a share of all nodes, rounded up. It takes the sites in turn, so the first site always has one.
func pickSlow(c *topology.Cluster, share float64, seed uint64) []string {
	r := rand.New(rand.NewPCG(seed, 2))
	var total int
	for _, site := range c.Sites {
		total += len(site.Nodes)
	}
	count := int(math.Ceil(share*float64(total) - 1e-9))
	var names []string
	for i, site := range c.Sites {
		here := min((count+len(c.Sites)-1-i)/len(c.Sites), len(site.Nodes))
		for _, n := range r.Perm(len(site.Nodes))[:here] {
			names = append(names, site.Nodes[n].Name)
		}
	}
	return names
}

// leastSeconds is the time that a site's repair would take if it kept every capped link and disk busy: the planned bytes
// over the budgets of the links into the site, and between the others if it used those; or any site's repair I/O over its live
// disks' rates. It is nil without caps. The statuses need their detail.
func leastSeconds(c *topology.Cluster, site int, before, after *report.Status) *float64 {
	var limits []float64
	var budget int64
	capped, planned := true, after.Repair.PlannedCrossSiteBytes-before.Repair.PlannedCrossSiteBytes
	for _, l := range after.Links {
		relays := planned > 0 && l.From != c.Sites[site].Name && slices.ContainsFunc(before.Links, func(was report.Link) bool {
			return was.From == l.From && was.To == l.To && l.RepairBytes-was.RepairBytes > planned/100
		})
		if l.To == c.Sites[site].Name || relays {
			budget += l.RepairBudget
			capped = capped && l.RepairBudget > 0
		}
	}
	if capped && budget > 0 {
		limits = append(limits, ratio(planned, budget))
	}

	earlier := map[string]int64{}
	for _, s := range before.Sites {
		for _, n := range s.Nodes {
			earlier[n.Name] = n.DiskBytes
		}
	}
	for _, s := range after.Sites {
		var bytes, rate int64
		for _, n := range s.Nodes {
			if n.State != "dead" {
				bytes += n.DiskBytes - earlier[n.Name]
				rate += c.Node(topology.NodeIDOf(n.Name)).DiskRate
			}
		}
		if rate > 0 {
			limits = append(limits, ratio(bytes, rate))
		}
	}
	if len(limits) == 0 {
		return nil
	}
	return new(slices.Max(limits))
}
