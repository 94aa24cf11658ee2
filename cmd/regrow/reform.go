package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
)

type reformCmd struct {
	Groups []string `arg:"" optional:"" help:"The etcd groups' names."`
	All    bool     `help:"Every group that has lost its majority."`
	lossFlag
	clusterFlags
}

func (*reformCmd) Help() string {
	return "Of the group's members that run, the one that knows most starts it again. The others, and the lost ones when " +
		"they return, give up their old logs for good and join it. A restore then adds what that member had missed, from the " +
		"nodes. A group that still has a majority is left alone. See docs/recovery.md.\n\n" +
		example("regrow reform map", "regrow reform --all")
}

func (c *reformCmd) Run(ctx context.Context) error {
	if c.All == (len(c.Groups) > 0) {
		return errors.New("name the groups, or say --all")
	}
	cluster, err := admin.OpenOffline(c.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	from, err := cluster.Reform(ctx, c.Groups)
	for _, group := range slices.Sorted(maps.Keys(from)) {
		fmt.Fprintf(os.Stderr, "Re-formed %s from %s.\n", group, from[group])
	}
	if err != nil {
		return fmt.Errorf("%w; it is safe to run this again", err)
	}
	if len(from) == 0 {
		fmt.Fprintln(os.Stderr, "Every group has a majority, so none was re-formed.")
	}
	return c.restore(ctx, recovery.Options{AcceptLoss: c.AcceptLoss}) // also if an earlier run was cut short here
}
