package sim

import (
	"context"
	"net"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// firewall drops a process's connections to other sites' nodes, with no answer.
type firewall struct {
	topology.Network
	closed map[string]bool // by address
}

func behindFirewall(n topology.Network, c *topology.Cluster, home topology.SiteID) firewall {
	f := firewall{n, map[string]bool{}}
	for _, p := range c.Processes() {
		f.closed[p.Addr] = p.Role == topology.Node && p.Site != home
	}
	return f
}

func (f firewall) Dial(ctx context.Context, from topology.SiteID, addr string) (net.Conn, error) {
	if f.closed[addr] {
		<-ctx.Done()
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
	}
	return f.Network.Dial(ctx, from, addr)
}
