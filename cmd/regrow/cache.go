package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/gateway/diskcache"
	"github.com/regrow-archive/regrow/internal/ops/admin"
)

type cacheCmd struct {
	Status cacheStatusCmd `cmd:"" default:"withargs" log:"no" help:"Show each gateway's hits and misses."`
	Fetch  cacheFetchCmd  `cmd:"" help:"Fetch objects into a site's disk cache, ahead of a job."`
}

func (*cacheCmd) Help() string {
	return example("regrow cache status", "regrow cache fetch imagery/2027/ --site north")
}

type cacheStatusCmd struct{ clusterFlags }

func (*cacheStatusCmd) Help() string {
	return "Each gateway counts from its last start, and only the bytes that its site's nodes lack.\n\n" + example("regrow cache status --json")
}

func (c *cacheStatusCmd) Run(ctx context.Context) error {
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	caches, err := cluster.Caches(ctx)
	if err != nil {
		return err
	}
	return c.print(caches, func(w io.Writer) {
		row(w, "GATEWAY", "HITS", "FROM MEMORY", "FROM DISK", "MISSED", "MEMORY", "DISK", "USED", "TROUBLE")
		for _, g := range caches.Gateways {
			hit := g.MemoryHitBytes + g.DiskHitBytes
			row(w, g.Name, fmt.Sprintf("%.0f%%", 100*float64(hit)/float64(max(1, hit+g.MissedBytes))),
				units.Bytes(g.MemoryHitBytes), units.Bytes(g.DiskHitBytes), units.Bytes(g.MissedBytes),
				units.Bytes(g.MemoryBytes), units.Bytes(g.Disk.Bytes), units.Bytes(g.Disk.UsedBytes), g.Disk.Trouble)
		}
		if len(caches.Silent) > 0 {
			fmt.Fprintf(w, "\nNo answer from %s.\n", strings.Join(caches.Silent, ", "))
		}
	})
}

type cacheFetchCmd struct {
	Within string        `arg:"" name:"bucket[/prefix]" help:"What to fetch."`
	Site   []string      `required:"" help:"The sites in which the job will read."`
	For    time.Duration `default:"24h" help:"How long nothing else may push the objects out, up to 30 days."`
	clusterFlags
}

func (*cacheFetchCmd) Help() string {
	return "What each site lacks crosses the links once, at a client's priority, and takes the place of the least popular blocks. " +
		"It exits with 1, after printing its result, if some did not fit.\n\n" + example("regrow cache fetch imagery/2027/ --site north --for 48h")
}

func (c *cacheFetchCmd) Run(ctx context.Context) error {
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	p := admin.Prefetch{Hold: c.For}
	p.Bucket, p.Prefix, _ = strings.Cut(strings.TrimPrefix(c.Within, "s3://"), "/")
	switch {
	case p.Bucket == "":
		return fmt.Errorf("%q names no bucket; write it as BUCKET or BUCKET/PREFIX", c.Within)
	case c.For <= 0 || c.For > diskcache.LongestHold:
		return fmt.Errorf("--for is %v; use a time of up to 30 days", c.For)
	case cluster.Cluster().DiskCacheBytes == 0:
		return errors.New("the gateways have no disk cache; set disk_cache in the cluster file, or --disk-cache for a new lab")
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(c.Site))) {
		site := cluster.Cluster().Site(name)
		if site == nil || len(site.Gateways) == 0 {
			return fmt.Errorf("there is no site %q; `regrow status` shows those that there are", name)
		}
		p.Sites = append(p.Sites, site)
	}
	if len(p.Sites) == 0 {
		return errors.New("--site names no site; `regrow status` shows those that there are")
	}
	var b bars
	defer b.abandon()
	r, err := cluster.Prefetch(ctx, p, func(r admin.Prefetched) { b.count("Fetching objects", int(r.Objects), 0) })
	if errors.Is(err, catalog.ErrNoSuchBucket) {
		return fmt.Errorf("there is no bucket %s; `regrow bucket list` shows those that there are", p.Bucket)
	} else if err != nil && !errors.Is(err, admin.ErrCacheFull) {
		return fmt.Errorf("%w; run it again, and what is held already does not cross again", err)
	}
	b.end()
	stopped := err != nil
	err = c.print(r, func(w io.Writer) {
		fmt.Fprintf(w, "Fetched %s: %s from other sites are held for %v.\n", units.Plural(r.Objects, "object"), units.Bytes(r.HeldBytes), c.For)
	})
	const advice = "fetch less, or raise disk_cache. `regrow cache status` shows a disk in trouble"
	switch {
	case stopped:
		return fmt.Errorf("stopped before the end, since %w; %s", admin.ErrCacheFull, advice)
	case r.LeftOutBytes > 0:
		return fmt.Errorf("%s did not fit; %s", units.Bytes(r.LeftOutBytes), advice)
	}
	return err
}
