package main

import (
	"context"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

type gatewayCmd struct{ roleFlags }

func (*gatewayCmd) Help() string {
	return "A gateway's folder holds the topology, its logs, the bill, any disk cache and a copy of the key ring, which it can fetch again. On SIGTERM it finishes the requests under way.\n\n" +
		example("regrow gateway --name a-gateway1 --dir /var/lib/regrow/a-gateway1")
}

func (c *gatewayCmd) Run(ctx context.Context) error { return c.run(ctx, topology.Gateway) }

type healerCmd struct{ roleFlags }

func (*healerCmd) Help() string {
	return "A site's healers elect one to lead. The others stand by.\n\n" +
		example("regrow healer --name a-healer1 --dir /var/lib/regrow/a-healer1")
}

func (c *healerCmd) Run(ctx context.Context) error { return c.run(ctx, topology.Healer) }

type ledgerCmd struct{ roleFlags }

func (*ledgerCmd) Help() string {
	return "Each ledger keeps the whole catalog, so put its folder on an SSD. A new cluster's ledgers serve once all have started. " +
		"One that starts on an empty or old folder answers nothing until it has caught up with the others.\n\n" +
		example("regrow ledger --name a-ledger1 --dir /var/lib/regrow/a-ledger1")
}

func (c *ledgerCmd) Run(ctx context.Context) error { return c.run(ctx, topology.Ledger) }
