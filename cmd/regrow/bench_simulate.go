package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

type benchSimulateCmd struct {
	seedFlag
	Faults        int  `help:"Each run goes on until at least so many have struck." default:"1000"`
	Runs          int  `help:"So many runs, with one seed after another, on all cores." default:"1"`
	LocalParities int  `help:"With more than 2, every seed gets profile local with so many parities in each site." default:"2"`
	Log           bool `help:"Print every fault, seal, swap and log line of one run to standard error."`
	outputFlags
}

func (*benchSimulateCmd) Help() string {
	return "Runs the healer's real core in every site of a modelled cluster, while clients write and delete. It injects deaths, flaps, " +
		"hung and failed disks, cuts, lost and late answers and changes of leader, and demands safety throughout and a whole cluster afterwards. " +
		"A seed replays exactly, and so gives the same trace_digest.\n\n" +
		example("regrow bench simulate --seed 1 --runs 100", "regrow bench simulate --seed 7 --log")
}

func (c *benchSimulateCmd) Validate() error {
	if c.Faults < 1 || c.Runs < 1 || c.Log && c.Runs > 1 {
		return errors.New("--faults and --runs must be at least 1, and --log is for one run")
	}
	return nil
}

func (c *benchSimulateCmd) Run(ctx context.Context) error {
	var log io.Writer
	if c.Log {
		log = os.Stderr
	}
	first, outcomes := c.seed(), make([]*simulate.Outcome, c.Runs)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for i := range outcomes {
		runs.Go(func() (err error) {
			outcomes[i], err = simulate.Run(ctx, first+uint64(i), c.LocalParities-code.UsualParities, c.Faults, log)
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return err
	}
	var failures []error
	for _, o := range outcomes {
		if o.Violation != "" {
			failures = append(failures, fmt.Errorf("%s\n  to see it again: regrow bench simulate --seed %d --faults %d --local-parities %d --log",
				o.Violation, o.Seed, c.Faults, c.LocalParities))
		}
	}
	sum := addUp(outcomes)
	return errors.Join(c.print(sum, func(w io.Writer) {
		fmt.Fprintf(w, "Seed %d, %s: %d faults in %s, and %d violations.\n\n", first, sum.Cluster, sum.Faults, units.Seconds(sum.Seconds), len(failures))
		for _, counts := range []map[string]int{sum.ByKind, sum.Rounds} {
			for _, name := range slices.Sorted(maps.Keys(counts)) {
				fmt.Fprintf(w, "%s\t%d\n", name, counts[name])
			}
			fmt.Fprintln(w)
		}
		fmt.Fprintf(w, "%d writes were acknowledged, %d batches sent and %d swaps made.\n", sum.Writes, sum.Batches, sum.Swaps)
		fmt.Fprintf(w, "The trace's digest is %s.\n", sum.TraceDigest)
	}), errors.Join(failures...))
}

func addUp(outcomes []*simulate.Outcome) *simulate.Outcome {
	if len(outcomes) == 1 {
		return outcomes[0]
	}
	sum := &simulate.Outcome{
		Seed: outcomes[0].Seed, Cluster: fmt.Sprint(len(outcomes), " runs"), ByKind: map[string]int{}, Rounds: map[string]int{},
	}
	var digests strings.Builder
	for _, o := range outcomes {
		sum.Faults, sum.Seconds = sum.Faults+o.Faults, sum.Seconds+o.Seconds
		sum.Writes, sum.Batches, sum.Swaps = sum.Writes+o.Writes, sum.Batches+o.Batches, sum.Swaps+o.Swaps
		for name, n := range o.ByKind {
			sum.ByKind[name] += n
		}
		for name, n := range o.Rounds {
			sum.Rounds[name] += n
		}
		digests.WriteString(o.TraceDigest)
		if sum.Violation == "" {
			sum.Violation = o.Violation
		}
	}
	sum.TraceDigest = fmt.Sprintf("%016x", xxh3.HashString(digests.String()))
	return sum
}
