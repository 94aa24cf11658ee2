package main

import (
	"context"
	"os"
	"runtime/debug"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/gateway"
	"github.com/regrow-archive/regrow/internal/gateway/s3"
	"github.com/regrow-archive/regrow/internal/healer"
	"github.com/regrow-archive/regrow/internal/meta"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/node"
	"github.com/regrow-archive/regrow/internal/rpc/buffer"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// nodeMemory is where a node's garbage collector starts to work harder, unless GOMEMLIMIT says otherwise.
const nodeMemory = 180 << 20

type nodeCmd struct{ roleFlags }

func (*nodeCmd) Help() string {
	return "An empty folder is formatted. After every start, the node's slots are compared with their peers'.\n\n" +
		example("regrow node --cluster /etc/regrow/cluster.yaml --name a-node001 --dir /srv/regrow/a-node001")
}

func (c *nodeCmd) Run(ctx context.Context) error {
	r, err := c.setup(ctx, topology.Node)
	if err != nil {
		return err
	}
	l, err := c.listen(r.Self.Addr)
	if err != nil {
		return err
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(nodeMemory)
	}
	return node.Run(ctx, l, node.Config{
		Cluster: r.File.Cluster, Self: r.Self, Identity: r.Identity, Dir: c.Dir, Log: r.Log, SetHealth: r.Metrics.SetHealth,
	})
}

type gatewayCmd struct{ roleFlags }

func (*gatewayCmd) Help() string {
	return "A gateway stores nothing. On SIGTERM it finishes the requests under way.\n\n" +
		example("regrow gateway --cluster /etc/regrow/cluster.yaml --name a-gateway1 --dir /var/lib/regrow/a-gateway1")
}

func (c *gatewayCmd) Run(ctx context.Context) error {
	r, err := c.setup(ctx, topology.Gateway)
	if err != nil {
		return err
	}
	clusterMap, objects, hangUp, err := r.metadata()
	if err != nil {
		return err
	}
	defer hangUp()
	face := s3.Options{Catalog: objects, Region: r.File.Cluster().Region, Observe: r.Metrics.S3(), Log: r.Log}
	if face.RootAccess, face.RootSecret, err = pki.RootKey(c.Cluster); err != nil {
		return err
	}
	if cert, key, ok := pki.S3(c.Cluster, c.Name); ok {
		face.CertFile, face.KeyFile = cert, key
	}
	inside, err := c.listen(r.Self.Addr)
	if err != nil {
		return err
	}
	outside, err := c.listen(r.Self.S3Addr)
	if err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		buffer.CollectSooner()
	}
	g := gateway.New(gateway.Config{
		Cluster: r.File.Cluster, Self: r.Self, Identity: r.Identity, Map: clusterMap, S3: face, Log: r.Log,
	})
	r.Metrics.SetHealth(g.Ready)
	r.Metrics.Links(r.File.Cluster().Sites, r.Self.Site, g.Sent)
	return g.Run(ctx, inside, outside)
}

type healerCmd struct{ roleFlags }

func (*healerCmd) Help() string {
	return "A site's healers elect one to lead. The others stand by.\n\n" +
		example("regrow healer --cluster /etc/regrow/cluster.yaml --name a-healer1 --dir /var/lib/regrow/a-healer1")
}

func (c *healerCmd) Run(ctx context.Context) error {
	r, err := c.setup(ctx, topology.Healer)
	if err != nil {
		return err
	}
	clusterMap, objects, hangUp, err := r.metadata()
	if err != nil {
		return err
	}
	defer hangUp()
	l, err := c.listen(r.Self.Addr)
	if err != nil {
		return err
	}
	r.Metrics.SetHealth(func() error { return nil })
	return healer.Run(ctx, l, healer.Config{
		Cluster: r.File.Cluster, Self: r.Self, Identity: r.Identity, Map: clusterMap, Catalog: objects, Log: r.Log,
	})
}

// metadata dials every etcd group.
func (r *role) metadata() (_ *clustermap.Map, _ *catalog.Catalog, hangUp func(), _ error) {
	var clients []*clientv3.Client
	hangUp = func() {
		for _, client := range clients {
			client.Close()
		}
	}
	for _, group := range r.File.Cluster().Groups {
		client, err := meta.Dial(r.File.Cluster(), group, r.Self.Site, r.Identity, r.Log)
		if err != nil {
			hangUp()
			return nil, nil, nil, err
		}
		clients = append(clients, client)
	}
	return clustermap.New(clients[0], r.Log), catalog.New(clients[1:]), hangUp, nil
}
