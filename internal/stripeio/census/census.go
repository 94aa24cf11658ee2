// Package census asks every node, in every site, which slots it holds.
//
// The cluster map normally says that. A census is for when the map is empty, which means either that
// the cluster is new or that its metadata was lost. Only the nodes can tell which.
package census

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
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
	blank    []*topology.Process             // they answered, and hold nothing or are on other disks
	used     bool                            // some node has seen metadata before, so a blank one may have lost its disk
	stamps   map[uint32]*topology.Process    // a node for each
	disks    map[topology.NodeID]uint32      // of those that answered and said which they are on
	since    map[*topology.Process]time.Time // when their disks were first used
	verified map[topology.NodeID]bool        // see Recall
}

// Recall compares the nodes' disks with those on which they were last known to have all that they should. One that is
// on another disk then counts as blank whatever it has taken since, and one on the same does not although it holds nothing.
func (c *Census) Recall(cluster *topology.Cluster, disks map[topology.NodeID]uint32) {
	c.verified = make(map[topology.NodeID]bool)
	for id, now := range c.disks {
		if was, known := disks[id]; known && was == now {
			c.verified[id] = true
		} else if known && !c.Emptied(id) {
			c.blank = append(c.blank, cluster.Node(id))
		}
	}
	c.blank = slices.DeleteFunc(c.blank, func(n *topology.Process) bool { return c.verified[n.ID] })
}

// Foreign says that the nodes hold data or have seen metadata before, and that none of them is on any of these disks.
func (c Census) Foreign(disks map[topology.NodeID]uint32) bool {
	for id, now := range c.disks {
		if disks[id] == now {
			return false
		}
	}
	return (c.used || len(c.Holdings) > 0) && len(c.disks) > 0 && len(disks) > 0
}

// Verified says that a node answered from the disk that Recall was given.
func (c Census) Verified(id topology.NodeID) bool { return c.verified[id] }

// Unchanged says that all of a site's nodes are silent or Verified.
func (c Census) Unchanged(site *topology.Site) bool {
	return !slices.ContainsFunc(site.Nodes, func(n *topology.Process) bool { return !c.verified[n.ID] && !slices.Contains(c.Silent, n) })
}

// Emptied says that a node answered, but may have lost its disk.
func (c Census) Emptied(id topology.NodeID) bool {
	return slices.ContainsFunc(c.blank, func(n *topology.Process) bool { return n.ID == id })
}

// CountEmptied counts those.
func (c Census) CountEmptied() int { return len(c.blank) }

// SilentIn counts a site's nodes that did not answer.
func (c Census) SilentIn(site topology.SiteID) int { return countIn(c.Silent, site) }

// UnheardIn counts those that are silent or Emptied.
func (c Census) UnheardIn(site topology.SiteID) int { return c.SilentIn(site) + countIn(c.blank, site) }

// NewerIn counts a site's nodes whose disks were first used after a time, whatever they have taken since.
func (c Census) NewerIn(site topology.SiteID, t time.Time) (count int) {
	for n, since := range c.since {
		if n.Site == site && since.After(t) {
			count++
		}
	}
	return count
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
	c := Census{stamps: make(map[uint32]*topology.Process), disks: make(map[topology.NodeID]uint32), since: make(map[*topology.Process]time.Time)}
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
		c.disks[n.ID], c.since[n] = state.Disk, time.UnixMilli(state.Since)
		if len(state.Slots) == 0 {
			c.blank = append(c.blank, n)
		}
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

func countIn(nodes []*topology.Process, site topology.SiteID) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(n *topology.Process) bool { return n.Site != site }))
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

// Conclusive is nil if no volume can have escaped a census of all sites. known are the shapes of the volumes that
// were found, or are in a backup: the cluster file says only what new ones look like.
func (c Census) Conclusive(cluster *topology.Cluster, known ...code.Shape) error {
	if err := c.Fits(cluster); err != nil || len(c.Silent) == 0 {
		return err
	}
	shapes := append(slices.Clip(known), cluster.Shape(3))
	for sites := 3; cluster.CopiesUpTo > 0 && sites <= placement.FullWidth(cluster); sites++ {
		shapes = append(shapes, cluster.Shape(sites).Copies())
	}
	lone := c.someInOneSite()
	for _, shape := range shapes {
		// A coded volume fills PerSite nodes in three sites or more. If one site hides it, and one more was erased, it is still seen.
		unheard, enough := c.Silent, 2
		// One whole copy is all the data, and its node may be the silent one among eleven that have lost their disks.
		if shape.Whole() {
			enough = shape.Sites
			if c.used {
				unheard = slices.Concat(c.Silent, c.blank)
			}
			if lone {
				enough-- // since one site's word is not taken for a volume
			}
		}
		var hidden []string
		for _, site := range cluster.Sites {
			if countIn(unheard, site.ID) >= shape.PerSite {
				hidden = append(hidden, site.Name)
			}
		}
		if len(hidden) >= enough {
			return fmt.Errorf("%d nodes do not answer and %d are on empty or other disks, too many in each of the sites %v", len(c.Silent), len(c.blank), hidden)
		}
	}
	return nil
}

// someInOneSite says whether there is a volume of which only one site has shown anything.
func (c Census) someInOneSite() bool {
	first, several := make(map[volume.ID]topology.SiteID), make(map[volume.ID]bool)
	for _, h := range c.Holdings {
		if site, seen := first[h.Slot.Volume]; !seen {
			first[h.Slot.Volume] = h.Node.Site
		} else if site != h.Node.Site {
			several[h.Slot.Volume] = true
		}
	}
	return len(several) < len(first)
}
