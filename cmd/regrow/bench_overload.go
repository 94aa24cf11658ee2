package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/testbed/bench"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

type benchOverloadCmd struct {
	Nodes      int           `help:"The normal load is Tidewater's peak for so many nodes (default: the lab's)." placeholder:"N"`
	Saturation float64       `help:"The multiple of the normal load that saturates the cluster (default: search for it)." placeholder:"X"`
	Surges     []float64     `default:"1,2,4" help:"The load of each surge, as a multiple of saturation."`
	Duration   time.Duration `default:"30s" help:"The length of each surge."`
	Rest       time.Duration `default:"20s" help:"How long the normal load runs before and after each."`
	Tries      int           `default:"1" help:"Tries at each request; the AWS SDKs make 3."`
	Timeout    time.Duration `default:"20s" help:"When a client gives a try up."`
	Data       units.Size    `default:"6GB" help:"How much to store first."`
	// DiskFactor is for testing overload of the disks, where the processors would otherwise fill first. See journal/overload.md.
	DiskFactor float64 `help:"With --disk hdd: slow the disks by this factor, so that they are full before the processors are." placeholder:"X"`
	// Begin makes the surges of several client machines coincide. One machine needs no such wait. See journal/real-machines.md.
	Begin int64 `help:"When to start the normal load, so that several machines send together." placeholder:"UNIX-SECONDS"`
	seedFlag

	endpointFlags
	lab.Options
	outputFlags
}

func (*benchOverloadCmd) Help() string {
	return `Sends Tidewater's mix of reads, small writes and images, and adds surges of the same mix. The traffic is
open-loop, every read is verified, and the end of every write is read back. Saturation is the highest load of
which 99 in 100 reads are served within a second.

It starts a lab of its own, which is limited by its disks with --disk hdd, and otherwise by the processors.
Or it uses the --endpoint servers, which should be of one site, and leaves what it wrote there.

` + example("regrow bench overload --disk hdd --disk-factor 2.5 --nodes-per-site 12 --tries 3",
		"regrow bench overload --endpoint https://s3.example --nodes 16 --saturation 2 --surges 4 --json")
}

func (c *benchOverloadCmd) Validate() error {
	switch {
	case len(c.Endpoint) > 0 && c.Nodes == 0:
		return errors.New("--endpoint needs --nodes")
	case c.Data <= 0 || c.Duration <= 0 || c.Rest <= 0 || c.Timeout <= 0 || c.Tries < 1 || c.Nodes < 0:
		return errors.New("--data, --duration, --rest, --timeout, --tries and --nodes must be above 0")
	case c.Saturation != 0 && c.Saturation < 1, len(c.Surges) == 0 || slices.Min(c.Surges) <= 0:
		return errors.New("--saturation must be at least 1, and --surges above 0")
	}
	return nil
}

func (c *benchOverloadCmd) Run(ctx context.Context, command *kong.Context) (err error) {
	o := bench.Overload{
		Seed: c.seed(), Data: int64(c.Data), Nodes: cmp.Or(c.Nodes, c.Sites*c.NodesPerSite), Saturation: c.Saturation,
		Surges: c.Surges, Length: c.Duration, Rest: c.Rest, Retry: load.Retry{Tries: c.Tries, Timeout: c.Timeout},
		Begin: time.Unix(c.Begin, 0),
	}
	var b bars
	defer b.abandon()
	var flooded *bench.Flooded
	if len(c.Endpoint) > 0 {
		var clients load.Clients
		if clients, err = c.connect(ctx); err == nil {
			clients.Balance()
			flooded, err = bench.Flood(ctx, clients, nil, o, b.show)
		}
	} else {
		// The surges write more than the machine could hold, and the links are not what is measured.
		c.Thin, o.Thin, o.SlowDisks = true, true, c.DiskFactor
		if unset(command, "node-capacity") {
			c.NodeCapacity = 64 << 30
		}
		if unset(command, "link") {
			c.Link = 0
		}
		err = withLab(ctx, c.Options, &b, func(cluster *bench.Cluster) (err error) {
			flooded, err = bench.Flood(ctx, cluster.Clients, cluster, o, b.show)
			return err
		})
	}
	if flooded == nil {
		return err
	}
	b.end()
	return errors.Join(err, c.print(flooded, func(w io.Writer) { printFlooded(w, flooded) }),
		wrongAnswers(flooded.Wrong, flooded.ExampleFailure))
}

func printFlooded(w io.Writer, f *bench.Flooded) {
	const columns = "READS\tSMALL WRITES\tIMAGES\tADMITTED READ P99\tREFUSED\tREFUSAL P99\tFAILED\tLARGEST GATEWAY"
	row := func(t bench.Tick) string {
		return fmt.Sprintf("%.0f of %.0f\t%.0f of %.0f\t%.1f of %.1f\t%.0f ms\t%d\t%.0f ms\t%d\t%s",
			t.Goodput.Reads, t.Offered.Reads, t.Goodput.SmallWrites, t.Offered.SmallWrites, t.Goodput.Images, t.Offered.Images,
			t.ReadP99, t.Refused, t.RefusalP99, t.Failed, units.Bytes(t.Memory))
	}
	fmt.Fprintln(w, "\nSECOND\t"+columns)
	for _, t := range f.Timeline {
		fmt.Fprintf(w, "%.0f\t%s\n", t.Second, row(t))
	}
	fmt.Fprintf(w, "\nLOAD\t%s\tNORMAL AFTER\nnormal\t%s\t\n", columns, row(f.Normal.Tick))
	for _, s := range f.Surges {
		recovery := "never"
		if s.Recovery != nil {
			recovery = fmt.Sprintf("%.0f s", *s.Recovery)
		}
		fmt.Fprintf(w, "%gx, from %.0f s\t%s\t%s\n", s.Times, s.Second, row(s.Tick), recovery)
	}
	fmt.Fprintf(w, "\nRates are served and offered, a second. Saturation is %.2f times Tidewater's peak for %d nodes.\n", f.Saturation, f.Nodes)
	fmt.Fprintf(w, "%d images timed out, and %d of those were stored. %d answers were wrong. Seed %d; the machine's load was %.1f a core.\n",
		f.Abandoned, f.StoredInVain, f.Wrong, f.Seed, f.MachineLoad)
}
