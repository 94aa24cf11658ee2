package core

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// source is a node that has a copy of a slot, which it has left or is leaving, and the node that the slot belongs on.
type source struct {
	at       code.Position
	from, to topology.NodeID
}

// asked is how a job's passes over one source have gone under its present hold.
type asked struct {
	tries int // since both nodes were last found present
	done  bool
}

// nextSource gives a source that may have a fragment which could not be rebuilt, and has yet to be copied from.
// The job is nil if the volume has none.
func (c *Core) nextSource(v *volume.Volume, j *job) (_ source, found bool) {
	var lacking code.Set
	var past map[source]asked
	if j != nil {
		lacking, past = j.lacking, j.asked
	}
	if gap := v.GapOf(c.site); gap != nil {
		lacking = lacking.Union(gap.Positions)
	}
	for at := range lacking.All() {
		for _, n := range c.nodes {
			s := source{at, n.ID, v.Destined(c.site)[at]}
			if s.from != s.to && c.usable(v.ID, s) && c.usage(s.from, v.Slot(at)).Stripes > 0 &&
				!past[s].done && past[s].tries < c.tuning.SalvageTries {
				return s, true
			}
		}
	}
	return source{}, false
}

func (c *Core) usable(v volume.ID, s source) bool {
	return c.present(s.from) && c.present(s.to) && !c.byID[s.to].unmendable(v)
}

// mustSalvage says that a job's repair is to give way to a copy.
func (c *Core) mustSalvage(j *job) bool {
	if j.pass.salvages() {
		return false
	}
	_, found := c.nextSource(j.pass.volume, j)
	return found
}

// forgiveTries discounts the copies that an absence may have spoilt.
func (c *Core) forgiveTries(j *job) {
	for s, a := range j.asked {
		if !a.done && !c.usable(j.id, s) {
			delete(j.asked, s)
		}
	}
}

func (p *pass) salvages() bool { return p.source != source{} }

// salvagePass copies from a source every live stripe that the slot lacks. It needs those two nodes and no others.
// It proves nothing about the slot, so it never leads to a swap.
func (c *Core) salvagePass(j *job, s source) *pass {
	if j.asked == nil {
		j.asked = make(map[source]asked)
	}
	j.asked[s] = asked{tries: j.asked[s].tries + 1}
	p := c.newPass(j)
	p.source, p.aside, p.duties, p.listedAll = s, j.pass, code.SetOf(s.at), false
	return p
}

// salvaged has the repair begin again, since what it gave up may be there now, or within reach.
func (c *Core) salvaged(j *job) {
	j.asked[j.pass.source] = asked{done: true}
	j.pass = nil
	c.enter(j, Waiting)
}
