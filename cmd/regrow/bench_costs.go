package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/regrow-archive/regrow/internal/testbed/bench"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

type benchCostsCmd struct {
	SmallPutRate float64 `default:"128" help:"Small PUTs a second. At Tidewater's peak, one volume gets 640." placeholder:"N"`
	seedFlag
	lab.Options
	outputFlags
}

func (*benchCostsCmd) Help() string {
	return "Starts a lab with modelled disks, sends one kind of request at a time, and reads the disks' counters.\n\n" +
		example("regrow bench costs --node-capacity 64GiB --gateways-per-site 4")
}

func (c *benchCostsCmd) Validate() error {
	if c.SmallPutRate < 1 {
		return errors.New("--small-put-rate must be at least 1")
	}
	return nil
}

func (c *benchCostsCmd) Run(ctx context.Context) error {
	c.Disk, c.Thin = lab.HDD, true
	var b bars
	var costs *bench.Costs
	err := withLab(ctx, c.Options, &b, func(cluster *bench.Cluster) (err error) {
		costs, err = bench.MeasureCosts(ctx, cluster, c.seed(), c.SmallPutRate, b.show)
		return err
	})
	if err != nil {
		return err
	}
	return c.print(costs, func(w io.Writer) {
		fmt.Fprintf(w, "\nACCESSES\na small GET\t%.2f\n", costs.SmallGet)
		fmt.Fprintf(w, "1 MB of an image that came as one PUT\t%.2f\n  that came in parts\t%.2f\n", costs.RangeOfWhole, costs.RangeOfParts)
		fmt.Fprintf(w, "\nSYNCS\na small PUT, at %.0f a second\t%.2f, with a p99 of %.0f ms\n", c.SmallPutRate, costs.SmallPut, costs.SmallPuts.P99)
		fmt.Fprintf(w, "an image of 60 MB, as one PUT\t%.0f\n  in parts, sent together\t%.0f\n  in parts, one at a time\t%.0f\n",
			costs.Image, costs.ImageInParts, costs.ImageInSerialParts)
	})
}
