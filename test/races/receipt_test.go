package races

import (
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestAWorkerCallsNoBatchDoneThatIsNot(t *testing.T) {
	simulate(t, options{spares: 1}, func(t *testing.T, c *cluster) {
		e := c.put("key").extents[0]
		var batches atomic.Int32
		defer intercept(c, protocol.Rebuild, every, func(q *protocol.RebuildRequest, deliver func() (*protocol.Rebuilt, error)) (*protocol.Rebuilt, error) {
			if q.Stripes[0].ID != e.Stripe {
				return deliver()
			} else if batches.Add(1) == 1 {
				return new(protocol.Rebuilt), nil
			} else if w := q.Wanted[0]; q.Volume.Nodes[w.Position] == w.Node {
				t.Error("a node that lacks its fragment was swapped in")
			}
			return deliver()
		})()
		c.lose(0)()
		if c.verify(); batches.Load() < 2 {
			t.Error("the batch was not done again")
		}
	})
}
