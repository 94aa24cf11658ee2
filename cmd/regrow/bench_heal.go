package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
	"github.com/regrow-archive/regrow/internal/units"
)

type benchHealCmd struct {
	Scenario   bench.Scenario `default:"node" enum:"node,rack,random" help:"A node, a rack, or a random 40 in 300."`
	Data       units.Size     `default:"8GiB" help:"How much to store first."`
	ObjectSize units.Size     `default:"60MB" help:"The size of a large object."`
	SmallShare float64        `help:"The share of objects that are under 64 KiB, such as 0.7." placeholder:"SHARE"`
	SlowShare  float64        `help:"The share of nodes that are slow throughout, such as 0.02." placeholder:"SHARE"`
	SlowBy     time.Duration  `default:"500ms" help:"By how much they delay each request."`
	ReadRate   *float64       `help:"Range reads a second (default: 12.5 a core, up to 400)." placeholder:"N"`
	WriteRate  float64        `default:"2" help:"Writes a second."`
	WriteSize  units.Size     `default:"4MB" help:"The size of those writes."`
	Cold       bool           `help:"Take the fragments out of the page cache before the loss, and count what the disk reads."`
	Quiet      time.Duration  `default:"3s" help:"The length of each of the four steps that measure the quiet cluster."`
	seedFlag
	lab.Options
	outputFlags
}

func (*benchHealCmd) Help() string {
	return "Starts a lab, loads it, destroys nodes while clients read and write, and verifies everything afterwards. " +
		"The cross-site figure is the link meter's, less the idle rate and the clients' traffic; " +
		"with both rates at 0 it needs no estimate. The lab is always stopped, and its folder is kept only with --dir.\n\n" +
		example("regrow bench heal --scenario rack --profile mbr --data 2GiB",
			"regrow bench heal --scenario random --nodes-per-site 300 --json")
}

func (c *benchHealCmd) Validate() error {
	switch {
	case c.Data <= 0 || c.ObjectSize <= 0 || c.Quiet <= 0:
		return errors.New("--data, --object-size and --quiet must be above 0")
	case c.SmallShare < 0 || c.SmallShare > 1 || c.SlowShare < 0 || c.SlowShare > 0.5:
		return errors.New("--small-share must be from 0 to 1, and --slow-share from 0 to 0.5")
	}
	return nil
}

func (c *benchHealCmd) Run(ctx context.Context) error {
	work := bench.Workload{
		Seed: c.seed(), Data: int64(c.Data), Sizes: load.Sizes{Large: int64(c.ObjectSize), SmallShare: c.SmallShare},
		ReadRate: min(12.5*float64(runtime.GOMAXPROCS(0)), 400), WriteRate: c.WriteRate, WriteSize: int64(c.WriteSize),
		SlowShare: c.SlowShare, SlowBy: c.SlowBy, Quiet: c.Quiet, Cold: c.Cold,
	}
	override(&work.ReadRate, c.ReadRate)

	var b bars
	var heal *bench.Heal
	err := withLab(ctx, c.Options, &b, func(cluster *bench.Cluster) error {
		trial, err := bench.NewTrial(ctx, cluster, work, b.show)
		if err != nil {
			return err
		}
		if heal, err = trial.Fail(ctx, c.Scenario, 0); err != nil {
			return err
		}
		return trial.Verify(ctx, heal)
	})
	if err != nil {
		return err
	}
	return errors.Join(c.print(heal, func(w io.Writer) { printHeal(w, heal) }),
		wrongAnswers(heal.WrongReads, heal.ExampleFailure))
}

// override applies a flag that has no fixed default, if it was given.
func override[T any](value, flag *T) {
	if flag != nil {
		*value = *flag
	}
}

func printHeal(w io.Writer, h *bench.Heal) {
	fmt.Fprintf(w, "\nProfile %s lost %d of %d nodes, which held %s (%s, seed %d).\n\n",
		h.Profile, len(h.Destroyed), h.Nodes, units.Bytes(h.LostBytes), h.Scenario, h.Seed)
	fmt.Fprintf(w, "Rebuilt\t%s in %.2f s, at %s, from %.1f s after the loss\n",
		units.Bytes(h.RebuiltBytes), h.HealSeconds, units.Rate(h.MBPerSecond*1e6), h.DetectSeconds)
	if h.LimitSeconds != nil && *h.LimitSeconds > 0 {
		fmt.Fprintf(w, "The caps allow\t%.2f s, and it took %.2f times that\n", *h.LimitSeconds, h.HealSeconds / *h.LimitSeconds)
	}
	if h.LimitedBy != "" {
		fmt.Fprintf(w, "Limited by\t%s\n", h.LimitedBy)
	}
	fmt.Fprintf(w, "Read p99\t%.0f ms quiet, %.0f ms until the nodes counted as dead, %.0f ms healing (%d reads",
		h.QuietP99, h.DetectingP99, h.HealingP99, h.HealingReads)
	if h.BorrowedReads > 0 {
		fmt.Fprintf(w, " and the %d before them", h.BorrowedReads)
	}
	fmt.Fprintf(w, ")\nReads\t%d, with %d failed and %d wrong\n", h.Reads, h.FailedReads, h.WrongReads)
	fmt.Fprintf(w, "Writes\t%d, with %d failed\n", h.Writes, h.FailedWrites)
	if h.ExampleFailure != "" {
		fmt.Fprintf(w, "Failures\t%s\n", h.ExampleFailure)
	}

	fmt.Fprintln(w, "\nFOR EACH BYTE REBUILT\tBYTES")
	for _, row := range []struct {
		name  string
		bytes float64
	}{
		{"between sites, on the meter", h.CrossSite}, {"  by repair's own counters", h.Counted},
		{"  as planned", h.Planned}, {"  the optimum", h.Optimum},
		{"  Reed-Solomon with per-site sums", h.ReedSolomonSums}, {"  Reed-Solomon", h.ReedSolomon},
		{"inside sites", h.SameSite}, {"on disks", h.Disk},
	} {
		fmt.Fprintf(w, "%s\t%6.3f\n", row.name, row.bytes)
	}
	if r := h.ColdReads; r != nil {
		fmt.Fprintf(w, "read from the device\t%6.3f, in %d requests\n", float64(r.Bytes)/float64(max(h.RebuiltBytes, 1)), r.Requests)
	}
	if h.OverOptimum != nil {
		fmt.Fprintf(w, "the meter over the optimum\t%6.3f times\n", *h.OverOptimum)
	}

	m := h.Meter
	fmt.Fprintf(w, "\nThe links carried %s (etcd's share: %s), less %s idle, %s for clients and %s ± %s of their overhead.\n",
		units.Bytes(m.TotalBytes), units.Bytes(m.MetaBytes), units.Bytes(m.IdleBytes), units.Bytes(m.ClientBytes),
		units.Bytes(m.ClientOverheadBytes), units.Bytes(m.NoiseBytes))
	printUsage(w, h.Roles)
}
