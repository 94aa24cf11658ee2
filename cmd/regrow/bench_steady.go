package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/testbed/bench"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

type benchSteadyCmd struct {
	Duration   time.Duration `default:"5m" help:"How long to keep the load up."`
	Step       time.Duration `default:"30s" help:"The length of each line of the timeline."`
	Objects    int           `default:"10000" help:"How many objects to write first."`
	ObjectSize units.Size    `default:"16KiB" help:"The size of each." placeholder:"SIZE"`
	WriteRate  float64       `default:"100" help:"Writes a second."`
	DeleteRate float64       `default:"100" help:"Deletes a second."`
	ReadRate   float64       `default:"450" help:"Reads a second."`
	Deletes    string        `default:"scattered" enum:"scattered,oldest" help:"Which objects are deleted: scattered, or oldest."`
	seedFlag

	endpointFlags
	lab.Options
	outputFlags
}

func (*benchSteadyCmd) Help() string {
	return `Writes, deletes and reads small objects at steady rates, and checks every answer. For a lab it also shows
the backlogs and the space held, which should level off. It uses the --endpoint servers or the running lab in
--dir, and deletes what it wrote there. With neither, it starts a lab of its own.

` + example("regrow bench steady --pack-after 20s",
		"regrow bench steady --write-rate 2000 --delete-rate 2000 --read-rate 9000 --duration 2h --endpoint http://s3.example:9000")
}

func (c *benchSteadyCmd) Validate() error {
	if c.Duration <= 0 || c.Step <= 0 || c.ObjectSize <= 0 {
		return errors.New("--duration, --step and --object-size must be above 0")
	}
	if c.Objects < 0 || !(min(c.WriteRate, c.DeleteRate, c.ReadRate) >= 0) || max(c.WriteRate, c.DeleteRate, c.ReadRate) > 1e6 {
		return errors.New("--objects must not be negative, and each rate must be from 0 to a million")
	}
	return nil
}

func (c *benchSteadyCmd) Run(ctx context.Context) error {
	s := bench.Steady{Objects: c.Objects, Length: c.Duration, Step: c.Step, Clean: len(c.Endpoint) > 0 || c.Dir != "", Churn: &load.Churn{
		Seed: c.seed(), Size: int64(c.ObjectSize), WriteRate: c.WriteRate, DeleteRate: c.DeleteRate, ReadRate: c.ReadRate, OldestFirst: c.Deletes == "oldest",
	}}
	var b bars
	defer b.abandon()
	var r *bench.Sustained
	err := c.withServers(ctx, c.Options, &b, func(clients load.Clients, cluster *bench.Cluster) (err error) {
		r, err = bench.Sustain(ctx, clients, cluster, s, b.show)
		return err
	})
	if err != nil {
		return err
	}
	b.end()
	return errors.Join(c.print(r, func(w io.Writer) { printSustained(w, r) }), wrongAnswers(r.Wrong, r.ExampleFailure))
}

func printSustained(w io.Writer, r *bench.Sustained) {
	fmt.Fprintln(w, "\nSECOND\tPUTS, P99\tDELETES, P99\tGETS, P99\tOBJECTS\tHELD\tBACKLOGS")
	served := func(s load.Summary) string { return fmt.Sprintf("%d, %.0f ms", s.Requests-s.Failed-s.Wrong, s.P99) }
	for _, step := range r.Timeline {
		held, backlogs := "-", []string{}
		if step.Overhead > 0 {
			held = fmt.Sprintf("%.2f×", step.Overhead)
		}
		for _, b := range step.Backlogs {
			backlogs = append(backlogs, fmt.Sprintf("%s %d", b.Name, b.Waiting))
		}
		fmt.Fprintf(w, "%.0f\t%s\t%s\t%s\t%d\t%s\t%s\n",
			step.Second, served(step.Writes), served(step.Deletes), served(step.Reads), step.Objects, held, strings.Join(backlogs, ", "))
	}
	fmt.Fprintf(w, "\nSeed %d. %d requests failed and %d answers were wrong. %s\n", r.Seed, r.Failed, r.Wrong, r.ExampleFailure)
}
