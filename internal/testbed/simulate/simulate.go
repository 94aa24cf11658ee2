// Package simulate heals a cluster of any size on paper, with the real placement, plans and schedule.
//
// Only the moving of bytes is modelled. Each running job uses disks and links in the proportions
// that its plan gives, and jobs that are equally urgent share fairly what the more urgent leave. A run depends on nothing but its Setup.
package simulate

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

const maxSteps = 100_000

// Setup is a cluster, what it holds, and what happens to it.
type Setup struct {
	Cluster  *topology.Cluster // its links, repair share and capacities count
	Seed     uint64
	Fill     float64       // of each node
	DiskRate float64       // bytes a second that each disk has for repair
	JobRate  float64       // the most fragment bytes a second that one job can work through
	Step     time.Duration // between decisions
	Events   []Event       // in order
}

// Event is nodes being declared dead, or coming back with their disks.
type Event struct {
	At     time.Duration
	Nodes  []topology.NodeID
	Return bool
}

// Start is a job being started, or started again.
type Start struct {
	At     time.Duration
	Volume volume.ID
	Margin int
}

// Result is how the heal went.
type Result struct {
	Healed       time.Duration
	NoneLacksTwo time.Duration // when the last volume stopped lacking two fragments or more
	Rebuilt      float64
	CrossSite    float64
	Disk         float64
	Starts       []Start
	Volumes      []*volume.Volume // at the end
}

// Uniform describes sites that are all alike. Each rack but the last has rackSize nodes.
func Uniform(profile string, sites, nodesPerSite, rackSize int, capacity, linkRate int64) *topology.Cluster {
	c := &topology.Cluster{Profile: profile, PerSite: 10, RepairShare: 0.5}
	c.Timing.DeadAfter = 15 * time.Minute
	for s := range topology.SiteID(sites) {
		site := &topology.Site{ID: s, Name: string(rune('a' + s))}
		for i := range nodesPerSite {
			name := fmt.Sprintf("%s-node%03d", site.Name, i+1)
			site.Nodes = append(site.Nodes, &topology.Process{
				Name: name, Role: topology.Node, Site: s, ID: topology.NodeIDOf(name),
				Rack: fmt.Sprintf("%s-rack%d", site.Name, i/rackSize+1), Capacity: capacity,
			})
		}
		links := slices.Repeat([]topology.Link{{Rate: linkRate, PricePerGB: 0.02}}, sites)
		links[s] = topology.Link{}
		c.Sites, c.Links = append(c.Sites, site), append(c.Links, links)
	}
	return c.Index()
}

type world struct {
	Setup
	Result
	plans     schedule.Plans
	now       time.Duration
	slotBytes int64
	dead      map[topology.NodeID]bool
	done      map[progress]float64
	jobs      map[jobKey]*job
	deferred  map[jobKey]time.Duration
}

type progress struct {
	node topology.NodeID
	slot volume.Slot
}

type jobKey struct {
	site   topology.SiteID
	volume volume.ID
}

type job struct {
	epoch volume.Epoch
	schedule.Job
}

// Run heals until nothing is left to do.
func Run(s Setup) (*Result, error) {
	w := &world{
		Setup: s, slotBytes: placement.SlotBytes(s.Cluster),
		dead: map[topology.NodeID]bool{}, done: map[progress]float64{},
		jobs: map[jobKey]*job{}, deferred: map[jobKey]time.Duration{},
	}
	if err := w.fill(); err != nil {
		return nil, err
	}
	for range maxSteps {
		for ; len(w.Events) > 0 && w.Events[0].At <= w.now; w.Events = w.Events[1:] {
			for _, n := range w.Events[0].Nodes {
				w.dead[n] = !w.Events[0].Return
			}
		}
		var waiting []schedule.Job
		for _, site := range w.Cluster.Sites {
			waiting = append(waiting, w.decide(site)...)
		}
		switch {
		case len(waiting) == 0 && len(w.Events) == 0:
			w.Healed = w.now
			return &w.Result, nil
		case len(w.jobs)+len(w.Events) == 0 && !slices.ContainsFunc(waiting, willGo):
			return &w.Result, fmt.Errorf("%d volumes cannot be repaired: %s", len(waiting), waiting[0].Waits)
		}
		w.now += w.Step
		if slices.ContainsFunc(waiting, func(j schedule.Job) bool { return j.Missing.Len() >= 2 }) {
			w.NoneLacksTwo = w.now
		}
		w.work()
	}
	return nil, errors.New("the heal did not end; use a longer step")
}

