package core

import (
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// salvage copies to a slot's node what another copy of the slot has and it lacks. It is for stripes that could not be
// rebuilt, so that copy may be the last, and its node may not stay long. Hence it needs those two nodes and nothing
// else: no intent, no seal, no helper and no place in the schedule. It proves nothing, so it never leads to a swap.
//
// It also hands what a former target has got on to the next one, if those bytes would otherwise cross the links again.
//
// It has one call under way at a time, and keeps its place when a call fails or a node is absent.
type salvage struct {
	volume   *volume.Volume // as of the last Tick
	at       code.Position
	from, to *node

	// Every stripe up to cursor is copied, dead, unreadable or among wanted.
	cursor    stripe.ID
	listedAll bool
	wanted    []stripe.Entry
	copied    bool // anything, since it last began at the start

	// It starts over, once it has reached the end, if either node's slot may have changed since it began.
	again bool
	boot  health.Boot // of from
	mark  uint64      // the number of to's latest

	call        *call
	interrupted bool // one of the nodes has been absent since, so the call may be lost
	backoff
}

func (s *salvage) done() bool { return s.listedAll && len(s.wanted) == 0 && s.call == nil && !s.again }

func (e Stranded) applyTo(c *Core) {
	if v := c.world.Volumes[e.Volume]; v != nil && v.Positions(c.site).Has(e.Position) {
		FoundLacking{v.ID, v.Nodes[e.Position]}.applyTo(c)
		c.wantSalvage(v, e.Position, c.byID[e.Node])
	}
}

// wantSalvage adds one from this node, unless there is one already or it makes no sense.
func (c *Core) wantSalvage(v *volume.Volume, at code.Position, from *node) {
	s := &salvage{volume: v, at: at, from: from, to: c.byID[v.Destined(c.site)[at]], listedAll: true, again: true}
	same := func(old *salvage) bool { return old.at == at && old.from == from && old.to == s.to }
	if from != nil && s.to != nil && from != s.to && c.possible(s) && !slices.ContainsFunc(c.salvages[v.ID], same) {
		c.salvages[v.ID] = append(c.salvages[v.ID], s)
	}
}

// possible says that the source is not dead and still has something, and that the slot still belongs on the same node.
func (c *Core) possible(s *salvage) bool {
	return s.from.State() != health.Dead && c.usage(s.from.ID, s.volume.Slot(s.at)).Stripes > 0 &&
		c.byID[s.volume.Destined(c.site)[s.at]] == s.to
}

// tendSalvages begins, continues and ends a volume's.
func (c *Core) tendSalvages(v *volume.Volume) {
	var lacking code.Set
	if j := c.jobs[v.ID]; j != nil {
		lacking = j.lacking
	}
	if gap := v.GapOf(c.site); gap != nil {
		lacking = lacking.Union(gap.Positions)
	}
	for at := range lacking.All() {
		for _, n := range c.nodes {
			c.wantSalvage(v, at, n)
		}
	}
	for _, f := range c.formerTargets(v) {
		c.wantSalvage(v, f.Position, c.byID[f.Node])
		lacking = lacking.With(f.Position)
	}
	var kept []*salvage
	for _, s := range c.salvages[v.ID] {
		s.volume = v
		c.reviewSalvage(s)
		// One that is done is remembered for as long as it would only be begun again.
		if s.call != nil || c.possible(s) && (!s.done() || lacking.Has(s.at)) {
			kept = append(kept, s)
			c.pursue(s)
		}
	}
	c.salvages[v.ID] = kept
	if kept == nil {
		delete(c.salvages, v.ID)
	}
}

// formerTargets gives the nodes that may have part of a lost slot whose rebuilding needs the links.
func (c *Core) formerTargets(v *volume.Volume) (former []volume.Former) {
	j := c.jobs[v.ID]
	if j == nil || !j.order.Crosses || v.IntentOf(c.site) == nil {
		return nil
	}
	for _, f := range v.Former {
		if v.Positions(c.site).Has(f.Position) && j.order.Unusable.Has(f.Position) {
			former = append(former, f)
		}
	}
	return former
}

// awaitsSalvage says that a job should first let a former target's fragments be copied. That node is waited for as any helper is: not
// by an urgent job, not once it has failed so often, and not once it has been absent for dead_after.
func (c *Core) awaitsSalvage(j *job) bool {
	return j.order.Crosses && !j.order.Urgent && slices.ContainsFunc(c.salvages[j.id], func(s *salvage) bool {
		former := j.order.Unusable.Has(s.at) && slices.Contains(s.volume.Former, volume.Former{Position: s.at, Node: s.from.ID})
		hopeful := c.possible(s) && !c.longAbsent(s.from) && !s.to.unmendable(j.id) && s.failedAttempts < c.tuning.Postponements
		return former && !s.done() && hopeful
	})
}

// reviewSalvage takes in what has happened to the two nodes. Where messages are lost, they are often absent for a moment
// while their calls go on. So a call is given up only once it has also had its time.
func (c *Core) reviewSalvage(s *salvage) {
	if mark := c.markOf(s.volume.ID, s.to.ID).number; mark > s.mark || s.from.boot != s.boot {
		s.again, s.mark, s.boot = true, max(mark, s.mark), s.from.boot
	}
	s.interrupted = s.interrupted || !c.present(s.from.ID) || !c.present(s.to.ID)
	if s.call != nil && (s.interrupted && c.now.Sub(s.call.sentAt) >= c.tuning.Grace || c.lostByWorker(s.call)) {
		c.cancel(s.call)
	}
}

// pursue makes a salvage's next call, if it can.
func (c *Core) pursue(s *salvage) {
	ready := c.possible(s) && c.present(s.from.ID) && c.present(s.to.ID) && !s.to.unmendable(s.volume.ID)
	if s.call != nil || !ready || c.now.Before(s.retry) {
		return
	}
	if len(s.wanted) > 0 {
		c.copyNext(s)
		return
	}
	if s.listedAll && s.copied {
		// A job now looks at the slot again. What it gave up may be there, or within reach for the other positions.
		c.mark(s.volume.ID, s.to, c.markOf(s.volume.ID, s.to.ID).damage)
		s.mark, s.copied = c.lastMark, false
	}
	if s.listedAll && s.again {
		s.cursor, s.listedAll, s.again = stripe.ID{}, false, false
	}
	if !s.listedAll {
		c.send(ListSurplus{c.beginSalvaging(s, new(call)), s.volume.Slot(s.at), s.from.ID, s.to.ID, s.cursor})
	}
}

func (c *Core) beginSalvaging(s *salvage, k *call) Call {
	k.salvage, s.call, s.interrupted = s, k, false
	return c.register(k)
}

// copyNext sends a batch with a margin of zero, so that both disks serve it before any repair.
func (c *Core) copyNext(s *salvage) {
	b := &batch{run: run{stripes: s.wanted}, volume: s.volume, holders: []*node{s.to}, worker: s.to}
	c.trim(b, 2, 0, 0)
	b.memory, b.reads = 2*b.size, []diskLoad{{s.from, b.size}}
	if !c.disksHaveRoom(b) {
		return
	}
	// It is not urgent, since it has no dearer plan: if the source is silent, that must not pass for a lack.
	c.send(Rebuild{
		Call: c.beginSalvaging(s, &call{batch: b}), Worker: s.to.ID, Volume: s.volume.Through(s.at, s.from.ID),
		Wanted: []Holder{{s.at, s.to.ID}}, Stripes: b.stripes, Unusable: s.volume.Everywhere().Without(s.at),
	})
}

func (e SurplusListed) applyTo(c *Core) {
	k := c.answered(e.Call)
	if k == nil {
		return
	}
	s := k.salvage
	if e.Err != nil {
		c.salvageFailed(s, e.Err.Error())
		return
	}
	s.cursor, s.listedAll, s.wanted = e.Through, e.Last, slices.Clone(e.Stripes)
	if len(s.wanted) == 0 {
		c.pursue(s)
		return
	}
	// The source has missed every delete since it lost the slot.
	stripes := make([]Stripe, len(s.wanted))
	for i, entry := range s.wanted {
		stripes[i] = Stripe{Entry: entry, Has: code.SetOf(s.at)}
	}
	c.send(Sift{Call: c.beginSalvaging(s, new(call)), Volume: s.volume, Stripes: stripes})
}

// salvageSifted goes on even if the catalog did not answer. Garbage can be erased later, and the source may not wait.
func (c *Core) salvageSifted(s *salvage, e Settled) {
	dead := e.dead()
	s.wanted = slices.DeleteFunc(s.wanted, func(entry stripe.Entry) bool { return dead[entry.ID] })
	c.pursue(s)
}

func (c *Core) salvageCopied(s *salvage, b *batch, e Rebuilt) {
	switch {
	case e.Err != nil:
		s.to.refused[s.volume.ID] = true
		c.salvageFailed(s, e.Err.Error())
	case len(e.Postponed) > 0:
		c.salvageFailed(s, "the former holder did not answer the worker")
	default: // what failed has turned out rotten at the source
		s.wanted, s.copied, s.failedAttempts = s.wanted[len(b.stripes):], s.copied || len(e.Failed) < len(b.stripes), 0
		c.pursue(s)
	}
}

func (c *Core) salvageFailed(s *salvage, why string) {
	c.warn("cannot copy from a former holder", "volume", s.volume.ID, "node", s.from.Name, "detail", why)
	c.backOff(&s.backoff)
}
