package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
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
	fmt.Fprint(os.Stderr, describeUnreformed(cluster.Cluster().GroupsInUse(), c.Groups, len(from) > 0))
	return c.restore(ctx, recovery.Options{AcceptLoss: c.AcceptLoss}) // also if an earlier run was cut short here
}

// describeUnreformed vouches only for the groups that were looked at: those named, or with no names all whose members regrow runs.
func describeUnreformed(inUse []*topology.Group, named []string, reformed bool) (text string) {
	var external []string
	looked := slices.Clone(named)
	for _, g := range inUse {
		switch {
		case len(named) > 0:
		case len(g.Members) == 0:
			external = append(external, g.Name)
		default:
			looked = append(looked, g.Name)
		}
	}
	if len(external) > 0 {
		text = fmt.Sprintf("Your own etcd has %s, which regrow cannot re-form. If it has lost its majority, recover it with etcd's tools.\n", report.Some(external))
	}
	switch {
	case reformed || len(looked) == 0:
		return text
	case len(named)+len(external) == 0:
		return "Every group has a majority, so none was re-formed.\n"
	}
	return text + fmt.Sprintf("There is a majority in %s, so nothing was re-formed.\n", report.Some(looked))
}
