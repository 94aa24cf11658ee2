package main

import (
	"context"
	"fmt"
	"io"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/ops/admin"
)

type encryptCmd struct {
	Start bool `xor:"verb" help:"Have the gateways write that data again, in the background."`
	Stop  bool `xor:"verb" help:"End that work. What is encrypted by then stays so."`
	clusterFlags
}

func (*encryptCmd) Help() string {
	return "New data is always encrypted. This counts what is not, or is encrypted with a distrusted key, and says what it would cost " +
		"to write that again. It reads the whole catalog. Once it finds nothing left, it ends the work that --start began.\n\n" +
		example("regrow encrypt --cluster cluster.yaml", "regrow encrypt --start --cluster cluster.yaml")
}

func (c *encryptCmd) Run(ctx context.Context) error {
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	if c.Stop {
		if err := cluster.AskForEncryption(ctx, false); err != nil {
			return err
		}
		return c.print(map[string]any{"running": false}, func(w io.Writer) { fmt.Fprintln(w, "Old data is no longer being encrypted.") })
	}
	var b bars
	x, err := cluster.Exposure(ctx, b.count)
	b.abandon()
	if err != nil {
		return err
	}
	if asked := (x.Asked || c.Start) && x.Exposed > 0; asked != x.Asked {
		if err := cluster.AskForEncryption(ctx, asked); err != nil {
			return err
		}
		x.Asked = asked
	}
	return c.print(x, func(w io.Writer) { printExposure(w, x) })
}

func printExposure(w io.Writer, x *admin.Exposure) {
	if x.Exposed == 0 {
		fmt.Fprintln(w, "Every stored object is encrypted, with a trusted key.")
		return
	}
	row(w, "to encrypt", fmt.Sprintf("%s, in %s of %s", units.Bytes(x.Bytes), units.Count(x.Exposed), units.Plural(x.Versions, "object version")))
	row(w, "between sites", fmt.Sprintf("about %s, for %s", units.Bytes(x.CrossSiteBytes), units.Dollars(x.Dollars)))
	if x.Asked {
		fmt.Fprintln(w, "\nThe job recode writes it again, once all sites have been in for six times `dead_after`. Run this again to see what is left.")
	} else {
		fmt.Fprintln(w, "\nNothing was changed. To write it again, add --start.")
	}
}
