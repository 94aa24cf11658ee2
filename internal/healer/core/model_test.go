package core_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
)

const (
	pollEvery   = 500 * time.Millisecond
	stripeBytes = 1 << 20
)

// model is the least of a cluster that can answer site a's core. Calls take no time unless they are delayed.
// Node i of site s is called "s" + i, and stripes are numbered from 1 in each volume.
type model struct {
	core.MapChanged
	core    *core.Core
	tuning  core.Tuning
	now     time.Duration
	stripes byte // in each volume
	page    int

	nodes       map[topology.NodeID]*modelNode // of other sites, only their answers and boots count
	removed     map[topology.NodeID]string
	views       map[topology.SiteID]placement.View
	gateway     string        // whether it answers, hangs or refuses
	dead        map[byte]bool // in the catalog
	unreadable  map[byte]bool // at all of a volume's holders
	unreached   map[byte]bool // these fail, and no helper says that it lacks them
	unlisted    map[byte]bool // no list has these
	uncommitted map[stripe.ID]core.Elsewhere
	lone        code.Set // end every page that they are asked for
	postponing  bool
	cancelled   []core.Command // which may yet be answered

	delayed map[string]bool // kinds of command
	pending []core.Command
	quiet   []string // kinds that the transcript leaves out
	out     strings.Builder
}

type modelNode struct {
	health.Observation
	boot          health.Boot
	broken, seeks bool
	deaf          bool // it answers polls, and nothing else
	isolated      bool // it reaches no helper
	junk          bool // in its spares
	full          bool // its disk has no room at all
	owed          int64
	sweeps        int64 // bytes, in each second
	slots         map[volume.Slot]map[byte]bool
	damage        map[volume.ID]uint64
	batches       map[volume.ID]int // that it says it has, if not those that were sent to it
}

func id(n byte) stripe.ID { return stripe.ID{n} }

// newModel puts volume v on each site's nodes from the v-th on.
func newModel(shape code.Shape, nodes, volumes, stripes int) *model {
	c := &topology.Cluster{Profile: shape.Profile, PerSite: shape.PerSite, Timing: topology.Timing{DeadAfter: 10 * time.Second}}
	m := &model{
		MapChanged: core.MapChanged{
			Cluster: c, Volumes: map[volume.ID]*volume.Volume{},
			Standings: map[topology.NodeID]health.Standing{}, Draining: map[topology.NodeID]bool{},
		},
		tuning: core.Defaults(), stripes: byte(stripes), page: stripes,
		nodes: map[topology.NodeID]*modelNode{}, views: map[topology.SiteID]placement.View{},
		removed: map[topology.NodeID]string{},
		dead:    map[byte]bool{}, unreadable: map[byte]bool{}, unreached: map[byte]bool{}, unlisted: map[byte]bool{},
		delayed: map[string]bool{},
	}
	for s := range topology.SiteID(shape.Sites) {
		site := &topology.Site{ID: s, Name: string(rune('a' + s)), Gateways: []*topology.Process{{Name: fmt.Sprint("gateway", s)}}}
		for i := range nodes {
			name := fmt.Sprint(site.Name, i+1)
			site.Nodes = append(site.Nodes, &topology.Process{Name: name, Role: topology.Node, Site: s, ID: topology.NodeIDOf(name), Capacity: 1 << 40})
		}
		links := slices.Repeat([]topology.Link{{PricePerGB: 0.02}}, shape.Sites)
		links[s].PricePerGB = 0
		c.Sites, c.Links, m.views[s] = append(c.Sites, site), append(c.Links, links), placement.View{}
	}
	for _, site := range c.Index().Sites {
		for _, p := range site.Nodes {
			m.nodes[p.ID] = &modelNode{Observation: health.Observation{Answered: true}, boot: 1, slots: map[volume.Slot]map[byte]bool{}}
			m.Standings[p.ID] = health.Standing{Boot: 1}
		}
	}
	for n := range volumes {
		v := &volume.Volume{ID: volume.ID(n + 1), Epoch: 1, Shape: shape}
		for _, site := range c.Sites {
			v.Sites = append(v.Sites, site.ID)
			for i := range shape.Width() {
				v.Nodes = append(v.Nodes, site.Nodes[(n+i)%nodes].ID)
			}
		}
		for p := range v.Positions(0).All() {
			for s := range m.stripes {
				m.install(v.Nodes[p], v.Slot(p), s+1)
			}
		}
		m.Volumes[v.ID] = v
	}
	return m
}

