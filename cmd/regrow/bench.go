package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/testbed/bench"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

type benchCmd struct {
	Heal     benchHealCmd     `cmd:"" help:"Destroy nodes of a lab under load, and measure the healing."`
	Costs    benchCostsCmd    `cmd:"" help:"Count what each kind of request asks of modelled disks."`
	Restart  benchRestartCmd  `cmd:"" help:"Time a restart and the return of a rack, with the true number of stripes."`
	Catalog  benchCatalogCmd  `cmd:"" help:"Load the catalog with many keys, and compare it with an empty one."`
	Serve    benchServeCmd    `cmd:"" help:"Send verified load to a lab or to any S3 server."`
	Steady   benchSteadyCmd   `cmd:"" help:"Write, delete and read small objects for a long time, and show whether any backlog grows."`
	Overload benchOverloadCmd `cmd:"" help:"Send more than a cluster can serve, and measure what it serves and how soon it recovers."`
	Slow     benchSlowCmd     `cmd:"" help:"Make parts of a lab slow, paused or cut off, and measure what clients feel."`
	Verify   benchVerifyCmd   `cmd:"" help:"Read back every write that bench serve recorded."`
	Faults   benchFaultsCmd   `cmd:"" help:"Break a lab under load, and check every promise against what clients saw."`
	Project  benchProjectCmd  `cmd:"" help:"Project the time to heal at full size, by simulation."`
	Simulate benchSimulateCmd `cmd:"" help:"Run the healer in a seeded model of a cluster, under thousands of faults."`
}

func (*benchCmd) Help() string {
	return example("regrow bench heal --scenario rack", "regrow bench serve --preset ranges")
}

const benchBucket = "regrow-bench"

// seedFlag makes each run's data fresh, unless a run is to be repeated.
type seedFlag struct {
	Seed uint64 `help:"Decides the data, the requests and the failures (default: a random one)." placeholder:"N"`
}

func (f seedFlag) seed() uint64 {
	if f.Seed != 0 {
		return f.Seed
	}
	return 1 + rand.Uint64N(1e9)
}

// withLab runs work on a lab of its own, and always stops that lab. Without a folder it uses a temporary one.
func withLab(ctx context.Context, o lab.Options, b *bars, work func(*bench.Cluster) error) (err error) {
	hint := "the logs are in " + o.Dir + "/logs"
	if o.Dir == "" {
		hint = "to keep the logs, run it again with --dir"
		if o.Dir, err = os.MkdirTemp("", "regrow-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(o.Dir)) }()
	}
	defer func() {
		b.abandon()
		if ctx.Err() != nil {
			err = errors.New("interrupted")
		} else if err != nil {
			err = fmt.Errorf("%w; %s", err, hint)
		}
	}()

	b.begin("starting %d nodes in %d sites", o.Sites*o.NodesPerSite, o.Sites)
	l, err := lab.Up(ctx, o)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			b.abandon()
		}
		b.begin("stopping the lab")
		err = errors.Join(err, l.Down())
		b.end()
	}()
	c, err := bench.Connect(ctx, l, benchBucket)
	if err != nil {
		return err
	}
	defer c.Close()
	return work(c)
}

// wrongAnswers fails a command whose run got any. Explicit errors are only reported.
func wrongAnswers(count int, example string) error {
	if count == 0 {
		return nil
	}
	return fmt.Errorf("%d answers were wrong, which is a bug in the server; please report it with the seed: %s",
		count, example)
}

const latencyColumns = "SECOND\tREAD P99\tWRITE P99\tHOST'S DISK"

func latencyRow(l bench.Latency) string {
	return fmt.Sprintf("%.1f\t%.0f ms\t%.0f ms\t%.0f ms", l.Second, l.ReadP99, l.WriteP99, l.HostDisk)
}

func printUsage(w io.Writer, roles map[string]bench.Usage) {
	fmt.Fprintln(w, "\nROLE\tPROCESSES\tCPU\tLARGEST PEAK\tSOCKETS")
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		u := roles[role]
		fmt.Fprintf(w, "%s\t%d\t%.1f s\t%s\t%d\n", role, u.Processes, u.CPUSeconds, units.Bytes(u.PeakRSS), u.Sockets)
	}
}

// show is a bench.Progress.
func (b *bars) show(s bench.Stage, done, total int64) { b.advance(stage(s), done, total) }
