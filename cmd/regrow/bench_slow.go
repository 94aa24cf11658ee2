package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/alecthomas/kong"

	"github.com/regrow-archive/regrow/internal/testbed/bench"
	"github.com/regrow-archive/regrow/internal/testbed/bench/grey"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

type benchSlowCmd struct {
	Rows     []string      `arg:"" optional:"" name:"row" help:"Faults to make together, such as site-late=700ms+disk-slow=10 (default: a table of all kinds)."`
	Rate     float64       `default:"200" help:"Requests a second."`
	Duration time.Duration `default:"15s" help:"How long each row's faults last."`
	seedFlag

	lab.Options
	outputFlags
}

func (*benchSlowCmd) Help() string {
	return `Starts a lab with modelled disks, and makes each row's faults under open-loop load. Every read is verified,
and every write is read back. Clients leave the gateways that a fault hits, and retry nothing.

A fault is KIND[=AMOUNT][@SITE]. These take a delay: site-late, nodes-late, node-late, gateway-late, ledger-late and etcd-late.
These take a factor: disk-slow, site-disks-slow, disks-slow and load. These take the bytes a second: node-narrow,
gateway-narrow and site-narrow. A node, gateway, ledger or etcd can be -paused, or -starved, so that it runs a fifth
of the time. The rest are disk-hung, link-cut, link-cut-one-way, link-flaps, site-flaps, site-cut and site-killed.
With many-starved=200ms, a fifth of all nodes and gateways at a time stop again and again, for about so long.
With clients-stay, the gateways that are hit keep their load, which is checked but not timed.

` + example("regrow bench slow", "regrow bench slow site-late=150ms@a ledger-late=2s+link-flaps --json")
}

func (c *benchSlowCmd) Validate() error {
	if !(c.Rate > 0) || c.Duration < 5*time.Second {
		return errors.New("--rate must be above 0, and --duration at least 5s")
	}
	return nil
}

func (c *benchSlowCmd) Run(ctx context.Context, command *kong.Context) (err error) {
	if unset(command, "disk") {
		c.Disk = lab.HDD
	}
	if unset(command, "dead-after") { // so that nothing is rebuilt
		c.DeadAfter = 15 * time.Minute
	}
	rows, err := c.rows()
	if err != nil {
		return err
	}
	o := grey.Usual
	o.Seed, o.Rate, o.During = c.seed(), c.Rate, c.Duration
	var b bars
	var scores []grey.Score
	err = withLab(ctx, c.Options, &b, func(cluster *bench.Cluster) (err error) {
		scores, err = cluster.Slow(ctx, o, rows, b.show)
		return err
	})
	if len(scores) == 0 {
		return err
	}
	return errors.Join(err, c.print(scores, func(w io.Writer) {
		fmt.Fprintln(w, "\n"+grey.Columns)
		for _, s := range scores {
			fmt.Fprintln(w, s)
		}
		fmt.Fprintf(w, "\nEach pair is for GETs and PUTs. Seed %d.\n", o.Seed)
	}))
}

// rows finds a mistake before the lab is started.
func (c *benchSlowCmd) rows() (rows []grey.Row, _ error) {
	o := c.Options
	o.Virtual = true // so that no port is taken
	cluster, err := o.Cluster()
	if err != nil {
		return nil, err
	}
	names := c.Rows
	if len(names) == 0 {
		names = grey.Table
	}
	for _, name := range names {
		row, err := grey.ParseRow(cluster, name)
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}
