package traffic_test

import (
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A crash in any log fails the test too.
func TestAMalformedQuestionToARelayIsRefused(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*protocol.SumRequest){
		"sound":             nil,
		"negative slack":    func(q *protocol.SumRequest) { q.Slack.Head = -1 },
		"large slack":       func(q *protocol.SumRequest) { q.Slack.Head = 1 << 28 },
		"unusable too high": func(q *protocol.SumRequest) { q.Relay.Unusable = code.SetOf(code.MaxFragments - 1) },
		"no cuts":           func(q *protocol.SumRequest) { q.Batch.Cuts = nil },
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
				stored := c.Fill(1e6, load.Sizes{Large: 1e6})[0]
				operator, err := c.Admin()
				c.Must(err)
				defer operator.Close()
				var o *catalog.Object
				c.Must(operator.WithCatalog(t.Context(), func(all *catalog.Catalog) (err error) {
					o, err = all.Lookup(t.Context(), labtest.Bucket, stored.Key)
					return err
				}))
				e := o.Extents[0]
				v := c.Map().Volumes[e.Volume]
				own := v.Index(0) * v.Width()
				identity, file := fixture.Stolen(c, "a-node001")
				file.Network = c.Sim.Network.Host(0)
				client := wire.NewClient(func() *topology.Cluster { return file }, 0, identity)
				defer client.Close()
				q := &protocol.SumRequest{From: 1, To: 0, Relay: new(protocol.Relaying), Nodes: v.Nodes[own:][:1], Batch: protocol.Batch{
					Volume: v.ID, Parts: v.Code().Parts(), Class: pace.Repair, Cuts: []protocol.Cut{{Stripe: e.Stripe, PartSize: e.PartSize, Length: e.PartSize}},
				}}
				q.Source, err = v.Code().Copy(code.Position(own)).MarshalBinary()
				c.Must(err)
				if spoil != nil {
					spoil(q)
				}
				_, err = protocol.Sum.Call(t.Context(), client, wire.Bulk, file.Sites[0].Gateways[0], q)
				if spoil == nil {
					c.Must(err)
				} else if q.Slack != (code.Slack{}) && (err == nil || !strings.Contains(err.Error(), "sum on b-gateway1")) {
					t.Errorf("the relay did not refuse a slack that does not fit: %v", err)
				}
				c.Verify(c.Clients)
			})
		})
	}
}
