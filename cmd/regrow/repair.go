package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/ops/admin"
)

type repairCmd struct {
	Pause  repairPauseCmd  `cmd:"" help:"Stop rebuilding and moving data, unless it is in danger."`
	Resume repairResumeCmd `cmd:"" help:"End a pause."`
	Limit  repairLimitCmd  `cmd:"" help:"Set how fast repair may go in a site, or over the links."`
}

func (*repairCmd) Help() string {
	return example("regrow repair pause", "regrow repair limit 500MB --site a", "regrow repair limit 10Gbit --links")
}

// repairFlags says whose repair a command is about.
type repairFlags struct {
	Site string `help:"Only this site." placeholder:"SITE"`
	clusterFlags
}

func (f repairFlags) where() string {
	if f.Site == "" {
		return "every site"
	}
	return "site " + f.Site
}

func (f repairFlags) pause(ctx context.Context, paused bool, say string) error {
	cluster, err := admin.Connect(ctx, f.keys())
	if err != nil {
		return err
	}
	if err := cluster.PauseRepair(ctx, f.Site, paused); err != nil {
		return err
	}
	return f.print(map[string]any{"repair_paused": paused, "site": f.Site}, func(w io.Writer) { fmt.Fprintf(w, say, f.where()) })
}

// repairPauseCmd leaves the disks to clients. Repair is not paused by default, since stripes then stay short of fragments. Use it
// briefly, when clients must come first. What they gain was not measured. See journal/pause-and-limit.md.
type repairPauseCmd struct{ repairFlags }

func (*repairPauseCmd) Help() string {
	return "Rebuilds, drains and rebalancing stop within seconds, and keep what they have done. Restarted nodes are still compared " +
		"with their peers. Data with a margin under 2 is still rebuilt. The pause lasts until `regrow repair resume`, and " +
		"`regrow status` warns of it.\n\n" + example("regrow repair pause --site a --cluster cluster.yaml")
}

func (c *repairPauseCmd) Run(ctx context.Context) error {
	return c.pause(ctx, true, "Repair is paused in %s, except for data in danger. `regrow repair resume` ends that.\n")
}

type repairResumeCmd struct{ repairFlags }

func (*repairResumeCmd) Help() string {
	return "A limit stays as it is.\n\n" + example("regrow repair resume --cluster cluster.yaml")
}

func (c *repairResumeCmd) Run(ctx context.Context) error {
	return c.pause(ctx, false, "Repair goes on in %s.\n")
}

// repairLimitCmd slows repair down inside a site. There is no limit by default, since it makes heals longer. Set one if a heal hurts
// clients. Repair ran at 0.995 of a limit on real processes; what clients gain was not measured. See journal/pause-and-limit.md.
type repairLimitCmd struct {
	Rate  units.Speed `arg:"" help:"Bytes a second, such as 500MB or 10Gbit. 0 lifts a site's limit, and gives a link the cluster file's share."`
	Links bool        `help:"Set the budget of the links between sites instead."`
	From  string      `help:"With --links: only those from this site." placeholder:"SITE"`
	To    string      `help:"With --links: only those to this site." placeholder:"SITE"`
	repairFlags
}

func (*repairLimitCmd) Help() string {
	return "A site's limit counts the bytes that are rebuilt or moved there. The disks read about ten times as many. It does not hold " +
		"for data with a margin under 2, and `regrow status` warns of it. A link's budget counts the bytes that cross it, and always " +
		"holds. Both act at once, and last. Clients go first whatever they are.\n\n" +
		example("regrow repair limit 500MB --site a --cluster cluster.yaml", "regrow repair limit 20MB --links --from a --to b --dir /tmp/lab")
}

func (c *repairLimitCmd) Validate() error {
	if c.Links && c.Site != "" || !c.Links && c.From+c.To != "" {
		return errors.New("choose links with --links, --from and --to, or a site with --site")
	}
	return nil
}

func (c *repairLimitCmd) Run(ctx context.Context) error {
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	rate := int64(c.Rate)
	result := map[string]any{"repair_limit": rate, "site": c.Site}
	if c.Links {
		result, err = map[string]any{"repair_budget": rate, "from": c.From, "to": c.To}, cluster.SetBudget(ctx, c.From, c.To, rate)
	} else {
		err = cluster.LimitRepair(ctx, c.Site, rate)
	}
	if err != nil {
		return err
	}
	return c.print(result, func(w io.Writer) {
		switch {
		case c.Links && rate == 0:
			fmt.Fprintln(w, "Repair is back to the cluster file's share of each of those links.")
		case c.Links:
			fmt.Fprintf(w, "Repair may send %s over each of those links.\n", units.Rate(rate))
		case rate == 0:
			fmt.Fprintf(w, "The limit on repair is lifted in %s.\n", c.where())
		default:
			fmt.Fprintf(w, "Repair may rebuild or move %s in %s, and more of data in danger.\n", units.Rate(rate), c.where())
		}
	})
}
