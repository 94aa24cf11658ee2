// Package admin is an operator's side of a cluster. It holds the admin certificate, asks gateways
// how things are, and changes settings in the cluster map.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/control/clock"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	statusLimit = 12 * time.Second
	// nextGatewayAfter is when a status that has not come is asked for in another site as well.
	nextGatewayAfter = 2 * time.Second
	// mostRivals is how many other commands may come first, as when a script drains a rack's nodes all at once.
	mostRivals = 50
)

// Client operates one cluster.
type Client struct {
	// LostKeys of the ring are gone for good, by the operator's word. A restore goes on without what they encrypted.
	LostKeys []stripe.KeyID

	keys     pki.Folder
	held     *edition.Holder
	identity *pki.Identity
	clients  []*wire.Client // by site: an operator reaches each directly
	agreed   atomic.Pointer[clock.Clock]

	mu        sync.Mutex
	preferred string // the last gateway that gave a good answer
}

// Connect opens a client on a pki folder, and has it CatchUp with the cluster. Commands begin with this.
func Connect(ctx context.Context, keys pki.Folder) (*Client, error) {
	c, err := OpenOffline(keys)
	if err != nil {
		return nil, err
	}
	err = c.CatchUp(ctx)
	if err := cmp.Or(c.Cluster().CheckFormat(), err); err != nil { // or the command would store what the cluster's release cannot read
		c.Close()
		return nil, err
	}
	return c, nil
}

// OpenOffline reads the topology and the admin certificate in a pki folder, and connects to nothing. Its topology may be out of
// date. It is for commands that must work while the cluster does not, and that find the latest topology in a way of their own.
func OpenOffline(keys pki.Folder) (*Client, error) { return OpenAs(keys, topology.Admin) }

// OpenAs is OpenOffline with the certificate of that role. The console's is good for Status alone.
func OpenAs(keys pki.Folder, role topology.Role) (*Client, error) {
	held, err := edition.Open(keys, "", slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	c := &Client{keys: keys, held: held}
	if c.identity, err = pki.Load(keys, string(role)); err != nil {
		return nil, err
	}
	for site := range topology.SiteID(topology.MaxSiteIDs) { // a later edition may have more
		c.clients = append(c.clients, wire.NewClient(c.Cluster, site, c.identity))
	}
	return c, nil
}

// Close ends the idle connections.
func (c *Client) Close() {
	for _, client := range c.clients {
		client.Close()
	}
}

// Cluster is the latest topology that the client has seen.
func (c *Client) Cluster() *topology.Cluster { return c.held.Cluster() }

// Status polls every node now. It prefers the word of a gateway that reaches most of the sites.
func (c *Client) Status(ctx context.Context, detail bool) (*report.Status, error) {
	had := c.Cluster()
	s, err := c.askGateways(ctx, detail)
	if err != nil && c.learnsLater(ctx, had) {
		s, err = c.askGateways(ctx, detail)
	}
	if err != nil {
		err = cmp.Or(c.Cluster().CheckFormat(), err)
	} else {
		s.Add(report.Expiring("this command or console", c.identity.FirstNotAfter(c.Cluster()), time.Now())...)
		if topology.Version(s.Topology) > c.Cluster().Edition.Version {
			c.Trade(ctx)
		}
	}
	return s, err
}

func (c *Client) askGateways(ctx context.Context, detail bool) (*report.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	var mu sync.Mutex
	var best *report.Status // of those that reach too few sites
	s, err := failover.Hedged(ctx, c.gateways(), nextGatewayAfter, func(ctx context.Context, g *topology.Process) (*report.Status, error) {
		s, err := protocol.Status.Call(ctx, c.clients[g.Site], wire.Control, g, &protocol.StatusRequest{Detail: detail})
		if err != nil {
			return nil, err
		} else if c.most(reached(s)) {
			c.prefer(g)
			return s, nil
		}
		mu.Lock()
		defer mu.Unlock()
		if best == nil || seesMore(s, best) {
			best = s
		}
		return nil, errors.New("it reaches too few sites")
	})
	switch {
	case err == nil:
		return s, nil
	case best != nil:
		return best, nil
	}
	return nil, fmt.Errorf("no gateway answers (%w); check that the cluster is running", err)
}

// seesMore compares two gateways' words. Where no healer can lead, they differ only in the sites that they are in touch with.
func seesMore(a, b *report.Status) bool {
	return cmp.Or(reached(a)-reached(b), len(a.Neighbours(a.SeenFrom))-len(b.Neighbours(b.SeenFrom))) > 0
}

func reached(s *report.Status) (sites int) {
	for _, site := range s.Sites {
		if site.Reachable {
			sites++
		}
	}
	return sites
}

func (c *Client) prefer(g *topology.Process) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.preferred = g.Name
}

