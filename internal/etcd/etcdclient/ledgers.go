package etcdclient

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	grpccreds "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

// connectLedgers treats the ledgers as a group's members. One that cannot commit says that it has no leader. A cluster
// of an earlier release has none until it is migrated, and every call then fails.
func connectLedgers(c *topology.Cluster, g *topology.Group, from topology.SiteID, id *pki.Identity, log *slog.Logger) (*Conn, error) {
	ledgers := ledgerRoster(from, id)
	endpoints, err := ledgers(c)
	if err != nil {
		return nil, err
	}
	members, err := endpointsOf(c, c.LogGroup(), from, id)
	if err != nil {
		return nil, fmt.Errorf("connect to etcd group %s: %w", c.LogGroup().Name, err)
	}
	index := slices.IndexFunc(c.Groups, func(o *topology.Group) bool { return o.Name == g.Name })
	prefix := etcdport.LedgerNamespace(stripe.Group(index - 1))
	conn := newConn(topology.LedgersGroup, prefix, endpoints, log)
	conn.router.roster = ledgers
	conn.KV = ledgerapi.NewKV(pb.NewKVClient(conn.router), conn.Client, prefix)
	conn.log = &router{group: c.LogGroup().Name, endpoints: members, roster: etcdRoster(c.LogGroup(), from, id)}
	conn.log.adopt = func(e *endpoint) {
		e.drop = func() { e.conn.Close() }
		context.AfterFunc(conn.Ctx(), e.drop)
	}
	for _, e := range members {
		conn.log.adopt(e)
	}
	return conn, nil
}

// ExamineLog is Examine for the group that orders the ledgers' log, in which only they may try a write.
func (c *Conn) ExamineLog(ctx context.Context) report.Group {
	g, led := c.log.survey(ctx)
	g.Log, g.Quorum = true, led && 2*g.MembersUp > g.Members
	return g
}

// noteLedger adds what only a ledger says. Each may have another quota, so the figures are those of the fullest.
func noteLedger(g *report.Group, name string, state *pb.StatusResponse, header metadata.MD) {
	if state.Leader != 0 { // or its word may be old
		g.Voters = append(g.Voters, access.Voters(header)...)
	}
	for _, why := range state.Errors {
		if state.Leader == 0 {
			g.Troubles = append(g.Troubles, name+": "+why)
		} else {
			g.Untidy = append(g.Untidy, name+": "+why)
		}
	}
	if quota := state.DbSizeQuota; quota > 0 && float64(state.DbSize)/float64(quota) >= float64(g.Used)/float64(max(g.Quota, 1)) {
		g.Used, g.Quota, g.Fullest = state.DbSize, quota, name
	}
}

// Filling says whether the ledgers are 80% full, as the one in use told the last probe.
func (c *Conn) Filling() bool {
	c.router.mu.Lock()
	defer c.router.mu.Unlock()
	return c.router.current != nil && c.router.current.filling
}

func filling(state *pb.StatusResponse) bool {
	return state.DbSizeQuota > 0 && state.DbSizeInUse >= state.DbSizeQuota/10*8
}

// DialLedger makes an idle connection to one ledger's catalog port.
func DialLedger(latest func() *topology.Cluster, from topology.SiteID, id *pki.Identity, name string) (*grpc.ClientConn, error) {
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		c := latest()
		p := c.Process(name)
		if p == nil {
			return nil, errRemoved
		}
		return route.Dial(ctx, c, from, &topology.Process{Site: p.Site, Addr: p.CatalogAddr})
	}
	config := id.Client(name)
	config.ClientSessionCache = nil // which is for its other port
	return etcdport.Dial(name, grpccreds.NewTLS(config), grpc.WithContextDialer(dial), etcdport.Stating(latest().Edition.Formats()))
}

// Raw gives the connection under the client, for a ledger. It has no namespace, repeats no put that may have been
// proposed, and lets a watch end when it moves to another member.
func (c *Conn) Raw() grpc.ClientConnInterface { return c.router }

// Leads says that the member in use had a leader at its last probe.
func (c *Conn) Leads() bool {
	c.router.mu.Lock()
	defer c.router.mu.Unlock()
	return c.router.leads()
}

func (r *router) leads() bool { return r.current != nil && r.current.health >= shunned }
