package core

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Freed says that the site's nodes are being told to erase some dead stripes, or have just been.
type Freed struct {
	Volume  volume.ID
	Stripes []stripe.ID
}

// A job forgets those that it has listed, or is listing. Its worker would find them gone from this site, and ask the others.
func (e Freed) applyTo(c *Core) {
	j := c.jobs[e.Volume]
	if j == nil || j.pass == nil {
		return
	}
	p, dead := j.pass, Settled{Dead: e.Stripes}.dead()
	if j.awaitsPage() {
		p.freed = append(p.freed, e.Stripes...)
	}
	if len(p.runs) == 0 {
		return
	}
	for i, r := range p.runs {
		p.runs[i].stripes = slices.DeleteFunc(r.stripes, func(s stripe.Entry) bool { return dead[s.ID] })
	}
	p.runs, p.next = slices.DeleteFunc(p.runs, func(r run) bool { return len(r.stripes) == 0 }), nil
	c.touched = j
}

// takeFreed adds to a page's dead stripes those that were erased while it was on its way.
func (p *pass) takeFreed(dead map[stripe.ID]bool) {
	for _, id := range p.freed {
		dead[id] = true
	}
	p.freed = nil
}