func (m *model) install(node topology.NodeID, slot volume.Slot, s byte) {
	slots := m.nodes[node].slots
	if slots[slot] == nil {
		slots[slot] = map[byte]bool{}
	}
	slots[slot][s] = true
}

func (m *model) elect() {
	m.core, m.pending = core.New(0, m.tuning), nil
	m.publish()
}

func (m *model) publish() {
	e := m.MapChanged
	e.Volumes, e.Standings, e.Draining = maps.Clone(e.Volumes), maps.Clone(e.Standings), maps.Clone(e.Draining)
	m.step(e)
}

func (m *model) step(e core.Event) {
	for _, command := range m.core.Step(time.Unix(0, 0).Add(m.now), e) {
		if line := m.describe(command); line != "" && !slices.Contains(m.quiet, kind(command)) {
			fmt.Fprintf(&m.out, "%5.1fs  %s\n", m.now.Seconds(), line)
		}
		switch q := command.(type) {
		case core.Log, core.DropJunk:
		case core.Cancel:
			if i := slices.IndexFunc(m.pending, func(p core.Command) bool { return callOf(p) == q.Call }); i >= 0 {
				m.cancelled, m.pending = append(m.cancelled, m.pending[i]), slices.Delete(m.pending, i, i+1)
			}
		default:
			m.pending = append(m.pending, command)
		}
	}
}

// run polls and ticks for a while, and answers every call that is not delayed.
func (m *model) run(length time.Duration) {
	for end := m.now + length; ; m.now += pollEvery {
		m.poll()
		for m.step(core.Tick{}); m.answerOne() || m.core.Stale(); {
			if m.core.Stale() {
				m.step(core.Tick{})
			}
		}
		if m.now >= end {
			return
		}
	}
}

func (m *model) batchesOf(worker topology.NodeID) map[volume.ID]int {
	if says := m.nodes[worker].batches; says != nil {
		return says
	}
	sent := map[volume.ID]int{}
	for _, command := range m.pending {
		if q, is := command.(core.Rebuild); is && q.Worker == worker {
			sent[q.Volume.ID]++
		}
	}
	return sent
}

func (m *model) poll() {
	for _, p := range m.Cluster.Sites[0].Nodes {
		n, mended := m.nodes[p.ID], m.core.Mended(p.ID)
		maps.DeleteFunc(n.damage, func(v volume.ID, count uint64) bool { return mended[v] == count })
		e := core.NodePolled{Node: p.ID, Observation: n.Observation, Boot: n.boot, Room: 1 << 39, Damage: maps.Clone(n.damage)}
		e.ReadOnly, e.Seeks, e.Rebuilding = n.broken, n.seeks, m.batchesOf(p.ID)
		e.Owed, e.Swept = n.owed, int64(float64(n.sweeps)*m.now.Seconds())
		if n.full {
			e.Room = 0
		}
		for slot, stripes := range n.slots {
			u := core.Usage{Slot: slot, Stripes: int64(len(stripes)), Bytes: int64(len(stripes)) * stripeBytes}
			if slot.IsSpare() {
				e.Spares = append(e.Spares, u)
			} else {
				e.Slots = append(e.Slots, u)
			}
		}
		m.step(e)
	}
	e := core.GatewayPolled{Gateway: "gateway0", Observation: health.Observation{Answered: true}, Views: maps.Clone(m.views)}
	if m.gateway == "hangs" || m.gateway == "refuses" {
		e = core.GatewayPolled{Gateway: "gateway0", TimedOut: m.gateway == "hangs"}
	}
	m.step(e)
}

func (m *model) answerOne() bool {
	i := slices.IndexFunc(m.pending, func(c core.Command) bool { return !m.delayed[kind(c)] })
	if i >= 0 {
		m.answer(i, nil)
	}
	return i >= 0
}

