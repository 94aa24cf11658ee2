package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/testbed/bench/keys"
)

type benchCatalogCmd struct {
	Images int `help:"How many images the catalog holds." default:"1000000"`
	// Fill is needed once for a cluster, and is off because the records stay. 10 million took 3.5 minutes: journal/catalog-at-size.md.
	Fill bool `help:"Write their records first."`
	// Whole takes a fifth of the rows. It is off because the aws CLI sends images in parts. Use it to stand for small objects.
	Whole    bool          `help:"The images came in one PUT each, and not in eight parts."`
	Site     string        `help:"The site that this machine is in (default: the first)."`
	Duration time.Duration `help:"How long to keep the load up." default:"60s"`
	Step     time.Duration `help:"The length of each line of the timeline." default:"10s"`
	Commits  float64       `help:"Small PUTs a second." default:"500"`
	Lookups  float64       `help:"Lookups a second." default:"2250"`
	Pages    float64       `help:"Pages of 1,000 keys a second, and as many of 1,000 folders." default:"0.5"`
	Audited  float64       `help:"Stripes a second that the audit goes through." default:"7000"`
	Checked  float64       `help:"Objects a second that the check goes through." default:"3000"`
	clusterFlags
}

func (*benchCatalogCmd) Help() string {
	return "It writes records of data that does not exist, so the cluster must be named lab or bench. " +
		"The default load is one site's quarter of Tidewater's peak: run one in each site.\n\n" +
		example("regrow bench catalog --dir /tmp/lab --fill",
			"regrow bench catalog --cluster bench/cluster.yaml --site mesa --images 10000000 --duration 10m")
}

func (c *benchCatalogCmd) Run(ctx context.Context) error {
	cluster, err := c.applied()
	if err != nil {
		return err
	}
	site := slices.IndexFunc(cluster.Sites, func(s *topology.Site) bool { return s.Name == cmp.Or(c.Site, s.Name) })
	switch {
	case cluster.Name != "lab" && cluster.Name != "bench":
		return fmt.Errorf("the cluster is named %s; make one named bench, which holds nothing that you need", cluster.Name)
	case site < 0:
		return fmt.Errorf("the cluster has no site %s", c.Site)
	case c.Step <= 0:
		return fmt.Errorf("--step is %v; use 10s or so", c.Step)
	}
	identity, err := pki.Load(c.keys(), "admin")
	if err != nil {
		return err
	}
	var groups []*clientv3.Client
	for _, group := range cluster.Groups[1:] {
		client, err := etcdclient.Dial(cluster, group, topology.SiteID(site), identity, slog.New(slog.DiscardHandler))
		if err != nil {
			return err
		}
		defer client.Close()
		groups = append(groups, client)
	}
	images := keys.Catalog{Catalog: catalog.New(groups), Images: c.Images, Whole: c.Whole}
	if c.Fill {
		var b bars
		const stockers = 256
		if err := images.Fill(ctx, stockers, b.count); err != nil {
			b.abandon()
			return err
		}
		b.end()
	}
	load := keys.Load{Commits: c.Commits, Lookups: c.Lookups, Pages: c.Pages, Audited: c.Audited, Checked: c.Checked}
	r, err := images.Run(ctx, load, c.Duration, c.Step)
	if err != nil {
		return fmt.Errorf("%w; if the catalog does not hold %d images yet, add --fill", err, c.Images)
	}
	return c.print(r, func(w io.Writer) { printCatalogRun(w, r) })
}

func printCatalogRun(w io.Writer, r *keys.Result) {
	cells := []string{"p99 in ms"}
	for _, t := range r.Timings {
		cells = append(cells, t.Call)
	}
	row(w, append(cells, "failed")...)
	for _, step := range r.Timeline {
		cells, failed := []string{step.From.Format(time.TimeOnly)}, 0
		for _, t := range step.Timings {
			cells, failed = append(cells, units.Figure(t.P99)), failed+t.Failed
		}
		row(w, append(cells, units.Count(failed))...)
	}
	fmt.Fprintln(w)
	row(w, "in all", "calls", "failed", "p50 ms", "p99", "most")
	for _, t := range r.Timings {
		row(w, t.Call, units.Count(t.Calls), units.Count(t.Failed), units.Figure(t.P50), units.Figure(t.P99), units.Figure(t.Most))
	}
	if r.Failure != "" {
		fmt.Fprintln(w, "\nThe first failure:", r.Failure)
	}
}
