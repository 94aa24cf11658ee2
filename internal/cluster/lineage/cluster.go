package lineage

import (
	"cmp"
	"maps"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// EraFrom gives the first era that is not before an epoch. It begins a second, so ClusterOf finds no id in it.
func EraFrom(e volume.Epoch) Era {
	return Era((e + volume.EpochsPerSecond - 1) / volume.EpochsPerSecond * volume.EpochsPerSecond)
}

// ClusterOf gives the id that a record states, or else the one in its era: 0.1.1 kept an id of ten bits there.
// A cluster that it founded goes on under that id.
func ClusterOf(stated topology.ClusterID, e Era) topology.ClusterID {
	return cmp.Or(stated, topology.ClusterID(e>>8&(1<<10-1)))
}

// WriterOf gives the cluster that wrote a label.
func WriterOf(l stripe.Label) topology.ClusterID {
	if l.Saw == nil {
		return l.Cluster
	}
	return ClusterOf(l.Cluster, Era(l.Saw.At.Era))
}

// Cluster is the one that gave most of the nodes of Quorum sites their last token, or zero unless there is just one such.
func (said Testimonies) Cluster(sites []*topology.Site) (cluster topology.ClusterID) {
	inSites := make(map[topology.ClusterID]int)
	for _, site := range sites {
		votes, voters := make(map[topology.ClusterID]int), 0
		for _, n := range site.Nodes {
			if latest := said[n.ID].latestEra(); latest != 0 {
				votes[ClusterOf(said[n.ID].Cluster, latest)]++
				voters++
			}
		}
		for id, n := range votes {
			if 2*n > voters {
				inSites[id]++
			}
		}
	}
	maps.DeleteFunc(inSites, func(_ topology.ClusterID, n int) bool { return n < Quorum })
	for id := range inSites {
		if len(inSites) == 1 {
			cluster = id
		}
	}
	return cluster
}

// Foreign says that a node's last token is known to be from another cluster than this one.
func (t *Testimony) Foreign(own topology.ClusterID) bool {
	latest := t.latestEra()
	return latest != 0 && own.Foreign(ClusterOf(t.Cluster, latest))
}

func (t *Testimony) latestEra() (latest Era) {
	if t != nil {
		for _, token := range t.Tokens {
			latest = max(latest, token.Era)
		}
	}
	return latest
}
