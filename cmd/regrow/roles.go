package main

import (
	"context"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

type nodeCmd struct{ roleFlags }

func (*nodeCmd) Help() string {
	return "An empty folder is formatted. After every start, the node's slots are compared with their peers'.\n\n" +
		example("regrow node --name a-node001 --dir /srv/regrow/a-node001")
}

func (c *nodeCmd) Run(ctx context.Context) error { return c.run(ctx, topology.Node) }

type gatewayCmd struct{ roleFlags }

func (*gatewayCmd) Help() string {
	return "A gateway stores nothing but the topology and the scheduled backups. On SIGTERM it finishes the requests under way.\n\n" +
		example("regrow gateway --name a-gateway1 --dir /var/lib/regrow/a-gateway1")
}

func (c *gatewayCmd) Run(ctx context.Context) error { return c.run(ctx, topology.Gateway) }

type healerCmd struct{ roleFlags }

func (*healerCmd) Help() string {
	return "A site's healers elect one to lead. The others stand by.\n\n" +
		example("regrow healer --name a-healer1 --dir /var/lib/regrow/a-healer1")
}

func (c *healerCmd) Run(ctx context.Context) error { return c.run(ctx, topology.Healer) }
