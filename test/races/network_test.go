package races

import (
	"context"
	"fmt"
	"net"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
	"github.com/regrow-archive/regrow/internal/testbed/sim/etcd"
	"github.com/regrow-archive/regrow/internal/testbed/sim/network"
)

// connect makes the network, and starts etcd and the ledger's store on it.
func (c *cluster) connect() {
	c.network = network.New(c.full.Links, time.Millisecond)
	callers := c.network.Host(siteA)
	c.t.Cleanup(callers.Kill)
	c.full.Network = callers
	dial := grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) { return callers.Dial(ctx, siteA, addr) })

	l, _ := c.listen(siteA)
	c.ledger = ledgertest.ServeOn(c.t, ledgertest.Alone(c.t), l, dial)

	l, host := c.listen(siteA)
	go etcd.ServeAlone(c.ctx, c.network, host, l)
	var err error
	c.etcd, err = clientv3.New(clientv3.Config{Endpoints: []string{l.Addr().String()}, DialOptions: []grpc.DialOption{dial}, Logger: zap.NewNop()})
	c.must(err)
	c.t.Cleanup(func() { c.etcd.Close() })
	c.eventually("etcd has a leader", func() bool {
		_, err := c.etcd.Get(c.ctx, "any")
		return err == nil
	})
}

// listen opens a new port on a host of its own. Killing that cuts its connections, as the death of a process does.
func (c *cluster) listen(site topology.SiteID) (net.Listener, *network.Host) {
	host := c.network.Host(site)
	l, err := host.Listen(fmt.Sprint("127.0.0.1:", c.ports.Add(1)))
	c.must(err)
	c.t.Cleanup(host.Kill)
	return l, host
}