func willGo(j schedule.Job) bool { return j.Waits == schedule.ForCheaper }

func (w *world) fill() error {
	views := make(map[topology.SiteID]placement.View)
	var capacity int64
	for _, s := range w.Cluster.Sites {
		views[s.ID] = placement.View{}
		for _, n := range s.Nodes {
			capacity += n.Capacity
		}
	}
	health := placement.NewHealth(w.Cluster, views)
	c, err := code.New(code.Shape{Profile: w.Cluster.Profile, Sites: health.Sites(), PerSite: w.Cluster.PerSite})
	if err != nil {
		return err
	}
	n := int(w.Fill * float64(capacity) / float64(w.slotBytes) / float64(c.Fragments()))
	w.Volumes = health.Open(nil, 0, n, rand.New(rand.NewPCG(w.Seed, 0)))
	return health.Refusal()
}

// decide carries out a site's orders, and gives its queue. Seals take no time.
func (w *world) decide(site *topology.Site) []schedule.Job {
	if !slices.ContainsFunc(site.Nodes, func(n *topology.Process) bool { _, ever := w.dead[n.ID]; return ever }) {
		return nil
	}
	for {
		orders := schedule.Decide(w.situation(site))
		for _, s := range orders.Seals {
			w.Volumes[s.Volume] = w.Volumes[s.Volume].Seal(site.ID, s.Moves)
		}
		for _, next := range orders.Queue {
			key := jobKey{site.ID, next.Volume}
			if !next.Started() {
				delete(w.jobs, key)
			}
			if _, since := w.deferred[key]; next.Waits == schedule.ForCheaper && !since {
				w.deferred[key] = w.now
			}
			if next.Started() && w.jobs[key] == nil {
				w.jobs[key] = &job{epoch: w.Volumes[next.Volume].HoldOf(site.ID).Epoch}
				w.Starts = append(w.Starts, Start{w.now, next.Volume, next.Margin})
			}
			if j := w.jobs[key]; j != nil {
				j.Job = next
			}
		}
		if len(orders.Seals) == 0 {
			return orders.Queue
		}
	}
}

func (w *world) situation(site *topology.Site) *schedule.Site {
	s := &schedule.Site{ID: site.ID, Cluster: w.Cluster, Plans: &w.plans}
	used := make(map[topology.NodeID]int64)
	for _, v := range w.Volumes {
		here := v.Positions(site.ID)
		if here.Empty() {
			continue
		}
		sv := schedule.Volume{Volume: v, Bytes: w.slotBytes}
		sv.DeadElsewhere = v.Where(func(n topology.NodeID) bool { return w.dead[n] }).Minus(here)
		for p := range here.All() {
			used[v.Nodes[p]] += w.slotBytes
		}
		if hold := v.HoldOf(site.ID); hold != nil {
			sv.Done = make(map[code.Position]int64)
			for _, m := range hold.Moves {
				sv.Done[m.Position] = int64(w.done[progress{m.To, v.Slot(m.Position)}])
				used[m.To] += sv.Done[m.Position]
			}
		}
		if j := w.jobs[jobKey{site.ID, v.ID}]; j != nil {
			sv.Running, sv.Next = j.epoch, j.Next
		}
		if since, ok := w.deferred[jobKey{site.ID, v.ID}]; ok {
			sv.Deferred = w.now - since
		}
		s.Volumes = append(s.Volumes, sv)
	}
	for _, n := range site.Nodes {
		node := schedule.Node{ID: n.ID, Rack: n.Rack, Room: n.Capacity*98/100 - used[n.ID], Capacity: n.Capacity}
		if w.dead[n.ID] {
			node.State = health.Dead
		}
		s.Nodes = append(s.Nodes, node)
	}
	return s
}
