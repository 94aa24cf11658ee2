package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/testbed/bench"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

type benchRestartCmd struct {
	Away time.Duration `default:"15s" help:"How long the rack is without power."`
	seedFlag
	lab.Options
	outputFlags
}

func (*benchRestartCmd) Help() string {
	return "Starts a lab with --full-size, restarts a node, cuts a rack's power for a while, and times each until " +
		"the cluster is healthy. Every node has its true number of slots, whatever the size of the lab.\n\n" +
		example("regrow bench restart --disk hdd", "regrow bench restart --disk hdd --nodes-per-site 300")
}

func (c *benchRestartCmd) Run(ctx context.Context) error {
	var b bars
	var r *bench.Restarts
	c.FullSize = true
	err := withLab(ctx, c.Options, &b, func(cluster *bench.Cluster) (err error) {
		r, err = bench.Restart(ctx, cluster, c.seed(), c.Away, b.show)
		return err
	})
	if err != nil {
		return err
	}
	return c.print(r, func(w io.Writer) {
		fmt.Fprintf(w, "\nFull-size mode: %d nodes list %s stripes that have no bytes, so this shows nothing of the store.\n\n",
			r.Nodes, units.Count(r.Stripes))
		fmt.Fprintln(w, "\tNODES\tSLOTS\tUNTIL HEALTHY\tCPU")
		row := func(name string, ret bench.Return) {
			fmt.Fprintf(w, "%s\t%d\t%d\t%.1f s\t%.0f s\n", name, ret.Nodes, ret.Slots, ret.Seconds, ret.CPUSeconds)
		}
		row("A clean restart", r.Node)
		row("A rack that returns intact", r.Rack)
		fmt.Fprintf(w, "\nThe idle lab's %.1f cores are taken off. The machine's load was %.1f for each core.\n", r.IdleCores, r.MachineLoad)
	})
}