// preferOneThatAnswers is for calls that cannot be made twice at once, and may rightly take long.
func (c *Client) preferOneThatAnswers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	g, err := failover.Hedged(ctx, c.gateways(), nextGatewayAfter, func(ctx context.Context, g *topology.Process) (*topology.Process, error) {
		_, err := protocol.Time.Call(ctx, c.via(g.Site), wire.Control, g, new(wire.Empty))
		return g, err
	})
	if err == nil {
		c.prefer(g)
	}
}

// gateways begins with the preferred one, and then takes one of each site in turn.
func (c *Client) gateways() (all []*topology.Process) {
	rank := make(map[*topology.Process]int)
	for _, site := range c.Cluster().Sites {
		for i, g := range site.Gateways {
			all, rank[g] = append(all, g), i
		}
	}
	slices.SortStableFunc(all, func(a, b *topology.Process) int { return rank[a] - rank[b] })
	c.mu.Lock()
	defer c.mu.Unlock()
	i := max(0, slices.IndexFunc(all, func(g *topology.Process) bool { return g.Name == c.preferred }))
	return failover.From(all, i)
}

// NodeState asks one node what its healer would.
func (c *Client) NodeState(ctx context.Context, node string) (*protocol.NodeState, error) {
	p := c.Cluster().Process(node)
	if p == nil {
		return nil, fmt.Errorf("the topology has no node named %q", node)
	}
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	return protocol.PollNode.Call(ctx, c.clients[p.Site], wire.Control, p, new(protocol.NodePoll))
}

// withMap runs an idempotent f from each site in turn until it works, since one may be cut off.
func (c *Client) withMap(ctx context.Context, f func(topology.SiteID, *clientv3.Client) error) (err error) {
	for _, site := range c.Cluster().LiveSites() {
		err = c.withMapFrom(ctx, site.ID, f)
		if err == nil || ctx.Err() != nil || errors.Is(err, topology.ErrStamp) || errors.Is(err, errOvertaken) {
			return err
		}
	}
	return fmt.Errorf("%w; check that most of the map's members are running", err)
}

func (c *Client) withMapFrom(ctx context.Context, site topology.SiteID, f func(topology.SiteID, *clientv3.Client) error) error {
	etcd, err := c.dial(c.Cluster().Groups[0], site)
	if err != nil {
		return err
	}
	defer etcd.Close()
	if err := clustermap.CheckStamp(ctx, etcd, c.Cluster()); err != nil {
		return err
	}
	return f(site, etcd)
}

// decide runs f on the latest map, and again if another operator's change came between that and what f writes.
func (c *Client) decide(ctx context.Context, f func(*clientv3.Client, *clustermap.Snapshot) error) error {
	return c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) error {
		for tries := 1; ; tries++ {
			m, err := clustermap.Load(ctx, etcd)
			if err != nil {
				return err
			} else if !m.Edition.Same(c.Cluster().Edition) && !c.held.Supersedes(m.Edition) {
				return fmt.Errorf("%w; run this again", errOvertaken)
			}
			err = f(etcd, m)
			if !errors.Is(err, clustermap.ErrChanged) || m.Fenced != "" || tries == mostRivals {
				return err
			}
		}
	})
}

func (c *Client) dial(g *topology.Group, from topology.SiteID) (*clientv3.Client, error) {
	return etcdclient.Dial(c.Cluster(), g, from, c.identity, slog.New(slog.DiscardHandler))
}
