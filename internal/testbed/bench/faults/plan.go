package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

// The tolerances, as the documents state them for every profile.
const (
	anyNodes        = 10
	nodesBesideSite = 2
	anyMembers      = 2
	// nodesPerSite leaves a site of 16 the 12 that the widest profile needs, so that writes must go on.
	nodesPerSite = 4

	roundLength = 9 * time.Second
)

// harm is a kind of fault.
type harm string

const (
	kill     harm = "kill"
	pause    harm = "pause"
	slow     harm = "slow"
	erase    harm = "erase"
	rollBack harm = "roll back" // to a copy of the folder from the start of the round
	rot      harm = "flip bits"
	fill     harm = "fill"     // the disk has no room, and says so beforehand
	jam      harm = "jam"      // every write to the disk fails
	cutSite  harm = "cut site" // the target is a site
	cutLink  harm = "cut link" // the targets are two sites
	cutOne   harm = "cut one way"
)

// fault is one harm to some processes or sites. It ends after Lasts, or if that is zero with its round.
type fault struct {
	Harm      harm
	Targets   []string
	Leader    bool // the target is an etcd group, and stands for whichever member leads it at the time
	At, Lasts time.Duration
	Seed      uint64 // for the details: which bits, how slow
}

func (f fault) String() string {
	if len(f.Targets) > 12 {
		return fmt.Sprintf("%s %s and %d more", f.Harm, f.Targets[0], len(f.Targets)-1)
	}
	return fmt.Sprintf("%s %s", f.Harm, strings.Join(f.Targets, " "))
}

// round is a set of faults that may all be in force at once. The next begins when the cluster has healed.
type round struct {
	Faults  []fault
	Out     []string // the sites whose clients may be refused throughout
	Partial bool     // some processes fail only in part
	Full    bool     // a whole site has no room until the round ends
}

// planner draws rounds. Whatever a round touches counts as lost for all of it, however short the fault.
type planner struct {
	rand      *rand.Rand
	processes []lab.Process
	sites     []string

	round
	lost   []lab.Process
	rotten []lab.Process // rot outside the fragments may stay unnoticed, so these count in the next round too
}

// plan is the whole schedule. It depends on nothing but the seed and the lab's layout.
func plan(seed uint64, processes []lab.Process, rounds int, beyond bool) []round {
	p := &planner{rand: rand.New(rand.NewPCG(seed, 1)), processes: processes, sites: sitesOf(processes)}
	var all []round
	for i := range rounds {
		p.round, p.lost, p.rotten = round{}, p.rotten, nil
		switch {
		case beyond && i >= rounds/2:
			p.disaster(i == rounds-1)
		case (seed+uint64(i))%2 == 0:
			p.siteOut()
		default:
			p.scatter()
		}
		all = append(all, p.round)
	}
	return all
}

