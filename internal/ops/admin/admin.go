// Package admin is an operator's side of a cluster. It holds the admin certificate, asks gateways
// how things are, and changes settings in the cluster map.
package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	statusLimit = 12 * time.Second
	// nextGatewayAfter is when a status that has not come is asked for in another site as well.
	nextGatewayAfter = 2 * time.Second
)

// Client operates one cluster.
type Client struct {
	cluster  *topology.Cluster
	identity *pki.Identity
	clients  []*wire.Client // by site: an operator reaches each directly

	mu       sync.Mutex
	gateways []*topology.Process // the last that gave a good answer first
}

// Open reads a cluster file and the admin certificate beside it. It connects to nothing yet.
func Open(clusterFile string) (*Client, error) { return OpenAs(clusterFile, topology.Admin) }

// OpenAs is Open with the certificate of that role. The console's is good for Status alone.
func OpenAs(clusterFile string, role topology.Role) (*Client, error) {
	cluster, err := topology.Load(clusterFile)
	if err != nil {
		return nil, err
	}
	c := &Client{cluster: cluster}
	if c.identity, err = pki.Load(clusterFile, string(role)); err != nil {
		return nil, err
	}
	rank := make(map[*topology.Process]int)
	for _, site := range cluster.Sites {
		c.clients = append(c.clients, wire.NewClient(func() *topology.Cluster { return cluster }, site.ID, c.identity))
		for i, g := range site.Gateways {
			c.gateways, rank[g] = append(c.gateways, g), i
		}
	}
	slices.SortStableFunc(c.gateways, func(a, b *topology.Process) int { return rank[a] - rank[b] })
	return c, nil
}

// Close ends the idle connections.
func (c *Client) Close() {
	for _, client := range c.clients {
		client.Close()
	}
}

// Cluster is the cluster file.
func (c *Client) Cluster() *topology.Cluster { return c.cluster }

// Status polls every node now. It prefers the word of a gateway that reaches most of the sites.
func (c *Client) Status(ctx context.Context, detail bool) (*report.Status, error) {
	s, err := c.askGateways(ctx, detail)
	if err == nil {
		s.Add(report.Expiring("this command or console", c.identity.Expiry(), time.Now())...)
	}
	return s, err
}

func (c *Client) askGateways(ctx context.Context, detail bool) (*report.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	type answer struct {
		from   *topology.Process
		status *report.Status
		err    error
	}
	c.mu.Lock()
	unasked := slices.Clone(c.gateways)
	c.mu.Unlock()
	answers := make(chan answer, len(unasked))
	var best answer
	for waiting := 0; len(unasked)+waiting > 0; {
		var impatience <-chan time.Time
		if len(unasked) > 0 {
			g := unasked[0]
			unasked, waiting, impatience = unasked[1:], waiting+1, time.After(nextGatewayAfter)
			go func() {
				s, err := protocol.Status.Call(ctx, c.clients[g.Site], wire.Control, g, &protocol.StatusRequest{Detail: detail})
				answers <- answer{g, s, err}
			}()
		}
		select {
		case <-impatience:
		case a := <-answers:
			waiting--
			if reached(a.status) > reached(best.status) || best.status == nil {
				best = a
			}
			if 2*reached(a.status) > len(c.cluster.Sites) {
				c.prefer(a.from)
				return a.status, nil
			}
		}
	}
	if best.status == nil {
		return nil, fmt.Errorf("no gateway answers (%w); check that the cluster is running", best.err)
	}
	return best.status, nil
}

func reached(s *report.Status) (sites int) {
	if s == nil {
		return 0
	}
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
	i := slices.Index(c.gateways, g)
	c.gateways = slices.Concat(c.gateways[i:], c.gateways[:i])
}

// NodeState asks one node what its healer would.
func (c *Client) NodeState(ctx context.Context, node string) (*protocol.NodeState, error) {
	p := c.cluster.Process(node)
	if p == nil {
		return nil, fmt.Errorf("the cluster file has no node named %q", node)
	}
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	return protocol.PollNode.Call(ctx, c.clients[p.Site], wire.Control, p, new(protocol.NodePoll))
}

// Drain starts or ends moving every slot off a node.
func (c *Client) Drain(ctx context.Context, node string, drain bool) error {
	p := c.cluster.Process(node)
	if p == nil || p.Role != topology.Node {
		return fmt.Errorf("the cluster file has no node named %q; `regrow status --detail` lists them", node)
	}
	return c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) error {
		return clustermap.SetDraining(ctx, etcd, p.ID, drain)
	})
}

// withMap runs an idempotent f from each site in turn until it works, since one may be cut off.
func (c *Client) withMap(ctx context.Context, f func(topology.SiteID, *clientv3.Client) error) (err error) {
	for _, site := range c.cluster.Sites {
		var etcd *clientv3.Client
		if etcd, err = c.dial(c.cluster.Groups[0], site.ID); err != nil {
			return err
		}
		if err = clustermap.CheckStamp(ctx, etcd, c.cluster); err == nil {
			err = f(site.ID, etcd)
		}
		etcd.Close()
		if err == nil || ctx.Err() != nil || errors.Is(err, topology.ErrStamp) {
			return err
		}
	}
	return fmt.Errorf("%w; check that most of the map's members are running", err)
}

func (c *Client) dial(g *topology.Group, from topology.SiteID) (*clientv3.Client, error) {
	return meta.Dial(c.cluster, g, from, c.identity, slog.New(slog.DiscardHandler))
}
