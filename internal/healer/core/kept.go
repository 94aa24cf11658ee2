package core

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A worker keeps what it has made from other sites' pieces and could not deliver, and its polls name those stripes. So they go
// to that worker again, even under a new leader. A node that lies gains no more than to be the worker, as it may be anyway.

func (c *Core) noteKept(n *node, stripes []stripe.ID, bytes int64) {
	for _, id := range n.kept {
		if c.keepers[id] == n {
			delete(c.keepers, id)
		}
	}
	for _, id := range stripes {
		c.keepers[id] = n
	}
	n.kept, n.keptBytes = stripes, min(max(bytes, 0), c.workerMemory())
}

// keptAlike gives the first of some stripes, as far as they have the same keeper, or none.
func (c *Core) keptAlike(j *job, stripes []stripe.Entry) ([]stripe.Entry, *node) {
	if len(c.keepers) == 0 {
		return stripes, nil
	}
	keeper := func(s stripe.Entry) *node {
		n := c.keepers[s.ID]
		if n == nil || !c.present(n.ID) || slices.Contains(j.unfit, n) || !slices.Contains(j.pass.destined, n.ID) {
			return nil
		}
		return n
	}
	first := keeper(stripes[0])
	if i := slices.IndexFunc(stripes, func(s stripe.Entry) bool { return keeper(s) != first }); i >= 0 {
		return stripes[:i], first
	}
	return stripes, first
}