// answer ends a pending call. It takes effect even if err is given, as when the answer is lost.
func (m *model) answer(i int, err error) {
	command := m.pending[i]
	m.pending = slices.Delete(m.pending, i, i+1)
	switch q := command.(type) {
	case core.Seal:
		m.Volumes[q.Volume] = q.Apply(m.Volumes[q.Volume], 0)
		m.publish()
		m.step(core.Done{Call: q.Call, Err: err})
	case core.Take:
		m.Volumes[q.Volume] = m.Volumes[q.Volume].Take(0, q.Donor, q.Moves)
		m.publish()
		m.step(core.Done{Call: q.Call, Err: err})
	case core.Swap:
		next, voided := m.Volumes[q.Volume].Swap(0, q.Listed, q.Findings)
		if voided == nil {
			m.Volumes[q.Volume] = next
			m.publish()
		}
		m.step(core.Done{Call: q.Call, Err: errors.Join(err, voided)})
	case core.Record:
		maps.Copy(m.Standings, q.Standings)
		m.publish()
		m.step(core.Done{Call: q.Call, Err: err})
	case core.List:
		m.step(m.list(q))
	case core.ListSurplus:
		m.step(m.listSurplus(q))
	case core.Sift:
		m.step(core.Settled{Call: q.Call, Err: err, Dead: m.deadStripes(), Uncommitted: m.uncommitted})
	case core.Settle:
		m.step(core.Settled{Call: q.Call, Err: err, Dead: m.deadStripes()})
	case core.Rebuild:
		e := m.rebuild(q)
		e.Err = errors.Join(e.Err, err)
		m.step(e)
	}
}

// refuse fails the first pending call, which has no effect.
func (m *model) refuse() {
	command, err := m.pending[0], errors.New("refused")
	m.pending = m.pending[1:]
	switch command.(type) {
	case core.Sift, core.Settle:
		m.step(core.Settled{Call: callOf(command), Err: err})
	case core.Rebuild:
		m.step(core.Rebuilt{Call: callOf(command), Err: err})
	default:
		m.step(core.Done{Call: callOf(command), Err: err})
	}
}

// replaceFar has site b give its first position of volume 1 to its last node, or only begin to.
func (m *model) replaceFar(finish bool) {
	v, nodes := m.Volumes[1], m.Cluster.Sites[1].Nodes
	v = v.Seal(1, []volume.Move{{Position: code.Position(v.Width()), To: nodes[len(nodes)-1].ID}})
	if finish {
		v, _ = v.Swap(1, v.Epoch, volume.Findings{})
	}
	m.Volumes[1] = v
	m.publish()
}

// giveAway adds a site e, which has taken over site a's share of volume 1.
func (m *model) giveAway() {
	c, v := *m.Cluster, m.Volumes[1]
	site := &topology.Site{ID: topology.SiteID(len(c.Sites)), Name: "e"}
	var moves []volume.Move
	for p := range v.Positions(0).All() {
		name := fmt.Sprint("e", p+1)
		n := &topology.Process{Name: name, Role: topology.Node, Site: site.ID, ID: topology.NodeIDOf(name), Capacity: 1 << 40}
		m.nodes[n.ID] = new(*m.nodes[v.Nodes[p]])
		m.nodes[n.ID].slots = maps.Clone(m.nodes[n.ID].slots)
		site.Nodes, moves = append(site.Nodes, n), append(moves, volume.Move{Position: p, To: n.ID})
	}
	c.Sites = append(slices.Clone(c.Sites), site)
	c.Links = slices.Repeat([][]topology.Link{slices.Repeat([]topology.Link{{PricePerGB: 0.02}}, len(c.Sites))}, len(c.Sites))
	v = v.Take(site.ID, 0, moves)
	m.Volumes[1], _ = v.Swap(site.ID, v.Epoch, volume.Findings{})
	m.Cluster, m.views[site.ID] = c.Index(), placement.View{}
	m.publish()
}

// drainSite also tells the core how large volume 1 is.
func (m *model) drainSite(name string) {
	m.Cluster.Site(name).State = topology.Draining
	m.step(core.Measured{SlotBytes: map[volume.ID]int64{1: int64(m.stripes) * stripeBytes}})
}

// remove takes a node out of the cluster file.
func (m *model) remove(name string) {
	c := *m.Cluster
	c.Sites = slices.Clone(c.Sites)
	for i, site := range c.Sites {
		c.Sites[i] = new(*site)
		c.Sites[i].Nodes = slices.DeleteFunc(slices.Clone(site.Nodes), func(p *topology.Process) bool { return p.Name == name })
	}
	m.removed[topology.NodeIDOf(name)], m.Cluster = name, c.Index()
	m.publish()
}

func (m *model) deadStripes() (dead []stripe.ID) {
	for s := range m.dead {
		dead = append(dead, id(s))
	}
	return dead
}

