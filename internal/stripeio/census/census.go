// Package census asks every node, in every site, which slots it holds.
//
// The cluster map normally says that. A census is for when the map is empty, which means either that
// the cluster is new or that its metadata was lost. Only the nodes can tell which.
package census

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/etcd/fence"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	pollLimit   = 3 * time.Second
	pollsAtOnce = 32 // in each site
)

// Census is what the nodes said. See worth for what their answers prove.
type Census struct {
	Holdings []Holding
	Silent   []*topology.Process
	// LastToken is when the map is last known to have worked. The caller sets it, if it knows.
	LastToken time.Time

	asked  []*topology.Site
	disks  map[topology.NodeID]disk     // of those that answered
	roll   *lineage.Roll                // nil if the nodes have none, or do not show it to this caller
	used   bool                         // some node has seen metadata before, so a blank one may have lost its disk
	stamps map[uint32]*topology.Process // a node for each
}

// disk is the one that a node answered from.
type disk struct {
	id     uint32
	since  time.Time // when it was first used
	blank  bool
	damage protocol.Damage
}

// Without gives the census in which a node is silent, for one that has stopped answering since.
func (c Census) Without(n *topology.Process) Census {
	if _, answered := c.disks[n.ID]; answered {
		c.Silent, c.disks = append(slices.Clip(c.Silent), n), maps.Clone(c.disks)
		delete(c.disks, n.ID)
	}
	return c
}

// WithoutForeign gives the census in which the disks of an earlier cluster are silent. They may hold a longer log than its own.
func (c Census) WithoutForeign(said lineage.Testimonies) Census {
	own := said.Cluster(c.asked)
	foreign := func(n *topology.Process) bool { return said[n.ID].Foreign(own) }
	for _, site := range c.asked {
		for _, n := range site.Nodes {
			if foreign(n) {
				c = c.Without(n)
			}
		}
	}
	c.Holdings = slices.DeleteFunc(slices.Clone(c.Holdings), func(h Holding) bool { return foreign(h.Node) })
	return c
}

// PendingLoss says whether the last map that the nodes have heard of had a clustermap.Loss, and whether that may concern the log.
func (c Census) PendingLoss() (pending, ofLog bool) {
	if c.roll == nil {
		return false, false
	}
	return c.roll.Loss, c.roll.LossOfLog
}

// SilentIn counts a site's nodes that did not answer.
func (c Census) SilentIn(site topology.SiteID) int {
	return len(slices.DeleteFunc(slices.Clone(c.Silent), func(n *topology.Process) bool { return n.Site != site }))
}

// Holding is a slot that is not empty.
type Holding struct {
	Node *topology.Process
	protocol.SlotUsage
}

// Take polls the nodes of some sites. via gives the client by which to reach each.
func Take(ctx context.Context, sites []*topology.Site, via func(topology.SiteID) *wire.Client) Census {
	return Of(ctx, sites, func(ctx context.Context, n *topology.Process) (*protocol.Holdings, error) {
		return protocol.Census.Call(ctx, via(n.Site), wire.Control, n, new(wire.Empty))
	})
}

// Of is Take with any way to ask.
func Of(ctx context.Context, sites []*topology.Site, ask func(context.Context, *topology.Process) (*protocol.Holdings, error)) Census {
	c := Census{asked: sites, stamps: make(map[uint32]*topology.Process), disks: make(map[topology.NodeID]disk)}
	var rolls []*lineage.Roll
	var mu sync.Mutex
	each(ctx, sites, func(ctx context.Context, n *topology.Process) {
		state, err := ask(ctx, n)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			c.Silent = append(c.Silent, n)
			return
		}
		c.stamps[state.Stamp], c.used = n, c.used || state.Used
		c.disks[n.ID] = disk{state.Disk, time.UnixMilli(state.Since), len(state.Slots) == 0, state.Damage}
		if state.Roll != nil {
			rolls = append(rolls, state.Roll)
		}
		for _, s := range state.Slots {
			c.Holdings = append(c.Holdings, Holding{n, s})
		}
	})
	c.roll = lineage.LatestRoll(rolls)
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

// Editions gives the nodes' editions that are later than the cluster's own, unchecked, and says how many nodes answered.
func Editions(ctx context.Context, cluster *topology.Cluster, via func(topology.SiteID) *wire.Client) (later []topology.Edition, answered int) {
	var mu sync.Mutex
	each(ctx, cluster.Sites, func(ctx context.Context, n *topology.Process) {
		e, err := protocol.Latest.Call(ctx, via(n.Site), wire.Control, n, &cluster.Edition.EditionID)
		if err != nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		answered++
		if e.Version != 0 && !slices.ContainsFunc(later, e.Same) {
			later = append(later, *e)
		}
	})
	return later, answered
}

// Ask is the fence.Ask of a running process.
func Ask(client *wire.Client, cluster func() topology.ClusterID) fence.Ask {
	return func(ctx context.Context, n *topology.Process, g lineage.Group, old, later lineage.Token) (*lineage.Testimony, error) {
		return protocol.Witness.Call(ctx, client, wire.Control, n, &protocol.WitnessRequest{Group: g, Old: old, New: later, Cluster: cluster()})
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

// Fits refuses a cluster file that is not the one with which the nodes' disks were stamped.
func (c Census) Fits(cluster *topology.Cluster) error {
	for stamp, n := range c.stamps {
		if !cluster.Stamp().Had(stamp) {
			return fmt.Errorf("%w: its sites or etcd groups are not those of %s; use the file that the nodes have", topology.ErrStamp, n.Name)
		}
	}
	return nil
}
