package main

import (
	"context"
	"fmt"
	"os"

	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

type labAddSiteCmd struct {
	Name string `arg:"" help:"The new site's name."`
	labFlags
}

func (*labAddSiteCmd) Help() string {
	return "The site is as large as the others, and the command returns once it serves. `regrow drain` retires a site.\n\n" +
		example("regrow lab add-site e --dir /tmp/lab", "regrow drain a --dir /tmp/lab")
}

func (c *labAddSiteCmd) Run(ctx context.Context) error {
	return c.change(func(l *lab.Lab) ([]lab.Process, error) { return l.AddSite(ctx, c.Name, os.Stderr) })
}

// reseatInLab moves a site's members of the metadata elsewhere, if the cluster is a lab. Any other needs machines for them.
func reseatInLab(ctx context.Context, dir string, cluster *admin.Client, site string) error {
	l, err := lab.Open(dir)
	if err != nil {
		return nil
	}
	fmt.Fprintf(os.Stderr, "Moving the etcd members and ledgers of site %s.\n", site)
	return lab.Reseat(ctx, cluster, site, l.Settle)
}

// settleLab is lab.Settle, if the cluster is a lab.
func settleLab(dir string) error {
	l, err := lab.Open(dir)
	if err != nil {
		return nil
	}
	return l.Settle()
}
