package simulate

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
)

// The time limits of the real healer's calls.
const (
	etcdLimit  = 5 * time.Second
	batchLimit = 10 * time.Minute
)

var (
	errLate    = errors.New("no answer in time")
	errRefused = errors.New("refused")
)

// leader is one term of a site's healer. What it has sent goes on after the term has ended.
type leader struct {
	w      *world
	site   *site
	core   *core.Core
	origin time.Time // of its clock, which agrees with nobody's
	known  *clusterMap
	calls  map[core.Call]*call
	polled map[topology.NodeID]core.NodePolled // the last answer that the core was given
	tickAt time.Duration                       // of the next Tick
}

// call is a command under way.
type call struct {
	h                   *leader
	id                  core.Call
	abandoned           bool // and whoever works on it has been told
	onAbandon, onAnswer func()
}

// elect ends the site's term, and begins another.
func (w *world) elect(s *site) {
	w.depose(s)
	h := &leader{
		w: w, site: s, core: core.New(s.ID, w.tuning), origin: time.Unix(1<<30+w.rng.Int64N(1<<20), 0),
		calls: make(map[core.Call]*call), polled: make(map[topology.NodeID]core.NodePolled),
	}
	s.leader = h
	w.say("%s has a new leader", s.Name)
	h.follow(w.latest)
	for _, n := range s.nodes {
		h.pollNode(n)
	}
	for _, g := range s.Gateways {
		h.pollGateway(g.Name)
	}
	h.tickIn(w.tickEvery)
}

func (w *world) depose(s *site) {
	if h := s.leader; h != nil {
		for _, id := range slices.Sorted(maps.Keys(h.calls)) {
			h.calls[id].abandon()
		}
	}
	s.leader = nil
}

func (h *leader) leads() bool { return h.site.leader == h }

// step gives the core an event, and carries out its commands.
func (h *leader) step(e core.Event) {
	if !h.leads() {
		return
	}
	for _, command := range h.core.Step(h.origin.Add(h.w.now), e) {
		h.carryOut(command)
	}
	if h.core.Stale() && h.tickAt > h.w.now+h.w.tickAfter {
		h.tickIn(h.w.tickAfter)
	}
}

func (h *leader) tickIn(d time.Duration) {
	h.tickAt = h.w.now + d
	h.w.after(d, func() {
		if h.leads() && h.tickAt == h.w.now {
			h.tickIn(h.w.tickEvery)
			h.step(h.w.unled())
			h.step(core.Tick{})
			h.site.view = h.core.View()
		}
	})
}

// unled also has the gateways of those sites look at their nodes.
func (w *world) unled() (e core.Unled) {
	for _, s := range w.sites {
		if !s.unled {
			continue
		}
		e.Sites, s.view = append(e.Sites, s.ID), placement.View{}
		for _, n := range s.nodes {
			if !n.works() {
				s.view.Set(n.ID, health.Node{Absent: true})
			}
		}
	}
	return e
}

// follow gives the core a map, unless it has a later one.
func (h *leader) follow(m *clusterMap) {
	if h.known != nil && h.known.revision >= m.revision {
		return
	}
	h.known = m
	h.step(core.MapChanged{
		Cluster: h.w.cluster, Volumes: m.volumes, Standings: m.standings, Draining: m.draining, LinkBudget: h.w.linkBudget(h.site),
		Paused: m.paused, Limit: m.limit, Maintenance: m.maintenance, Budgets: h.w.budgets(),
	})
}

func (w *world) linkBudget(to *site) (sum int64) {
	for _, from := range w.sites {
		sum += int64(w.cluster.RepairShare * float64(w.cluster.Links[from.ID][to.ID].Rate))
	}
	return sum
}