func (m *model) list(q core.List) core.Listed {
	last := min(int(q.After[0])+m.page, int(m.stripes))
	e := core.Listed{Call: q.Call, Through: id(byte(last)), Last: last == int(m.stripes), Boots: map[code.Position]health.Boot{}}
	for _, site := range q.Sites {
		for p := range q.Volume.Positions(site).Minus(q.Unasked).All() {
			if n := m.nodes[q.Volume.Nodes[p]]; n.Answered {
				e.Reached = e.Reached.With(p)
				if q.Thorough {
					e.Boots[p] = n.boot
				}
			}
		}
	}
	for s := int(q.After[0]) + 1; s <= last; s++ {
		line := core.Stripe{Entry: stripe.Entry{ID: id(byte(s)), Length: stripeBytes}}
		for _, h := range q.Holders {
			if n := m.nodes[h.Node]; n.Answered && !n.deaf {
				e.Boots[h.Position] = n.boot
				e.Reached = e.Reached.With(h.Position)
				if n.slots[q.Volume.Slot(h.Position)][byte(s)] {
					line.Has = line.Has.With(h.Position)
				}
			}
		}
		if !m.unlisted[byte(s)] {
			e.Stripes = append(e.Stripes, line)
		}
	}
	e.Lone = m.lone.Intersect(e.Reached)
	return e
}

func (m *model) listSurplus(q core.ListSurplus) core.SurplusListed {
	from, to, last := m.nodes[q.From], m.nodes[q.To], min(int(q.After[0])+m.page, int(m.stripes))
	if !from.Answered || !to.Answered || to.deaf {
		return core.SurplusListed{Call: q.Call, Err: errors.New("no list")}
	}
	e := core.SurplusListed{Call: q.Call, Through: id(byte(last)), Last: last == int(m.stripes)}
	for s := q.After[0] + 1; int(s) <= last; s++ {
		if from.slots[q.Slot][s] && !to.slots[q.Slot][s] {
			e.Stripes = append(e.Stripes, stripe.Entry{ID: id(s), Length: stripeBytes})
		}
	}
	return e
}

// readSpares says whether a batch that is offered spares can do with those that are good for a stripe.
func (m *model) readSpares(q core.Rebuild, s byte, e *core.Rebuilt) bool {
	var good code.SpareSet
	for spare := range q.SpareNodes.Set().All() {
		switch n := m.nodes[q.SpareNodes[spare]]; {
		case n.deaf:
			e.SilentSpares = e.SilentSpares.With(spare)
		case n.junk:
			e.JunkSpares = e.JunkSpares.With(spare)
		case n.slots[q.Volume.SpareSlot(0, spare)][s]:
			good = good.With(spare)
		}
	}
	_, err := q.Volume.Code().PlanRepair(code.SetOf(q.Wanted[0].Position), code.Situation{Unusable: q.Unusable, Spares: good})
	return err == nil || m.Cluster.Spares == 0
}

func (m *model) rebuild(q core.Rebuild) core.Rebuilt {
	e, first := core.Rebuilt{Call: q.Call}, q.Wanted[0].Position
	for _, s := range q.Stripes {
		copied := !q.Unusable.Has(first) && m.nodes[q.Volume.Nodes[first]].slots[q.Volume.Slot(first)][s.ID[0]]
		decodable := m.readSpares(q, s.ID[0], &e)
		switch {
		case !decodable:
			e.Failed, e.Why = append(e.Failed, s.ID), "too few fragments"
		case m.postponing && !q.Urgent, copied && m.nodes[q.Volume.Nodes[first]].deaf:
			e.Postponed = append(e.Postponed, s.ID)
		case m.nodes[q.Worker].isolated && !q.Urgent:
			e.Postponed = append(e.Postponed, s.ID)
		case m.unreached[s.ID[0]], m.nodes[q.Worker].isolated:
			e.Failed, e.Why = append(e.Failed, s.ID), "no answer"
		case m.unreadable[s.ID[0]] && !copied:
			e.Failed, e.Lacks = append(e.Failed, s.ID), append(e.Lacks, q.Volume.Everywhere())
		default:
			for _, h := range q.Wanted {
				if m.nodes[h.Node].full {
					e.Err = errors.New("the disk is full")
					continue
				}
				m.install(h.Node, q.Volume.Slot(h.Position), s.ID[0])
			}
		}
	}
	return e
}
