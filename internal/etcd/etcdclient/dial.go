// Package etcdclient connects to a group that has etcd's API: the cluster's own etcd members, the user's, or the ledgers.
// It probes the members, sends each call to the best one, and can tell how the group is. Connect has the rules.
package etcdclient

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/url"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/namespace"
	"google.golang.org/grpc"
	grpccreds "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

// Conn is a client of a group that can also tell how the group is.
type Conn struct {
	*clientv3.Client
	router *router
	log    *router // of the ledgers' log group, if the client is theirs. It only examines, and so probes nothing

	lastTrial atomic.Pointer[time.Time] // when ledgers last took one
}

// Dial is Connect for a caller that only uses the keys.
func Dial(
	c *topology.Cluster, g *topology.Group, from topology.SiteID, id *pki.Identity, log *slog.Logger,
) (*clientv3.Client, error) {
	conn, err := Connect(c, g, from, id, log)
	if err != nil {
		return nil, err
	}
	return conn.Client, nil
}

// Connect returns a client of a group, confined to the keys of this cluster and group. It does not wait for
// a connection. The client has KV, Watcher and Lease, and no other of etcd's services.
//
// It uses a member in its own site while one has a leader, and another member meanwhile. Reads and watches
// move with it. A write that may have reached a member is never sent again: after an error, its outcome is
// unknown. So it stays with a silent member for 12 s, and a caller that can safely repeat it sets a shorter deadline.
// When for 4 s no member has named a leader, all but serializable reads fail with code Unavailable.
// While members are only late, as when their disks stall, reads and unsent writes wait up to 20 s longer.
// A member that is late, or takes over a second to get its leader's answer, is used only while there is no better one.
//
// Values are stored with a checksum after them. Callers never see it, but it takes part in comparisons of
// values by "<" and ">", so these are exact only where neither value is a prefix of the other, or the
// stored one is the longer.
//
// The ledgers stand for the members of each of the catalog's groups. Their values need no checksum, and a write
// leaves a silent one as soon as another is prompt.
func Connect(c *topology.Cluster, g *topology.Group, from topology.SiteID, id *pki.Identity, log *slog.Logger) (*Conn, error) {
	if g.Name != topology.MapGroup {
		return connectLedgers(c, g, from, id, log)
	}
	return ConnectEtcd(c, g, from, id, log)
}

// ConnectEtcd is Connect to the group's own etcd, even if that only orders the ledgers' log.
func ConnectEtcd(c *topology.Cluster, g *topology.Group, from topology.SiteID, id *pki.Identity, log *slog.Logger) (*Conn, error) {
	endpoints, err := endpointsOf(c, g, from, id)
	if err != nil {
		return nil, fmt.Errorf("connect to etcd group %s: %w", g.Name, err)
	}
	conn := newConn(g.Name, etcdport.Namespace(c, g), endpoints, log)
	conn.router.roster = etcdRoster(g, from, id)
	return conn, nil
}

func newConn(group, prefix string, endpoints []*endpoint, log *slog.Logger) *Conn {
	client := clientv3.NewCtxClient(context.Background())
	conn := newRouter(client.Ctx(), group, endpoints, log)
	client.KV = namespace.NewKV(clientv3.NewKVFromKVClient(pb.NewKVClient(conn), client), prefix)
	client.Watcher = namespace.NewWatcher(clientv3.NewWatchFromWatchClient(pb.NewWatchClient(conn), client), prefix)
	client.Lease = namespace.NewLease(clientv3.NewLeaseFromLeaseClient(pb.NewLeaseClient(conn), client, etcdport.PingEvery), prefix)
	return &Conn{Client: client, router: conn}
}

// Follow has the client use the members of the latest topology, and no others, whatever those say.
func (c *Conn) Follow(latest func() *topology.Cluster) {
	c.router.latest.Store(&latest)
	if c.log != nil {
		c.log.latest.Store(&latest)
	}
}

// endpointsOf makes idle connections.
func endpointsOf(c *topology.Cluster, g *topology.Group, from topology.SiteID, id *pki.Identity) ([]*endpoint, error) {
	var endpoints []*endpoint
	for _, p := range g.Members {
		conn, err := DialMember(c, p, from, id)
		if err != nil {
			return nil, err
		}
		endpoints = append(endpoints, &endpoint{name: p.Name, member: true, local: p.Site == from, conn: conn})
	}
	for _, address := range g.Endpoints {
		u, err := url.Parse(address)
		if err != nil {
			return nil, err
		}
		security := insecure.NewCredentials()
		if u.Scheme != "http" {
			creds, err := etcdport.LoadCredentials(id)
			if err != nil {
				return nil, err
			}
			security = grpccreds.NewTLS(creds.Client(""))
		}
		conn, err := etcdport.Dial(u.Host, security, etcdport.Stating(c.Edition.Formats()))
		if err != nil {
			return nil, err
		}
		endpoints = append(endpoints, &endpoint{name: address, conn: conn})
	}
	return shuffled(endpoints), nil
}

// DialMember makes an idle connection to one member's client port. It has no namespace, and adds no checksums.
func DialMember(c *topology.Cluster, p *topology.Process, from topology.SiteID, id *pki.Identity) (*grpc.ClientConn, error) {
	creds, err := etcdport.LoadCredentials(id)
	if err != nil {
		return nil, err
	}
	dial := func(ctx context.Context, _ string) (net.Conn, error) { return route.Dial(ctx, c, from, p) }
	return etcdport.Dial(p.Name, grpccreds.NewTLS(creds.Client(p.Name)), grpc.WithContextDialer(dial), etcdport.Stating(c.Edition.Formats()))
}

// shuffled spreads a site's clients over its members.
func shuffled(endpoints []*endpoint) []*endpoint {
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	return endpoints
}
