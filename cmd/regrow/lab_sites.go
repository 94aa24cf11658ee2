package main

import (
	"context"
	"os"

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