func sitesOf(processes []lab.Process) (sites []string) {
	for _, p := range processes {
		if p.Site != "" && !slices.Contains(sites, p.Site) {
			sites = append(sites, p.Site)
		}
	}
	return sites
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func shuffled[T any](r *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	r.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func matching(processes []lab.Process, match func(lab.Process) bool) []lab.Process {
	return slices.DeleteFunc(slices.Clone(processes), func(p lab.Process) bool { return !match(p) })
}

// in selects by role and site. An empty one stands for all.
func in(processes []lab.Process, role topology.Role, site string) []lab.Process {
	return matching(processes, func(p lab.Process) bool {
		return (role == "" || p.Role == role) && (site == "" || p.Site == site)
	})
}

func named(processes []lab.Process, names []string) []lab.Process {
	return matching(processes, func(p lab.Process) bool { return slices.Contains(names, p.Name) })
}

func names(processes []lab.Process) (all []string) {
	for _, p := range processes {
		all = append(all, p.Name)
	}
	return all
}

// groupOf names the etcd group of a member such as catalog1-3.
func groupOf(member lab.Process) string {
	group, _, _ := strings.Cut(member.Name, "-")
	return group
}

func (p *planner) add(h harm, targets ...string) {
	f := fault{Harm: h, Targets: targets, Seed: p.rand.Uint64()}
	f.At = time.Duration(p.rand.IntN(4000)) * time.Millisecond
	if h == rollBack {
		f.At += time.Second // so that there is something to forget
	}
	if p.rand.IntN(2) == 0 {
		f.Lasts = time.Duration(1+p.rand.IntN(4000)) * time.Millisecond
	}
	p.Faults = append(p.Faults, f)
}

// hit harms processes of one role, in a way that suits it.
func (p *planner) hit(victims ...lab.Process) {
	harms := []harm{kill, pause, slow, erase, rollBack}
	switch victims[0].Role {
	case topology.Node:
		harms = append(harms, erase, rollBack, jam, fill)
		if len(p.rotten)+len(victims) <= nodesBesideSite {
			harms = append(harms, rot, rot)
		}
	case topology.Meta:
		harms = append(harms, rollBack, rot, jam)
	}
	h := oneOf(p.rand, harms...)
	if h == rot && victims[0].Role == topology.Node {
		p.rotten = append(p.rotten, victims...)
	}
	p.lost = append(p.lost, victims...)
	p.add(h, names(victims)...)
}

// hitSome harms up to n processes of a role, each in its own way, among those that the tolerances still allow.
func (p *planner) hitSome(n int, role topology.Role, allowed func(lab.Process) bool) {
	for _, q := range shuffled(p.rand, in(p.processes, role, "")) {
		if n > 0 && !slices.Contains(p.lost, q) && allowed(q) {
			p.hit(q)
			n--
		}
	}
}

// hitStateless leaves each site a gateway and a healer.
func (p *planner) hitStateless() {
	for _, role := range []topology.Role{topology.Gateway, topology.Healer} {
		p.hitSome(1+p.rand.IntN(2), role, func(q lab.Process) bool { return len(in(p.lost, role, q.Site)) == 0 })
	}
}

// siteOut loses one site, in one of many ways, and two more nodes.
func (p *planner) siteOut() {
	sites := shuffled(p.rand, p.sites)
	site := in(p.processes, "", sites[0])
	p.Out = sites[:1]
	switch h := oneOf(p.rand, cutSite, cutSite, cutLink, cutOne, cutOne, kill, pause, slow, erase, rollBack, fill); h {
	case cutSite:
		p.add(h, sites[0])
	case cutLink, cutOne:
		p.Out = sites[:2]
		p.add(h, shuffled(p.rand, p.Out)...)
	case fill:
		p.add(h, names(in(site, topology.Node, ""))...)
	case kill, pause:
		role := oneOf(p.rand, "", "", topology.Node, topology.Gateway, topology.Healer)
		p.add(h, names(in(site, role, ""))...)
	default:
		p.add(h, names(site)...)
	}
	if p.rand.IntN(2) == 0 {
		p.Faults[0].Lasts = 0
	}
	p.Full = p.Faults[0].Harm == fill && p.Faults[0].Lasts == 0
	p.lost = append(matching(p.lost, func(q lab.Process) bool { return q.Site != sites[0] }), site...)
	beside := len(in(p.lost, topology.Node, "")) - len(in(site, topology.Node, ""))
	p.hitSome(nodesBesideSite-beside, topology.Node, func(lab.Process) bool { return true })
	p.hitStateless()
}

// scatter loses a rack, more nodes anywhere, two members of each etcd group and two ledgers. Sometimes everything then stops.
func (p *planner) scatter() {
	first := oneOf(p.rand, in(p.processes, topology.Node, "")...)
	rack := matching(p.processes, func(q lab.Process) bool { return q.Rack == first.Rack && !slices.Contains(p.lost, q) })
	if len(rack) > 0 {
		p.hit(rack...)
	}
	p.hitSome(anyNodes-len(p.lost)-p.rand.IntN(4), topology.Node, func(q lab.Process) bool {
		return len(in(p.lost, topology.Node, q.Site)) < nodesPerSite
	})
	p.hitSome(2+p.rand.IntN(3), topology.Meta, func(q lab.Process) bool {
		peers := matching(p.lost, func(m lab.Process) bool { return m.Role == q.Role && groupOf(m) == groupOf(q) })
		return len(peers) < anyMembers
	})
	p.hitSome(anyMembers, topology.Ledger, func(lab.Process) bool { return true })
	p.hitStateless()
	if targets := oneOf(p.rand, nil, nil, []string{lab.Link}, names(p.processes)); targets != nil {
		p.Faults = append(p.Faults, fault{Harm: kill, Targets: targets, At: 6 * time.Second, Lasts: time.Second / 2})
	}
}

// disaster goes past the tolerances. It rolls no etcd member back: a majority of old copies needs a restore,
// which run.rollBackGroups makes.
func (p *planner) disaster(last bool) {
	nodes := shuffled(p.rand, in(p.processes, topology.Node, ""))
	for batch := range slices.Chunk(nodes[:len(nodes)*3/4], 8) {
		p.add(oneOf(p.rand, kill, pause, erase, erase, rollBack, rollBack, rot, jam), names(batch)...)
	}
	sites := shuffled(p.rand, p.sites)
	p.add(cutSite, sites[0])
	p.add(oneOf(p.rand, cutLink, cutOne), sites[1], sites[2])
	members := shuffled(p.rand, in(p.processes, topology.Meta, ""))
	h := oneOf(p.rand, kill, pause)
	if last {
		h = oneOf(p.rand, kill, erase)
	}
	p.add(h, names(members[:len(members)/2+1])...)
	p.hitStateless()
}
