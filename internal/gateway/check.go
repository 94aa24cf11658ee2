package gateway

import (
	"context"
	"errors"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/check"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

var (
	errCutOff     = errors.New("this site is cut off from the others")
	errOutOfReach = errors.New("that site cannot be reached")
)

// newPatrol also has the gateway answer the checks of other sites and of operators.
func (g *Gateway) newPatrol() *check.Patrol {
	here := g.ownNodes()
	protocol.Inspect.Handle(g.server, func(ctx context.Context, q *protocol.InspectRequest) (*protocol.Inspection, error) {
		if caller := g.Cluster().Process(wire.Caller(ctx)); caller != nil && caller.Role == topology.Healer {
			allowed := &protocol.InspectRequest{Volumes: q.Volumes} // it may have no fragment read or discarded
			if q.Depth == protocol.WithHashes {
				allowed.Depth = q.Depth
			}
			return here.Inspect(ctx, allowed)
		}
		// An operator reaches a site directly, but its fragments are of no use to clients unless other sites do too.
		if g.sitesReached() < 2 {
			return nil, errCutOff
		}
		answer, err := here.Inspect(ctx, q)
		if err == nil && wire.Caller(ctx) == string(topology.Admin) {
			g.addCutOff(q, answer)
		}
		return answer, err
	})
	return &check.Patrol{
		Checker:  g.newChecker(),
		Register: check.Register{Records: g.Map.Records()},
		Site:     g.Self.Site, Down: g.knownDown, Random: g.Seed.For("check").Rand(), Log: g.Log,
	}
}

func (g *Gateway) accountant() check.Accountant {
	return check.Accountant{Checker: &g.patrol.Checker, Records: g.Map.Records(), Labels: g.archive.Labels, Now: g.clock.Now}
}

func (g *Gateway) ownNodes() check.Site {
	return check.Site{
		Have: func(ctx context.Context, id topology.NodeID, q *protocol.HaveRequest) (*protocol.Absent, error) {
			return protocol.Have.CallNode(ctx, g.client, wire.Bulk, id, q)
		},
		Down: func(id topology.NodeID) bool { return g.relay.Health().Down(id) },
	}
}

func (g *Gateway) newChecker() check.Checker {
	here := g.ownNodes()
	elsewhere := &check.Gateways{Cluster: g.Cluster, Via: func(topology.SiteID) *wire.Client { return g.client }}
	inspect := func(ctx context.Context, site topology.SiteID, q *protocol.InspectRequest) (*protocol.Inspection, error) {
		if site == g.Self.Site {
			return here.Inspect(ctx, q)
		} else if !g.relay.Health().Reaches(site) {
			return nil, errOutOfReach
		}
		return elsewhere.Inspect(ctx, site, q)
	}
	keys := func(ctx context.Context) stripe.KeyFinder { return g.archive.Finder(ctx) } // which is made after the first checker
	return check.Checker{Cluster: g.Cluster, Catalog: g.S3.Catalog, Map: g.Map, Inspect: inspect, Keys: keys}
}

// addCutOff lists as silent the sites that this gateway does not reach, in each volume that it cannot read without them.
func (g *Gateway) addCutOff(q *protocol.InspectRequest, answer *protocol.Inspection) {
	volumes, health := g.Map.Snapshot().Volumes, g.relay.Health()
	for _, asked := range q.Volumes {
		v := volumes[asked.Volume]
		if v == nil {
			continue
		}
		var cutOff code.Set
		for _, site := range v.Sites {
			if !health.Reaches(site) {
				cutOff = cutOff.Union(v.Positions(site))
			}
		}
		if !cutOff.Empty() && !v.Code().Decodable(cutOff) {
			answer.Silent[v.ID] = answer.Silent[v.ID].Union(cutOff)
		}
	}
}

// sitesReached counts this one too.
func (g *Gateway) sitesReached() (n int) {
	for _, site := range g.Cluster().Sites {
		if g.relay.Health().Reaches(site.ID) {
			n++
		}
	}
	return n
}

// knownDown knows of nothing while this gateway does not reach most sites, since the fault is then likely its own.
func (g *Gateway) knownDown(v *volume.Volume) code.Set {
	c := g.Cluster()
	if 2*g.sitesReached() <= len(c.LiveSites()) {
		return code.Set{}
	}
	down, _ := g.relay.Health().Trouble(v)
	return down.Union(v.Where(func(id topology.NodeID) bool { return c.Node(id) == nil }))
}

// newLacking has a checker of its own. A write gives up on a site early, and the patrol must not then leave that site alone.
func (g *Gateway) newLacking() func(context.Context, []stripe.Extent) map[stripe.ID]code.Set {
	checker := g.newChecker()
	return func(ctx context.Context, extents []stripe.Extent) map[stripe.ID]code.Set {
		return checker.Look(ctx, []catalog.Stored{{Extents: extents}}, protocol.InIndex, nil).Lacking
	}
}
