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
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/meta/fence"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// home is the place, among the cluster file's groups, of the one that holds buckets and keys. The map comes before it.
const home = 1

// group is what a restore has found out about one etcd group.
type group struct {
	name          lineage.Group
	history       *lineage.History
	empty, behind bool      // at most one
	sound         bool      // there is no evidence against it, so it is behind only because it is named
	named         bool      // by the operator, so its records may be wrong in any way
	savedAt       time.Time // when the records that it starts from were last complete; zero if unknown
	fencedAt      int64     // the revision, if it was fenced before this restore began, and not only paused

	lives map[string]catalog.Life // of the buckets, as it had them before the restore
}

func (g group) restored() bool { return g.empty || g.behind }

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

// diagnose finds the groups that are empty or behind. It does not wait for the healers to notice, which may not be running.
func (r *restore) diagnose(ctx context.Context) error {
	for _, name := range r.Merge {
		if !slices.ContainsFunc(r.File.Groups, func(g *topology.Group) bool { return g.Name == name }) {
			return fmt.Errorf("the cluster file has no etcd group named %q", name)
		}
	}
	r.Progress("asking the nodes", 0, 0)
	r.said = census.Testimonies(ctx, r.File.Sites, r.Via) // first, or a new token would seem lost
	lost, err := r.Catalog.Lost(ctx)
	if err == nil {
		err = r.chooseBackup(ctx, lost)
	}
	if err != nil {
		return err
	}
	live, err := clustermap.Load(ctx, r.Map)
	if err == nil {
		err = r.startFrom(live)
	}
	if err != nil {
		return err
	}
	for i, etcd := range r.fences() {
		g := group{name: lineage.Group(r.File.Groups[i].Name), empty: slices.Concat([]bool{!live.Founded()}, lost)[i]}
		if g.history, err = etcd.Read(ctx, nil); err != nil {
			return fmt.Errorf("reading group %s: %w", g.name, err)
		}
		if !g.history.Paused {
			g.fencedAt = g.history.FencedAt
		}
		ahead := r.said.Count(func(t *lineage.Testimony) bool { return g.history.Lacks(t.Tokens[g.name]) || i < home && live.Lacks(t) })
		g.sound = !g.empty && fence.Sound(g.history) && ahead < lineage.Quorum
		g.named = slices.Contains(r.Merge, string(g.name)) || g.sound && g.history.Fence != "" && !g.history.Paused // by a merge that was cut short
		if i >= home && g.sound && !g.named {
			if g.named, err = r.Catalog.ContentsBehindFence(stripe.Group(i - home)).Unstamped(ctx); err != nil {
				return err
			}
		}
		if i < home && g.named && g.sound {
			if g.sound, err = r.mapFits(ctx); err != nil {
				return err
			}
			g.named = !g.sound
		}
		g.behind = !g.empty && (g.named || !g.sound)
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
	if len(r.Merge) == 0 && !slices.ContainsFunc(r.groups, group.restored) {
		return errors.New("no etcd group is empty or behind the nodes; to merge into one all the same, name it with --group")
	}
	return r.decryptKeys()
}

// mapFits says that the live map has every slot where the nodes do, and no epoch that it cannot have reached. Restoring the
// map seals every node, which cannot be taken back, so that is not begun for nothing.
func (r *restore) mapFits(ctx context.Context) (bool, error) {
	if err := r.findVolumes(ctx); err != nil {
		return false, err
	}
	live, err := clustermap.Load(ctx, r.Map) // again, for the volumes that were opened meanwhile
	if err != nil {
		return false, err
	}
	for id, s := range r.stock {
		if v := live.Volumes[id]; v == nil || !slices.Equal(v.Nodes, s.Nodes) {
			return false, nil
		}
	}
	for _, v := range live.Volumes {
		if v.Epoch > max(volume.EpochAt(time.Now()), volume.Epoch(live.Era))+volume.EpochsPerSecond {
			return false, nil
		}
	}
	return true, nil
}

// freeze stops all changes to what is about to be read: it fences the groups that are behind, and has the nodes
// refuse the writes of gateways that still go by the old map. Sound groups are only paused, until resume.
func (r *restore) freeze(ctx context.Context) (resume func(), err error) {
	var paused []func()
	resume = func() {
		for _, resume := range paused {
			resume()
		}
	}
	for i, etcd := range r.fences() {
		switch g := r.groups[i]; {
		case g.behind && g.sound:
			var end func()
			if end, err = r.Catalog.Pause(ctx, stripe.Group(i-home)); err == nil {
				paused = append(paused, end)
			}
		case g.behind:
			err = etcd.Fence(ctx, g.history.Head.Era, "a restore was asked for, and has not finished")
		}
		if err != nil {
			return resume, fmt.Errorf("fencing group %s: %w", r.groups[i].name, err)
		}
	}
	if r.groups[0].restored() {
		census.SealAll(ctx, r.File.Sites, r.Via, r.epoch)
	}
	return resume, nil
}
