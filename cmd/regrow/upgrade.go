package main

import (
	"context"
	"fmt"
	"io"

	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/release"
)

type upgradeCmd struct {
	Finish upgradeFinishCmd `cmd:"" help:"Raise the cluster's format, once every process runs the new release."`
}

func (*upgradeCmd) Help() string {
	return "A new release keeps to the cluster's format, and so works beside the release before it, until you finish the upgrade.\n\n" +
		example("regrow upgrade finish --cluster cluster.yaml")
}

type upgradeFinishCmd struct{ clusterFlags }

func (*upgradeFinishCmd) Help() string {
	return "Run it where the authority's key is kept. It changes nothing while some process, other than a dead node, is silent or " +
		"runs a release that is too old. Afterwards such a release is refused, so there is no way back.\n\n" +
		example("regrow upgrade finish --cluster cluster.yaml")
}

func (c *upgradeFinishCmd) Run(ctx context.Context) error {
	cluster, err := admin.OpenOffline(c.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	was, err := cluster.RaiseFormat(ctx)
	if err != nil {
		return err
	}
	now := release.Supported.Newest
	return c.print(map[string]any{"from_format": was, "format": now}, func(w io.Writer) {
		if was == now {
			fmt.Fprintf(w, "The cluster is at format %d already, the newest that regrow %s knows.\n", now, release.Version)
			return
		}
		fmt.Fprintf(w, "The cluster has gone from format %d to %d. Releases that do not know it are now refused.\n", was, now)
	})
}
