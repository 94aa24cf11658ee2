package listing

import (
	"context"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestASiteWithEmptySlotsAsksTheOthersOnce(t *testing.T) {
	for _, far := range [][]stripe.Entry{nil, entries(100)} {
		s := &sites{disks: map[topology.NodeID][]stripe.Entry{1: nil, 2: nil, 3: nil, 4: far, 5: far, 6: far}}
		c := Comparison{Query: Query{Epoch: 9, Needed: code.SetOf(0, 1, 2)}, Of: twoSites, Sites: []topology.SiteID{1}}
		for p := range c.Needed.All() {
			c.Holders = append(c.Holders, protocol.Holder{Position: p, Node: twoSites.Nodes[p]})
		}
		asked := 0
		c.Ask = func(ctx context.Context, _ topology.SiteID, q *protocol.CompareRequest) *protocol.CompareAnswer {
			asked++
			answer, _ := List(s.list).Answer(ctx, q, nil)
			return answer
		}
		page := List(s.list).Compare(t.Context(), c)
		if asked != 1 || len(page.Stripes) != len(far) || page.Through != End || page.Reached.Len() != 6 || len(page.Boots) != 3 {
			t.Errorf("after %d questions the page has %d of %d stripes, and reached %v", asked, len(page.Stripes), len(far), page.Reached)
		}
	}
}
