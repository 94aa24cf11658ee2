package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/testbed/bench"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

type demoCmd struct {
	Profile string     `default:"local" help:"The code: rs, msr, mbr, hybrid or local."`
	Data    units.Size `help:"How much to store (default: 180 MB a core, up to 1.2 GB)." placeholder:"SIZE"`
	Dir     string     `help:"Keep the lab in this folder (default: a temporary one)." placeholder:"D" type:"path"`
	outputFlags
}

func (*demoCmd) Help() string {
	return "Starts four sites on this machine, stores images, destroys a node and then a rack while clients read, " +
		"and shows what the healing sent between the sites.\n\n" + example("regrow demo", "regrow demo --profile mbr")
}

func (c *demoCmd) Run(ctx context.Context) error {
	o := lab.Defaults()
	o.Profile, o.Dir, o.DeadAfter = c.Profile, c.Dir, 3*time.Second
	cores := runtime.GOMAXPROCS(0)
	work := bench.Workload{
		Seed: seedFlag{}.seed(), Data: cmp.Or(int64(c.Data), min(180e6*int64(cores), 1200e6)),
		Sizes:    load.Sizes{Large: 60e6},
		ReadRate: min(4*float64(cores), 40), Quiet: 2 * time.Second,
	}
	fmt.Fprintf(os.Stderr, "Four sites on this machine, %s apart. Every byte between them passes a meter.\n\n", o.RTT)

	var b bars
	var node, rack *bench.Heal
	err := withLab(ctx, o, &b, func(cluster *bench.Cluster) error {
		trial, err := bench.NewTrial(ctx, cluster, work, b.show)
		if err != nil {
			return err
		}
		if node, err = trial.Fail(ctx, bench.Node, 0); err != nil {
			return err
		}
		if rack, err = trial.Fail(ctx, bench.Rack, 1); err != nil {
			return err
		}
		return trial.Verify(ctx, rack)
	})
	if err != nil {
		return err
	}
	result := map[string]*bench.Heal{"node": node, "rack": rack}
	return errors.Join(c.print(result, func(w io.Writer) { printDemo(w, node, rack) }),
		wrongAnswers(node.WrongReads+rack.WrongReads, node.ExampleFailure+rack.ExampleFailure))
}

func printDemo(w io.Writer, node, rack *bench.Heal) {
	fmt.Fprintf(w, "\nClients made %s reads and checked every byte: %d failed, and %d were wrong.\n",
		units.Count(node.Reads+rack.Reads), node.FailedReads+rack.FailedReads, node.WrongReads+rack.WrongReads)
	if failure := cmp.Or(node.ExampleFailure, rack.ExampleFailure); failure != "" {
		fmt.Fprintln(w, failure)
	}
	fmt.Fprintf(w, "The node's %s came back in %.1f s, and the rack's %s in %.1f s.\n",
		units.Bytes(node.RebuiltBytes), node.HealSeconds, units.Bytes(rack.RebuiltBytes), rack.HealSeconds)

	rows := []struct {
		name string
		code bench.Price
		cost func(*bench.Heal) float64
	}{
		{"Reed-Solomon, whole fragments", node.ReedSolomonCode, func(h *bench.Heal) float64 { return h.ReedSolomon }},
		{"Reed-Solomon, per-site sums", node.ReedSolomonCode, func(h *bench.Heal) float64 { return h.ReedSolomonSums }},
		{"the optimum at this storage", node.Code, func(h *bench.Heal) float64 { return h.Optimum }},
		{"regrow " + node.Profile + ", on the meter", node.Code, func(h *bench.Heal) float64 { return h.CrossSite }},
	}
	total := func(cost func(*bench.Heal) float64) float64 {
		return cost(node)*float64(node.RebuiltBytes) + cost(rack)*float64(rack.RebuiltBytes)
	}
	longest := max(total(rows[0].cost), total(rows[3].cost), 1)
	fmt.Fprintln(w, "\nCODE\tSTORAGE\tSURVIVES\t  NODE\t  RACK\t    IN ALL")
	for _, row := range rows {
		bar := strings.Repeat("█", int(math.Round(20*total(row.cost)/longest)))
		fmt.Fprintf(w, "%s\t%6.2f×\t%8d\t%6.3f\t%6.3f\t%10s %s\n", row.name, row.code.StorageOverhead, row.code.ToleratedFailures,
			row.cost(node), row.cost(rack), units.Bytes(total(row.cost)), bar)
	}
	fmt.Fprintln(w, "\nSTORAGE is the bytes on disk for each byte of data, and SURVIVES is how many nodes may be lost, anywhere.")
	fmt.Fprintln(w, "NODE and RACK are the bytes sent between sites for each byte rebuilt. The last row's traffic is measured,")
	fmt.Fprintln(w, "less the links' idle rate and the clients' own traffic. All else is calculated, for the same losses.")
	fmt.Fprint(w, tour)
}

// tour is also in the README, from which a test runs it.
const tour = `
Next, build the command with "go build ./cmd/regrow". Then start a lab, store a file, lose a node and watch it heal:

    ./regrow lab up --dir /tmp/lab && eval "$(./regrow lab env --dir /tmp/lab)"
    aws --endpoint-url "$AWS_ENDPOINT_URL" s3 mb s3://images
    aws --endpoint-url "$AWS_ENDPOINT_URL" s3 cp regrow s3://images/
    ./regrow lab destroy --dir /tmp/lab a-node001
    ./regrow console --dir /tmp/lab

"./regrow lab down --dir /tmp/lab" stops the lab, and "./regrow plan" gives the bill for a full-size archive.
`
