package main

import (
	"context"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

type metaCmd struct{ roleFlags }

func (*metaCmd) Help() string {
	return "A new group forms once all its members have started. A member whose folder is empty, damaged or an old " +
		"copy rejoins its group by itself.\n\n" +
		example("regrow meta --cluster /etc/regrow/cluster.yaml --name map-1 --dir /var/lib/regrow/map-1")
}

func (c *metaCmd) Run(ctx context.Context) error { return c.run(ctx, topology.Meta) }
