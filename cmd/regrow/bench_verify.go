package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/testbed/bench"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

type benchVerifyCmd struct {
	Records []string `arg:"" help:"What bench serve --record wrote." type:"existingfile"`
	Workers int      `default:"32" help:"Requests at once; four times that if small."`
	endpointFlags
	outputFlags
}

func (*benchVerifyCmd) Help() string {
	return `Every acknowledged write must read back exactly, at the first attempt. A write that failed must be
whole or absent. To test power loss, record from a machine that keeps its power, and cut the others'.

` + example("regrow bench serve --preset mix --write-rate 200 --read-rate 0 --duration 5m \\",
		"    --endpoint https://10.1.0.11:9000 --record run.jsonl",
		"regrow bench verify run.jsonl --endpoint https://10.2.0.11:9000")
}

func (c *benchVerifyCmd) Run(ctx context.Context) error {
	if len(c.Endpoint) == 0 {
		return errors.New("name an S3 server with --endpoint")
	}
	clients, err := c.clients()
	if err != nil {
		return err
	}
	var acknowledged, inDoubt []load.Object
	for _, path := range c.Records {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		sure, unsure, err := load.SavedWrites(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("%s is not a whole record of bench serve: %w", path, err)
		}
		acknowledged, inDoubt = append(acknowledged, sure...), append(inDoubt, unsure...)
	}
	if len(acknowledged) == 0 {
		return errors.New("no write was acknowledged, so there is nothing to verify; record another run")
	}

	var b bars
	v := bench.Verify(ctx, clients, acknowledged, inDoubt, c.Workers, b.show)
	b.end()
	return errors.Join(c.print(v, func(w io.Writer) {
		fmt.Fprintln(w, "\nWRITES\tEXACT\tBYTES\tABSENT, AS ALLOWED\tFAILED\tWRONG")
		row := func(name string, s load.Summary, absent int) {
			exact := s.Requests - s.Failed - s.Wrong
			fmt.Fprintf(w, "%s\t%d\t%s\t%d\t%d\t%d\n", name, exact, units.Bytes(s.Bytes), absent, s.Failed, s.Wrong)
		}
		row("acknowledged", v.Acknowledged, 0)
		row("in doubt", v.InDoubt, v.Absent)
	}), v.Err())
}
