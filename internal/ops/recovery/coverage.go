package recovery

import (
	"math"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// coverage says which of a group's changes a backup has. Its position alone cannot, since a group that goes back uses its
// revisions again. So the backup names its last verdict, and each verdict names the one before it.
type coverage struct {
	position stripe.Position
	began    time.Time
	chain    map[catalog.Link]bool // the changes that led to the backup, as far back as their verdicts are there
	oldest   int64                 // the least revision among those
}

// savedPosition is one up to which the backup has all the changes of its own history.
func (p *pass) savedPosition() (at stripe.Position) {
	if int(p.id) < len(p.header.Positions) {
		at = p.header.Positions[p.id]
	}
	return at
}

func (p *pass) coverage(all []verdict) coverage {
	c := coverage{position: p.savedPosition(), began: p.savedAt, chain: make(map[catalog.Link]bool), oldest: math.MaxInt64}
	if int(p.id) >= len(p.header.Last) {
		return c
	}
	before := historyOf(all, false).before
	for at, known := p.header.Last[p.id], true; known; at, known = before[link{c.position.Era, at}] {
		c.chain[at], c.oldest = true, at.Revision
	}
	return c
}

func (c coverage) lacks(v verdict) bool {
	linked := v.Placed() && v.Follows != nil
	switch {
	case v.At.Compare(c.position) > 0:
		return true
	case v.At.Era != c.position.Era: // the restore that began the backup's era has merged all that came before
		return false
	case linked && v.At.Revision >= c.oldest:
		return !c.chain[v.Link()]
	default: // the chain does not reach it, as when a gateway died before a later verdict
		return v.Time().After(c.began)
	}
}