func (h *leader) carryOut(command core.Command) {
	w := h.w
	switch q := command.(type) {
	case core.Seal:
		w.note(1, uint64(q.Call), uint64(q.Volume), uint64(len(q.Moves)))
		h.update(q.Call, func() error {
			w.totals.seals++
			v := w.latest.volumes[q.Volume].Seal(h.site.ID, q.Moves)
			w.say("%s seals volume %d at epoch %d, to move %s", h.site.Name, v.ID, v.Epoch, w.describe(v, v.IntentOf(h.site.ID).Moves))
			w.commit(func(m *clusterMap) { m.volumes = with(m.volumes, v.ID, v) })
			return nil
		})
	case core.Swap:
		w.note(2, uint64(q.Call), uint64(q.Volume), uint64(q.Listed))
		h.update(q.Call, func() error { return w.swap(h.site, q) })
		h.calls[q.Call].onAnswer = func() { w.checkVolume(w.latest.volumes[q.Volume]) }
	case core.Record:
		w.note(3, uint64(q.Call), uint64(len(q.Standings)))
		h.update(q.Call, func() error {
			w.commit(func(m *clusterMap) {
				m.standings = maps.Clone(m.standings)
				maps.Copy(m.standings, q.Standings)
			})
			return nil
		})
	case core.List:
		w.note(4, uint64(q.Call), uint64(q.Volume.ID), uint64(number(q.After)))
		h.list(h.begin(q.Call, 0, nil), q)
	case core.ListSurplus:
		w.note(10, uint64(q.Call), uint64(q.Slot.Volume), uint64(number(q.After)))
		h.listSurplus(h.begin(q.Call, listLimit, core.SurplusListed{Call: q.Call, Err: errLate}), q)
	case core.Sift:
		w.note(5, uint64(q.Call), uint64(len(q.Stripes)))
		var ids []stripe.ID
		torn := make(map[stripe.ID]bool)
		for _, s := range q.Stripes {
			ids = append(ids, s.ID)
			if !q.Sound.Minus(s.Has).Empty() {
				torn[s.ID] = true
			}
		}
		h.settle(q.Call, q.Volume.ID, ids, func(id stripe.ID) bool { return torn[id] })
	case core.Settle:
		w.note(6, uint64(q.Call), uint64(len(q.Stripes)))
		h.settle(q.Call, q.Volume.ID, q.Stripes, func(id stripe.ID) bool {
			return !slices.ContainsFunc(q.Spared, func(s core.Stripe) bool { return s.ID == id })
		})
	case core.Rebuild:
		w.note(7, uint64(q.Call), uint64(q.Volume.ID), uint64(q.Worker), uint64(number(q.Stripes[0].ID)), uint64(len(q.Stripes)))
		w.totals.batches, h.site.repaired = w.totals.batches+1, q.Volume.ID
		if w.onRebuild != nil {
			w.onRebuild(h.site, q)
		}
		h.rebuild(h.begin(q.Call, batchLimit, core.Rebuilt{Call: q.Call, Err: errLate}), q)
	case core.Cancel:
		w.note(8, uint64(q.Call))
		if k := h.calls[q.Call]; k != nil {
			k.abandon()
		}
	case core.Log:
		w.say("%s: %s %v", h.site.Name, q.Message, q.Args)
	default:
		w.fail("the model has no answer to a %T", command)
	}
}

// begin notes a call, which gets the given answer if it has had no other within the limit.
func (h *leader) begin(id core.Call, limit time.Duration, late core.Event) *call {
	k := &call{h: h, id: id}
	h.calls[id] = k
	if late != nil {
		h.w.limit(limit, func() {
			if h.calls[id] == k {
				k.answer(late)
				k.abandon()
			}
		})
	}
	return k
}

func (k *call) answer(e core.Event) {
	if k.h.calls[k.id] == k {
		delete(k.h.calls, k.id)
		k.h.step(e)
		if k.onAnswer != nil {
			k.onAnswer()
		}
	}
}

// abandon stops the work on a call, unless the word is lost. Then the call may even be answered.
func (k *call) abandon() {
	if !k.h.site.noisy || k.h.w.chance(0.5) {
		k.abandoned = true
		delete(k.h.calls, k.id)
		if k.onAbandon != nil {
			k.h.w.after(k.h.w.near, k.onAbandon)
		}
	}
}

// askEtcd has f run at the quorum, and its result come back. Either message may be lost or late.
func (h *leader) askEtcd(f func() (back func())) {
	w, s := h.w, h.site
	leg := func(f func()) {
		if !s.cut {
			w.send(s, s, func() { w.after(w.far, f) })
		}
	}
	leg(func() { leg(f()) })
}

// update changes the map, if the healer still leads by then.
func (h *leader) update(id core.Call, change func() error) {
	k := h.begin(id, etcdLimit, core.Done{Call: id, Err: errLate})
	h.askEtcd(func() func() {
		err := errRefused
		if h.leads() {
			err = change()
		}
		m := h.w.latest
		return func() {
			h.follow(m)
			k.answer(core.Done{Call: id, Err: err})
		}
	})
}

