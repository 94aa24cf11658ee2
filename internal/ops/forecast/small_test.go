package forecast

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// The figures are those that simulations and a store's benchmark gave: see journal/catalog-ceilings.md.

func TestSmallObjectsThatComeAndGoAreBilledAndNeedGateways(t *testing.T) {
	f := tidewater(func(c *topology.Cluster) {
		c.Workload.SmallObjectSize, c.Workload.DeletesPerSecond = 256<<10, 2000
		for _, s := range c.Sites {
			s.Gateways = s.Gateways[:1]
		}
	})
	local := f.Profile("local")
	near(t, "the bytes of one's life", local.Small.CrossSite, 791e3+265e3+2.9e3, 5e3)
	near(t, "their bill", local.Bill.SmallObjects, 998e3+334e3+4e3, 10e3)
	near(t, "repacking", local.Small.RepackingCost, 1760e3, 50e3)
	near(t, "the rest of the bill", local.YearlyCost-local.Bill.SmallObjects, asItIs().Profile("local").YearlyCost, 10e3)
	if s := local.Small; s.Gateways != 6 || s.GatewaysIfScattered < 3*s.Gateways || !warns(f, "and the cluster has 4") || warns(asItIs(), "add gateways") {
		t.Errorf("got %+v, and the warnings %q", s, f.Warnings)
	}
}

func TestLargeDisksOfSmallerObjectsNeedMoreMemory(t *testing.T) {
	near(t, "the index of 14.7 TB of images", asItIs().Profile("local").NodeMemory.IndexBytes, 273e6*14.7/12.5, 20e6)
	var cluster *topology.Cluster
	large := func(c *topology.Cluster) {
		cluster, c.Workload.ObjectSize = c, 21e6
		for _, s := range c.Sites {
			for _, n := range s.Nodes {
				n.Capacity = 30e12
			}
		}
	}
	f := tidewater(large)
	memory := f.Profile("local").NodeMemory
	near(t, "that of 29.4 TB", memory.IndexBytes, 1529e6*29.4/25, 100e6)
	cluster.NodeMemory = int64(memory.LeastBytes)
	if !warns(f, "set node_memory to") || warns(asItIs(), "node_memory") || float64(cluster.NodeShares().Index) < memory.IndexBytes {
		t.Errorf("got %+v, and the warnings %q", memory, f.Warnings)
	}
}
