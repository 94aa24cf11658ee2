package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
)

type billCmd struct{ clusterFlags }

func (*billCmd) Help() string {
	return "The figures are totals that outlast restarts, with each byte at the price that its link had then. " +
		"For a month's, subtract those of a month ago.\n\n" + example("regrow bill", "regrow bill --json --dir /tmp/lab")
}

func (c *billCmd) Run(ctx context.Context) error {
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	s, err := cluster.Bill(ctx, bill.MostNames)
	if err != nil {
		return err
	}
	return c.print(s, func(w io.Writer) {
		fmt.Fprintf(w, "%s have crossed between sites, for %s.\n", units.Bytes(s.Bytes), units.Dollars(s.Dollars))
		if lacks := monitor.Lacks(s); lacks != "" {
			fmt.Fprintln(w, lacks)
		}
		printItems(w, "CAUSE", s.Causes)
		printItems(w, "BUCKET", s.Buckets, bill.Reads, bill.Writes)
		printItems(w, "ACCESS KEY", s.Keys, bill.Reads, bill.Writes)
		printItems(w, "LINK", s.Links, bill.Reads, bill.Writes, bill.Repair)
	})
}

func printItems(w io.Writer, title string, items []bill.Item, causes ...bill.Cause) {
	const shown = 20
	if len(items) == 0 {
		return
	}
	heads := []string{title, "BETWEEN SITES", "COST"}
	for _, cause := range causes {
		heads = append(heads, strings.ToUpper(string(cause)))
	}
	fmt.Fprintln(w)
	row(w, heads...)
	for _, item := range items[:min(shown, len(items))] {
		cells := []string{item.Name, units.Bytes(item.Bytes), units.Dollars(item.Dollars)}
		for _, cause := range causes {
			cells = append(cells, units.Bytes(item.Causes[cause].Bytes))
		}
		row(w, cells...)
	}
	if len(items) > shown {
		fmt.Fprintf(w, "  and %d more, which --json lists\n", len(items)-shown)
	}
}