func (w *world) swap(s *site, q core.Swap) error {
	v, err := w.latest.volumes[q.Volume].Swap(s.ID, q.Listed, q.Findings)
	if err != nil {
		return err
	}
	w.totals.swaps++
	w.say("%s swaps volume %d at epoch %d, with %d stripes lost", s.Name, v.ID, v.Epoch, v.Lost())
	w.commit(func(m *clusterMap) { m.volumes = with(m.volumes, v.ID, v) })
	w.checkVolume(v)
	if w.onSwap != nil {
		w.onSwap(s, v)
	}
	return nil
}

// settle finds the dead among some stripes, after burying those of the doomed that are not committed.
func (h *leader) settle(id core.Call, v volume.ID, stripes []stripe.ID, doomed func(stripe.ID) bool) {
	k, l := h.begin(id, etcdLimit, core.Settled{Call: id, Err: errLate}), h.w.catalog[v]
	h.askEtcd(func() func() {
		e := core.Settled{Call: id}
		for _, s := range stripes {
			if n := number(s); !l.alive.has(n) && (l.dead.has(n) || doomed(s)) {
				l.dead.add(n)
				e.Dead = append(e.Dead, s)
			}
		}
		return func() { k.answer(e) }
	})
}

// poll asks one process, gives the core the outcome, and asks again after a pause.
func (h *leader) poll(ask func(answer func(func(health.Observation))), silent func(health.Observation), again func()) {
	w, asked, over := h.w, h.w.now, false
	end := func(report func(health.Observation)) {
		if !over && h.leads() {
			over = true
			report(health.Observation{Took: w.now - asked})
			w.after(w.between(w.pollEvery*3/4, w.pollEvery*5/4), again)
		}
	}
	w.limit(health.AnswerLimit, func() { end(silent) })
	w.send(h.site, h.site, func() {
		ask(func(report func(health.Observation)) { w.send(h.site, h.site, func() { end(report) }) })
	})
}

func (h *leader) pollNode(n *node) {
	if !h.leads() {
		return
	}
	mended, strays := h.core.Mended(n.ID), h.strays(n)
	silent := func(o health.Observation) { h.step(core.NodePolled{Node: n.ID, Observation: o}) }
	h.poll(func(answer func(func(health.Observation))) {
		if n.down {
			answer(silent)
		}
		if n.down || n.paused {
			return
		}
		n.whenAble(n.boot, func() { n.drop(strays) })
		e := n.state(mended)
		h.w.after(n.lag, func() {
			answer(func(o health.Observation) {
				e.Took = o.Took
				if e.Boot != h.polled[n.ID].Boot {
					h.follow(h.w.latest)
				}
				h.polled[n.ID] = e
				h.step(e)
			})
		})
	}, silent, func() { h.pollNode(n) })
}

// stray is a slot in which a node had no part at some epoch.
type stray struct {
	slot  volume.Slot
	epoch volume.Epoch
}

// strays is the rule of package reclaim, which takes the core's word that a volume is whole.
func (h *leader) strays(n *node) (strays []stray) {
	for _, s := range h.polled[n.ID].Slots {
		v := h.known.volumes[s.Slot.Volume]
		if v.Nodes[s.Slot.Position] != n.ID && v.DropsStrays(h.site.ID) && h.core.Missing(v).Empty() {
			strays = append(strays, stray{s.Slot, v.Epoch})
		}
	}
	return strays
}

func (n *node) drop(strays []stray) {
	for _, s := range strays {
		if n.seals[s.slot.Volume] <= s.epoch {
			delete(n.slots, s.slot)
		}
	}
}

func (h *leader) pollGateway(name string) {
	if !h.leads() {
		return
	}
	h.poll(func(answer func(func(health.Observation))) {
		if h.site.paused[name] {
			return
		}
		e := core.GatewayPolled{Gateway: name, Views: make(map[topology.SiteID]placement.View)}
		for _, other := range h.w.sites {
			if other != h.site && !other.cut && !h.site.cut {
				e.Views[other.ID] = other.view
			}
		}
		answer(func(o health.Observation) {
			e.Answered, e.Took = true, o.Took
			h.step(e)
		})
	}, func(o health.Observation) {
		h.step(core.GatewayPolled{Gateway: name, Observation: o, TimedOut: true})
	}, func() { h.pollGateway(name) })
}
