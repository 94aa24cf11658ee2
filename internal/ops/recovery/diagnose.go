package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/meta/fence"
	"github.com/regrow-archive/regrow/internal/rpc/census"
)

// home is the place, among the cluster file's groups, of the one that holds buckets and keys. The map comes before it.
const home = 1

// group is what a restore has found out about one etcd group.
type group struct {
	name          lineage.Group
	history       *lineage.History
	empty, behind bool      // at most one
	named         bool      // by the operator, so its records may be wrong in any way
	savedAt       time.Time // when the records that it starts from were last complete; zero if unknown
}

func (g group) restored() bool { return g.empty || g.behind }

type testimonies lineage.Testimonies

func (c Cluster) fences() []*fence.Group {
	return append([]*fence.Group{clustermap.FenceOf(c.Map)}, c.Catalog.Fences()...)
}

func (r *restore) catalog() []group { return r.groups[home:] }

// restoring says which of the catalog's groups are to be restored.
func (r *restore) restoring() (which []bool) {
	for _, g := range r.catalog() {
		which = append(which, g.restored())
	}
	return which
}

// diagnose finds the groups that are empty or behind, and gives the map as it is now. It does not wait for the
// healers to notice, which may not be running.
func (r *restore) diagnose(ctx context.Context) (*clustermap.Snapshot, error) {
	for _, name := range r.Merge {
		if !slices.ContainsFunc(r.File.Groups, func(g *topology.Group) bool { return g.Name == name }) {
			return nil, fmt.Errorf("the cluster file has no etcd group named %q", name)
		}
	}
	r.Progress("asking the nodes", 0, 0)
	r.said = testimonies(census.Testimonies(ctx, r.File.Sites, r.Via)) // first, or a new token would seem lost
	live, err := clustermap.Load(ctx, r.Map)
	if err != nil {
		return nil, err
	}
	lost, err := r.Catalog.Lost(ctx)
	if err != nil {
		return nil, err
	}
	for i, etcd := range r.fences() {
		g := group{name: lineage.Group(r.File.Groups[i].Name), empty: slices.Concat([]bool{!live.Founded()}, lost)[i]}
		if g.history, err = etcd.Read(ctx, nil); err != nil {
			return nil, fmt.Errorf("reading group %s: %w", g.name, err)
		}
		var ahead int
		for _, t := range r.said {
			if g.history.Lacks(t.Tokens[g.name]) || i < home && live.Lacks(t) {
				ahead++
			}
		}
		g.named = slices.Contains(r.Merge, string(g.name))
		g.behind = !g.empty && (g.named || g.history.Doubt() != "" || ahead >= lineage.Quorum)
		if g.empty {
			g.savedAt, r.report.LostGroups = r.header.Began, append(r.report.LostGroups, string(g.name))
		} else if g.behind {
			r.report.MergedGroups = append(r.report.MergedGroups, string(g.name))
		}
		if g.behind && !g.named {
			g.savedAt = g.history.Confirmed(len(r.File.Sites)).Time()
		}
		r.groups = append(r.groups, g)
	}
	if !slices.ContainsFunc(r.groups, group.restored) {
		return nil, errors.New("no etcd group is empty or behind the nodes; to merge into one all the same, name it with --group")
	}
	return live, nil
}

// freeze stops all changes to what is about to be read: it fences the groups that are behind, and has the nodes
// refuse the writes of gateways that still go by the old map.
func (r *restore) freeze(ctx context.Context) error {
	for i, etcd := range r.fences() {
		if g := r.groups[i]; g.behind {
			if err := etcd.Fence(ctx, g.history.Head.Era, "a restore was asked for, and has not finished"); err != nil {
				return fmt.Errorf("fencing group %s: %w", g.name, err)
			}
		}
	}
	if r.groups[0].restored() {
		census.SealAll(ctx, r.File.Sites, r.Via, r.epoch)
	}
	return nil
}

// latest is the highest epoch or era that the nodes know.
func (said testimonies) latest() (known volume.Epoch) {
	for _, t := range said {
		known = max(known, t.FirstEpoch)
		for _, sealed := range t.Seals {
			known = max(known, sealed)
		}
		for _, token := range t.Tokens {
			known = max(known, volume.Epoch(token.Era))
		}
	}
	return known
}

// writeOnce are the buckets that any node remembers as that.
func (said testimonies) writeOnce() (all stripe.Buckets) {
	for _, t := range said {
		all = all.With(t.WriteOnce...)
	}
	return all
}

// nonce is the home group's as it was before the loss, if enough nodes answer to be sure. A bucket is not said to be
// write-once until a later token is confirmed, so nodes in Quorum sites know of every one.
func (said testimonies) nonce(c *topology.Cluster, g group) (_ lineage.Nonce, known bool) {
	var hiding int
	for _, site := range c.Sites {
		silent := slices.DeleteFunc(slices.Clone(site.Nodes), func(n *topology.Process) bool { return said[n.ID] != nil })
		if len(silent) >= lineage.Quorum {
			hiding++
		}
	}
	var last lineage.Token
	for _, t := range said {
		if token := t.Tokens[g.name]; g.history.Lacks(token) && token.After(last) {
			last = token
		}
	}
	if last.Seq == 0 {
		return g.history.Nonce, g.behind && hiding < lineage.Quorum
	}
	return last.Nonce, hiding < lineage.Quorum
}
