package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

type checkCmd struct {
	Within string `arg:"" optional:"" name:"bucket[/prefix]" help:"What to check (default: everything)."`
	// Read also finds rot that the scrub has not reached. It is off because it reads the disks at a client's priority: 4.2 s against
	// 0.6 s for 5,000 small objects in a lab. Use it when you doubt the disks. See journal/catalog-to-disks.md.
	Read bool `help:"Read every fragment to find rot and forgeries, in place of asking the nodes' indexes."`
	clusterFlags
}

func (*checkCmd) Help() string {
	return "The cluster does the same by itself all the time, slowly. No data crosses a link. " +
		"It exits with 1, after printing its result, if an object is unreadable, or out of reach for now. " +
		"In the JSON, on_dead_nodes names the unreadable objects that are not lost if dead nodes return with their disks.\n\n" +
		example("regrow check imagery/2027/", "regrow check --json")
}

func (c *checkCmd) Run(ctx context.Context) error {
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(c.Within, "s3://"), "/")
	if bucket == "" && c.Within != "" {
		return fmt.Errorf("%q names no bucket; write it as BUCKET or BUCKET/PREFIX", c.Within)
	}
	depth := protocol.InIndex
	if c.Read {
		depth = protocol.OnDisk
	}
	var b bars
	defer b.abandon()
	r, err := cluster.Check(ctx, bucket, prefix, depth, func(checked int64) { b.count("Checking objects", int(checked), 0) })
	if errors.Is(err, catalog.ErrNoSuchBucket) {
		return fmt.Errorf("there is no bucket %s; `regrow bucket list` shows those that there are", bucket)
	} else if err != nil {
		return fmt.Errorf("%w; `regrow status` says what is wrong", err)
	}
	b.end()
	err = c.print(r, func(w io.Writer) {
		fmt.Fprintf(w, "Checked %s: %d unreadable, and %d degraded, of which %d out of reach and %d in danger.\n",
			units.Plural(r.Checked, "object"), len(r.Unreadable), len(r.Degraded), len(r.Unreachable), len(r.InDanger))
		printNames(w, "Unreadable", r.Unreadable)
		printNames(w, "Of those, not lost if dead nodes return with their disks", r.OnDeadNodes)
		printNames(w, "Out of reach, but not known to be lost", r.Unreachable)
		printNames(w, "In danger", r.InDanger)
		printNames(w, "Degraded, with margin to spare", slices.DeleteFunc(slices.Clone(r.Degraded), func(name string) bool {
			_, inDanger := slices.BinarySearch(r.InDanger, name)
			_, unreachable := slices.BinarySearch(r.Unreachable, name)
			return inDanger || unreachable
		}))
	})
	if err == nil && len(r.Keyless) > 0 {
		return fmt.Errorf("%s cannot be read, since the gateways lack the keys %v; run `regrow keyring sync` with a copy of pki/keyring that has them",
			units.Plural(len(r.Keyless), "object"), r.MissingKeys)
	} else if err == nil && len(r.Unreadable) > 0 {
		return fmt.Errorf("%s cannot be read; `regrow explain BUCKET/KEY` shows what is missing", units.Plural(len(r.Unreadable), "object"))
	} else if err == nil && len(r.Unreachable) > 0 {
		return fmt.Errorf("%s cannot be reached now; `regrow status` shows the nodes that do not answer", units.Plural(len(r.Unreachable), "object"))
	}
	return err
}

func printNames(w io.Writer, title string, names []string) {
	const shown = 50
	if len(names) > 0 {
		fmt.Fprintf(w, "\n%s\n", title)
	}
	for _, name := range names[:min(shown, len(names))] {
		fmt.Fprintf(w, "  %q\n", name)
	}
	if len(names) > shown {
		fmt.Fprintf(w, "  and %d more, which --json lists\n", len(names)-shown)
	}
}
