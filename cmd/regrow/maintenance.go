package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/maintenance"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/admin"
)

type maintenanceCmd struct {
	Name   string        `arg:"" optional:"" name:"node|rack|site" help:"What to take out. A rack is SITE/RACK. With no name, it lists what is out."`
	For    time.Duration `help:"For how long from now, such as 4h. Give it again to change that." placeholder:"TIME"`
	DryRun bool          `help:"Only say whether it is safe now."`
	End    bool          `help:"End its maintenance now."`
	clusterFlags
}

func (*maintenanceCmd) Help() string {
	return "The nodes take no more writes, and are not rebuilt while they are stopped. It is refused unless data keeps a margin of 2, " +
		"writes go on, and every metadata group keeps its quorum, given what is down or in maintenance already. Once it returns, stop the " +
		"machines. If later deaths put some data in danger, that much is rebuilt. Once the time runs out, they have `dead_after` like any others.\n\n" +
		example("regrow maintenance harbor/rack3 --for 4h --cluster cluster.yaml", "regrow maintenance harbor/rack3 --end", "regrow maintenance mesa --dry-run", "regrow maintenance")
}

func (c *maintenanceCmd) Validate() error {
	switch takes := c.For != 0 || c.DryRun; {
	case c.Name == "" && (takes || c.End):
		return errors.New("name a node, a rack or a site")
	case c.Name != "" && takes == c.End:
		return errors.New("give either --for 4h or --dry-run to begin, or --end")
	case c.For < 0 || c.For > maintenance.Longest:
		return fmt.Errorf("--for is at most %.0fh; for longer, use `regrow drain`", maintenance.Longest.Hours())
	}
	return nil
}

func (c *maintenanceCmd) Run(ctx context.Context) error {
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	switch {
	case c.Name == "":
		return c.list(ctx, cluster)
	case c.End:
		return c.end(ctx, cluster)
	case c.DryRun:
		c.For = 0
	}
	v, err := cluster.Maintain(ctx, c.Name, c.For)
	if err != nil {
		return err
	}
	if !v.Safe {
		err = fmt.Errorf("it is not safe to take %s out now; take out less, let repair finish, or bring back what `regrow status` shows as down or in maintenance", v.Name)
	}
	return errors.Join(c.print(v, func(w io.Writer) { c.show(w, v) }), err)
}

func (c *maintenanceCmd) show(w io.Writer, v maintenance.Verdict) {
	fmt.Fprintf(w, "Without %s (%s), and whatever is out already:\n", v.Name, units.Plural(len(v.Nodes), "node"))
	row(w, "data", fmt.Sprint("a margin of ", v.Margin))
	row(w, "writes", units.Plural(v.WriteSites, "site"))
	for _, g := range v.Groups {
		row(w, "metadata group "+g.Name, fmt.Sprintf("%d of %d members", g.Left, g.Members))
	}
	if len(v.Others) > 0 {
		paragraph(w, "", "These stop with it: "+strings.Join(v.Others, ", ")+". Take any gateway out of its load balancer first.")
	}
	switch {
	case !v.Safe:
		paragraph(w, "", strings.Join(v.Refusals, " "))
	case c.DryRun:
		fmt.Fprintln(w, "That is safe now.")
	default:
		fmt.Fprintf(w, "It is in maintenance for %s, and may be stopped now. When it is back, run `regrow maintenance %s --end`.\n", units.Seconds(c.For.Seconds()), v.Name)
	}
}

func (c *maintenanceCmd) end(ctx context.Context, cluster *admin.Client) error {
	had, err := cluster.EndMaintenance(ctx, c.Name)
	if err != nil {
		return err
	}
	if !had {
		return fmt.Errorf("%s has no maintenance of its own; `regrow maintenance` lists what has", c.Name)
	}
	return c.print(map[string]any{"name": c.Name, "ended": true}, func(w io.Writer) {
		fmt.Fprintf(w, "The maintenance of %s has ended. A node that is still stopped is rebuilt after `dead_after`.\n", c.Name)
	})
}

func (c *maintenanceCmd) list(ctx context.Context, cluster *admin.Client) error {
	s, err := cluster.Status(ctx, false)
	if err != nil {
		return err
	}
	return c.print(map[string]any{"maintenance": append([]report.Window{}, s.Maintenance...)}, func(w io.Writer) {
		if len(s.Maintenance) == 0 {
			fmt.Fprintln(w, "Nothing is in maintenance.")
		}
		for _, window := range s.Maintenance {
			row(w, window.Name, units.Plural(window.Nodes, "node"), units.Seconds(window.SecondsLeft)+" left", "until "+time.UnixMilli(window.Until).Format(time.RFC1123))
		}
	})
}
