package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
	"github.com/regrow-archive/regrow/internal/units"
)

type benchProjectCmd struct {
	Scenario     string        `help:"What dies: one node, one rack, or as many nodes of one site at random." enum:"node,rack,random" default:"rack"`
	Profile      string        `help:"The code." default:"local"`
	NodesPerSite int           `help:"Nodes in each of the four sites." default:"300"`
	RackSize     int           `help:"Nodes in a rack." default:"40"`
	Holds        units.Size    `help:"What each node holds. It is 80% full." default:"15TB"`
	Link         units.Speed   `help:"Each link, of which repair gets half." default:"40Gbit"`
	NodeRate     units.Speed   `help:"What each node's disk has to spare for repair." default:"200MB"`
	JobRate      units.Speed   `help:"What one volume's repair can do with no caps." default:"100MB"`
	Step         time.Duration `help:"Simulated time between decisions." default:"30s"`
	Seed         uint64        `help:"For placement, and for the nodes that die." default:"1"`
	outputFlags
}

func (*benchProjectCmd) Help() string {
	return "This is a projection, not a measurement: the real placement, plans and schedule run on a model of " +
		"disks and links.\n\n" + example("regrow bench project --scenario rack --profile mbr")
}

func (c *benchProjectCmd) Run(context.Context) error {
	if c.RackSize < 1 || c.RackSize > c.NodesPerSite || c.Step <= 0 {
		return fmt.Errorf("--rack-size must be from 1 to --nodes-per-site, and --step above zero")
	}
	const fill = 0.8
	cluster := simulate.Uniform(c.Profile, 4, c.NodesPerSite, c.RackSize, int64(float64(c.Holds)/fill), int64(c.Link))
	order := rand.New(rand.NewPCG(c.Seed, 1)).Perm(c.NodesPerSite)
	var dead []topology.NodeID
	for i := range map[string]int{"node": 1, "rack": c.RackSize, "random": c.RackSize}[c.Scenario] {
		if c.Scenario == "random" {
			i = order[i]
		}
		dead = append(dead, cluster.Sites[0].Nodes[i].ID)
	}
	r, err := simulate.Run(simulate.Setup{
		Cluster: cluster, Seed: c.Seed, Fill: fill, DiskRate: float64(c.NodeRate), JobRate: float64(c.JobRate),
		Step: c.Step, Events: []simulate.Event{{Nodes: dead}},
	})
	if err != nil {
		return err
	}
	return c.print(map[string]any{
		"projection": true, "rebuilt_bytes": int64(r.Rebuilt), "heal_seconds": r.Healed.Seconds(),
		"none_lacks_two_seconds": r.NoneLacksTwo.Seconds(), "cross_site_per_rebuilt": r.CrossSite / r.Rebuilt,
		"disk_per_rebuilt": r.Disk / r.Rebuilt,
	}, func(w io.Writer) {
		fmt.Fprintf(w, "Projected for %s, with %d dead:\n", c.Profile, len(dead))
		fmt.Fprintf(w, "rebuilt\t%s\n", units.Bytes(r.Rebuilt))
		fmt.Fprintf(w, "healed after\t%s\n", units.Seconds(r.Healed.Seconds()))
		fmt.Fprintf(w, "no stripe lacks two after\t%s\n", units.Seconds(r.NoneLacksTwo.Seconds()))
		fmt.Fprintf(w, "for each byte rebuilt\t%.2f across sites, %.1f on disks\n", r.CrossSite/r.Rebuilt, r.Disk/r.Rebuilt)
	})
}
