package labtest

import (
	"cmp"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/grey"
	"github.com/regrow-archive/regrow/internal/testbed/sim"
)

// Grey gives the rows of `regrow bench slow` for a simulated cluster.
func (c *Cluster) Grey(o grey.Options) *grey.Bench {
	o.Seed = 1 + uint64(Seed(c.t))
	return &grey.Bench{
		Options: o, Cluster: c.Sim.Topology(), Clients: c.Clients, Faults: faults{c.Sim},
		Crossed: func() int64 { return c.Sim.Links().TotalBytes },
	}
}

type faults struct{ *sim.Cluster }

func (f faults) SetCut(from, to topology.SiteID, cut bool) error {
	f.Network.SetCut(from, to, cut)
	return nil
}

func (f faults) SlowDisk(factor float64, names ...string) error {
	for _, name := range names {
		f.Disk(name).SetFactor(cmp.Or(factor, 1))
	}
	return nil
}

func (f faults) Hang(names ...string) error {
	for _, name := range names {
		f.Disk(name).SetHung(true)
	}
	return nil
}
