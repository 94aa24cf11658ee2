package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/regrow-archive/regrow/internal/ops/admin"
)

type drainCmd struct {
	Names  []string `arg:"" name:"node|rack|site" help:"Nodes, racks as SITE/RACK, or one site."`
	Cancel bool     `help:"Stop draining, and use the nodes or the site again."`
	DryRun bool     `help:"For a site: only show what it would move, and what that would cost."`
	NoWait bool     `help:"For a site: begin the drain, and return."`
	// Force moves what it can off a node. It is off because such a drain may never end. Use it for a failing disk in a site that is
	// short of nodes or room. See journal/bug-drain-too-few-nodes.md.
	Force bool `help:"Drain even if the site has too few nodes or too little room for that to end, as for a failing disk."`
	clusterFlags
}

func (*drainCmd) Help() string {
	return "The node's slots are copied to others in its site, behind any repair. It is refused if the site could not do without the node. Once `regrow status --detail` " +
		"shows it as drained, take it out of the cluster file, `regrow apply` that, and stop it.\n\n" +
		"A site's share of each volume moves to another site. The command shows the price, waits for that, and retires the site. " +
		"It can be broken off and run again. In a lab it also moves the site's etcd members and ledgers. Run it where pki/authority is kept.\n\n" +
		example("regrow drain harbor-node007 --cluster cluster.yaml", "regrow drain harbor/rack3", "regrow drain a --dir /tmp/lab")
}

func (c *drainCmd) Run(ctx context.Context) error {
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	if site := cluster.Cluster().Site(c.Names[0]); site != nil && len(c.Names) == 1 {
		return c.drainSite(ctx, cluster, site)
	} else if c.DryRun {
		return errors.New("--dry-run is for one site; the drain of nodes costs nothing between sites, and --cancel ends it")
	}
	var result admin.Drained
	if c.Cancel {
		result, err = cluster.CancelDrain(ctx, c.Names)
	} else {
		result, err = cluster.Drain(ctx, c.Names, c.Force)
	}
	if err != nil {
		return err
	}
	return c.print(result, func(w io.Writer) {
		if c.Cancel {
			fmt.Fprintf(w, "No longer draining %s.\n", strings.Join(c.Names, ", "))
			return
		}
		fmt.Fprintf(w, "Draining %s. Follow it with `regrow status --watch`.\n", strings.Join(c.Names, ", "))
		for _, note := range result.Notes {
			fmt.Fprintln(w, note)
		}
	})
}
