package main

import (
	"context"
	"fmt"
	"io"

	"github.com/regrow-archive/regrow/internal/testbed/bench/keys"
	"github.com/regrow-archive/regrow/internal/units"
)

type benchCatalogCmd struct {
	Keys    int    `help:"How many objects to load." default:"1000000"`
	Groups  int    `help:"How many catalog groups to spread them over." default:"2"`
	Samples int    `help:"How often to time each operation." default:"2000"`
	Project int    `help:"The number of objects to project to." default:"300000000"`
	Dir     string `help:"Where to keep the groups' files meanwhile (default: the temporary folder)." type:"path"`
	outputFlags
}

func (*benchCatalogCmd) Help() string {
	return "Each group is a single etcd member in this process, so replication and links are left out. " +
		"A million objects take about 400 MB of disk and twice that of memory.\n\n" +
		example("regrow bench catalog --keys 10000000")
}

func (c *benchCatalogCmd) Run(ctx context.Context) error {
	var b bars
	r, err := keys.Run(ctx, keys.Options{
		Keys: c.Keys, Groups: c.Groups, Samples: c.Samples, Project: c.Project, Dir: c.Dir, Progress: b.count,
	})
	if err != nil {
		b.abandon()
		return fmt.Errorf("%w; try fewer --keys, or a --dir with more room", err)
	}
	b.end()
	return c.print(r, func(w io.Writer) {
		fmt.Fprintf(w, "Nearly empty, and then loaded with %s objects:\n\n", units.Count(r.Keys))
		fmt.Fprintln(w, "\tP50 MS\tP99 MS\tA SECOND\tLOADED P50\tP99\tA SECOND")
		for i, loaded := range r.Loaded {
			fmt.Fprint(w, loaded.Operation)
			for _, t := range []keys.Timing{r.Empty[i], loaded} {
				fmt.Fprintf(w, "\t%s\t%s\t%s", units.Figure(t.P50), units.Figure(t.P99), units.Count(t.PerSecond))
			}
			fmt.Fprintln(w)
		}
		fmt.Fprintf(w, "\nLatency is for one client, rates for %d, on %d groups of one member.\n", keys.Clients, r.Groups)
		fmt.Fprintf(w, "Restored %s objects a second, and exported %s.\n",
			units.Count(r.RestoredPerSecond), units.Count(r.ExportedPerSecond))
		fmt.Fprintf(w, "An object takes %s of disk and %s of heap in each member.\n",
			units.Bytes(r.DiskPerKey), units.Bytes(r.MemoryPerKey))
		p := r.Projection
		fmt.Fprintf(w, "Projection: %s objects fill %s such groups, with %s of disk and %s of heap in each member.\n",
			units.Count(p.Keys), units.Count(p.Groups), units.Bytes(p.MemberDisk), units.Bytes(p.MemberMemory))
	})
}
