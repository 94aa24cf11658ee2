package main

import (
	"context"
	"fmt"
	"io"

	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/units"
)

type budgetCmd struct {
	Rate units.Speed `arg:"" help:"Bytes a second, such as 20MB or 10Gbit. 0 goes back to the cluster file's share of each link."`
	From string      `help:"Only links from this site." placeholder:"SITE"`
	To   string      `help:"Only links to this site." placeholder:"SITE"`
	clusterFlags
}

func (*budgetCmd) Help() string {
	return "It takes effect at once, and lasts. Clients still go first.\n\n" +
		example("regrow budget 10Gbit --cluster cluster.yaml", "regrow budget 20MB --from a --to b --dir /tmp/lab")
}

func (c *budgetCmd) Run(ctx context.Context) error {
	cluster, err := admin.Open(c.keys())
	if err != nil {
		return err
	}
	if err := cluster.SetBudget(ctx, c.From, c.To, int64(c.Rate)); err != nil {
		return err
	}
	return c.print(map[string]any{"repair_budget": int64(c.Rate), "from": c.From, "to": c.To}, func(w io.Writer) {
		if c.Rate == 0 {
			fmt.Fprintln(w, "Repair is back to the cluster file's share of each of those links.")
			return
		}
		fmt.Fprintf(w, "Repair may send %s over each of those links.\n", units.Rate(c.Rate))
	})
}
