// Package census asks every node, in every site, which slots it holds.
//
// The cluster map normally says that. A census is for when the map is empty, which means either that
// the cluster is new or that its metadata was lost. Only the nodes can tell which.
package census

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/fence"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	pollLimit   = 3 * time.Second
	pollsAtOnce = 32 // in each site
)

// Census is what the nodes said.
type Census struct {
	Holdings []Holding
	Silent   []*topology.Process
	stamps   map[uint32]*topology.Process // a node for each
}

// Holding is a slot that is not empty.
type Holding struct {
	Node *topology.Process
	protocol.SlotUsage
}

// Take polls the nodes of some sites. via gives the client by which to reach each.
func Take(ctx context.Context, sites []*topology.Site, via func(topology.SiteID) *wire.Client) Census {
	c := Census{stamps: make(map[uint32]*topology.Process)}
	var mu sync.Mutex
	each(ctx, sites, func(ctx context.Context, n *topology.Process) {
		state, err := protocol.Census.Call(ctx, via(n.Site), wire.Control, n, new(wire.Empty))
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			c.Silent = append(c.Silent, n)
			return
		}
		c.stamps[state.Stamp] = n
		for _, s := range state.Slots {
			c.Holdings = append(c.Holdings, Holding{n, s})
		}
	})
	return c
}

// Testimonies asks the nodes what they know of the metadata's history. Those that do not answer are left out.
func Testimonies(ctx context.Context, sites []*topology.Site, via func(topology.SiteID) *wire.Client) lineage.Testimonies {
	said := make(lineage.Testimonies)
	var mu sync.Mutex
	each(ctx, sites, func(ctx context.Context, n *topology.Process) {
		if t, err := protocol.Witness.Call(ctx, via(n.Site), wire.Control, n, new(protocol.WitnessRequest)); err == nil {
			mu.Lock()
			defer mu.Unlock()
			said[n.ID] = t
		}
	})
	return said
}

// Ask is the fence.Ask of a running process.
func Ask(client *wire.Client) fence.Ask {
	return func(ctx context.Context, n *topology.Process, g lineage.Group, old, later lineage.Token) (*lineage.Testimony, error) {
		return protocol.Witness.Call(ctx, client, wire.Control, n, &protocol.WitnessRequest{Group: g, Old: old, New: later})
	}
}

// SealAll has the nodes refuse all earlier epochs. A write needs every node of its volume, so one that obeys is enough.
func SealAll(ctx context.Context, sites []*topology.Site, via func(topology.SiteID) *wire.Client, e volume.Epoch) {
	each(ctx, sites, func(ctx context.Context, n *topology.Process) {
		protocol.SealAll.Call(ctx, via(n.Site), wire.Control, n, &protocol.SealAllRequest{Epoch: e})
	})
}

func each(ctx context.Context, sites []*topology.Site, call func(context.Context, *topology.Process)) {
	var all sync.WaitGroup
	for _, site := range sites {
		all.Go(func() {
			var calls errgroup.Group
			calls.SetLimit(pollsAtOnce)
			for _, n := range site.Nodes {
				calls.Go(func() error {
					ctx, cancel := context.WithTimeout(ctx, pollLimit)
					defer cancel()
					call(ctx, n)
					return nil
				})
			}
			calls.Wait()
		})
	}
	all.Wait()
}

// SilentIn counts a site's nodes that did not answer.
func (c Census) SilentIn(site topology.SiteID) int {
	return len(slices.DeleteFunc(slices.Clone(c.Silent), func(n *topology.Process) bool { return n.Site != site }))
}

// Fits refuses a cluster file that is not the one with which the nodes' disks were stamped.
func (c Census) Fits(cluster *topology.Cluster) error {
	for stamp, n := range c.stamps {
		if stamp != cluster.Stamp().Digest() {
			return fmt.Errorf("%w: its sites or etcd groups are not those of %s; use the file that the nodes have", topology.ErrStamp, n.Name)
		}
	}
	return nil
}

// Conclusive is nil if no volume can have escaped a census of all sites. A volume fills PerSite
// nodes in each of three sites or more. So if just one site has that many silent nodes, and one
// more was erased, it is still seen. A volume of whole copies escapes if all its few nodes are silent.
func (c Census) Conclusive(cluster *topology.Cluster) error {
	if err := c.Fits(cluster); err != nil {
		return err
	}
	err := c.fewerSites(cluster, 2, cluster.PerSite)
	for sites := 3; cluster.CopiesUpTo > 0 && sites <= placement.FullWidth(cluster); sites++ {
		copies := cluster.Shape(sites).Copies()
		err = cmp.Or(err, c.fewerSites(cluster, sites, copies.PerSite))
	}
	return err
}

// fewerSites is nil unless there are so many sites with so many silent nodes in each.
func (c Census) fewerSites(cluster *topology.Cluster, sites, silent int) error {
	var hidden []string
	for _, site := range cluster.Sites {
		if c.SilentIn(site.ID) >= silent {
			hidden = append(hidden, site.Name)
		}
	}
	if len(hidden) >= sites {
		return fmt.Errorf("%d nodes do not answer, too many in each of the sites %v", len(c.Silent), hidden)
	}
	return nil
}
