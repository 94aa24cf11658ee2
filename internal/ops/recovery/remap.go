package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/fence"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// remap rebuilds the cluster map from the nodes alone. It needs no catalog.
type remap struct {
	Cluster
	Options
	report    *Report
	forBackup bool
}

// RestoreMap rebuilds the cluster map if it is empty or behind the nodes, before a backup is loaded. That accepts the loss of disks
// whose nodes have come back without them. It does not accept that of silent nodes, which may have the backup's objects.
func RestoreMap(ctx context.Context, c Cluster, progress Progress) (err error) {
	if c.File, err = c.Latest(ctx); err != nil {
		return err
	}
	return remap{Cluster: c, Options: Options{Progress: progress}, report: new(Report), forBackup: true}.run(ctx)
}

// run rebuilds the map if it is empty or behind the nodes, or is named.
func (r remap) run(ctx context.Context) error {
	before := *r.report
	return Patiently(ctx, r.Progress, "the cluster map", func() error {
		*r.report = before
		return r.try(ctx)
	})
}

func (r remap) try(ctx context.Context) error {
	r.Progress("asking the nodes", 0, 0)
	said := census.Testimonies(ctx, r.File.Sites, r.Via) // first, or a new token would seem lost
	live, err := clustermap.Load(ctx, r.Map)
	if err != nil {
		return err
	}
	group := clustermap.FenceOf(r.Map)
	history, err := group.Read(ctx, nil)
	if err != nil {
		return fmt.Errorf("reading the map's history: %w", err)
	}
	ahead := said.Count(func(t *lineage.Testimony) bool { return history.Lacks(t.Tokens[topology.MapGroup]) || live.Lacks(t) })
	switch {
	case !live.Founded():
		r.report.LostGroups = []string{topology.MapGroup}
	case history.Fence != "" || !fence.Sound(history) || ahead >= lineage.Quorum || slices.Contains(r.Groups, topology.MapGroup):
		r.report.MergedGroups = []string{topology.MapGroup}
	case r.AcceptLoss && live.Loss.Log: // an earlier run got no further, and the nodes that it left out may be back with the log's end
		r.report.MergedGroups = []string{topology.MapGroup}
	default:
		return nil
	}
	was, epoch := goOnFrom(r.File, live.Saved(), said)
	if err := was.Stamp.Check(r.File); err != nil {
		return err
	}
	if !r.DryRun {
		if live.Founded() {
			if err := group.Fence(ctx, history.Head.Era, "a restore was asked for, and has not finished"); err != nil {
				return fmt.Errorf("fencing the map: %w", err)
			}
		}
		census.SealAll(ctx, r.File.Sites, r.Via, epoch) // so that a gateway with the old map completes no write
	}
	nodes := census.Take(ctx, r.File.Sites, r.Via).WithoutForeign(said)
	nodes.LastToken = lastToken(said)
	found, logInDoubt, err := r.findVolumes(ctx, was.Volumes, nodes)
	switch {
	case err != nil:
		return err
	case r.DryRun:
		return nil
	case len(r.report.Doubts) > 0 && !r.AcceptLoss && (!r.forBackup || len(r.report.SilentNodes) > 0):
		return errDoubt(r.report.Doubts[0])
	case len(found) == 0 && !r.forBackup:
		return errors.New("no node holds anything, so there is nothing to restore; a new cluster sets itself up")
	}
	was.Stamp = r.File.Stamp()
	next := newGeneration(was, found, epoch)
	next.Unsettled = !live.Founded()
	if next.Unsettled && r.File.OnLedgers() {
		for _, site := range r.File.LiveSites() {
			next.Held = append(next.Held, site.ID)
		}
	}
	// A map that was lost may have had a Loss that the catalog had yet to record. Its disks pass for verified by now.
	pending, pendingLog := nodes.PendingLoss()
	if len(r.report.Doubts) == 0 && !pending {
		return clustermap.Restore(ctx, r.Map, next)
	}
	logInDoubt = logInDoubt || pendingLog
	return clustermap.RestoreDespite(ctx, r.Map, next, clustermap.Loss{Era: next.Era, Log: logInDoubt && r.File.OnLedgers()})
}

func errDoubt(doubt string) error {
	return fmt.Errorf("nothing was given up and no group was opened, because %s. Start the nodes that are down, each on its own disk, or, "+
		"if that data is gone for good, run `regrow restore --accept-loss`", doubt)
}

// goOnFrom adds to a map's records what the nodes know, and chooses the first epoch of the next map.
func goOnFrom(c *topology.Cluster, was clustermap.Saved, said lineage.Testimonies) (clustermap.Saved, volume.Epoch) {
	var known volume.Epoch // the highest epoch or era on the nodes
	for _, t := range said {
		was.NextVolume, known = max(was.NextVolume, t.Newest.Volume), max(known, t.FirstEpoch)
		for _, sealed := range t.Seals {
			known = max(known, sealed)
		}
		for _, token := range t.Tokens {
			known = max(known, volume.Epoch(token.Era), token.Reached())
		}
	}
	if id := said.Cluster(c.Sites); id.Foreign(was.Cluster) { // in doubt, nothing is foreign
		was.Cluster = 0
	} else if id != 0 {
		was.Cluster = id
	}
	return was, volume.Epoch(lineage.EraFrom(firstEpoch(was, known, time.Now())))
}

// lastToken dates the map's latest token that a node has, or is zero.
func lastToken(said lineage.Testimonies) (last time.Time) {
	for _, t := range said {
		if token := t.Tokens[topology.MapGroup]; token.Millis > 0 && token.Time().After(last) {
			last = token.Time()
		}
	}
	return last
}

// findVolumes lays out every volume that is known or holds anything.
func (r remap) findVolumes(
	ctx context.Context, was map[volume.ID]*volume.Volume, taken census.Census,
) (_ map[volume.ID]*volume.Volume, logInDoubt bool, _ error) {
	nodes := &roster{census: taken}
	if err := nodes.now().Fits(r.File); err != nil {
		return nil, false, err
	}
	holdings := make(map[volume.ID][]census.Holding)
	for id := range was { // although no slot is seen: its nodes may be silent
		holdings[id] = nil
	}
	for _, h := range nodes.now().Holdings {
		holdings[h.Slot.Volume] = append(holdings[h.Slot.Volume], h)
	}
	var mu sync.Mutex
	found, shapes := make(map[volume.ID]*volume.Volume), make(map[code.Shape]bool)
	err := inParallel(ctx, "finding the volumes", r.Progress, volumesAtOnce, slices.Sorted(maps.Keys(holdings)), func(ctx context.Context, id volume.ID) error {
		v, err := r.findVolume(ctx, nodes, holdings[id], was[id])
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			return fmt.Errorf("volume %d: %w", id, err)
		} else if v == nil {
			r.report.Malformed++
		} else {
			found[id], shapes[v.Shape] = v, true
		}
		return nil
	})
	r.report.SilentNodes = namesOf(nodes.now().Silent)
	known, unreadable := slices.Collect(maps.Keys(shapes)), false
	if doubt := nodes.now().Conclusive(r.File, known...); doubt != nil {
		r.report.Doubts, logInDoubt = append(r.report.Doubts, doubt.Error()), nodes.now().MayHideLog(r.File, known...)
	}
	for id, v := range found {
		takesLog := placement.TakesLog(r.File, v.Shape)
		if unreadable && (logInDoubt || !takesLog) { // it could add nothing
			continue
		}
		if hiddenInSites(nodes.now(), v, holdings[id]) || was[id] == nil && r.onEarlierDisks(ctx, nodes.now(), v, holdings[id]) {
			unreadable, logInDoubt = true, logInDoubt || takesLog
		}
	}
	if unreadable {
		r.report.Doubts = append(r.report.Doubts, "some volumes cannot be read without sites whose nodes are silent, or on empty or new disks")
	}
	if ids := nodes.now().Unwitnessed(r.File, found); len(ids) > 0 && r.File.OnLedgers() {
		doubt := fmt.Sprintf("volumes %v may hold the end of the log, and too many of their nodes are silent, on new disks or damaged: %s",
			ids, nodes.now().Doubtful(ids))
		r.report.Doubts, logInDoubt = append(r.report.Doubts, doubt), true
	}
	r.report.Volumes = len(found)
	return found, logInDoubt, err
}

// hiddenInSites says that a volume holds something, and needs sites of which no disk was heard.
func hiddenInSites(nodes census.Census, v *volume.Volume, holdings []census.Holding) bool {
	var unheard code.Set
	for _, site := range v.Sites {
		if nodes.NoWitnessIn(site) {
			unheard = unheard.Union(v.Positions(site))
		}
	}
	return len(holdings) > 0 && !v.Code().Decodable(unheard)
}

// onEarlierDisks says that a volume needs sites which show nothing of it, and whose shares may be on other disks. Which of
// those had which share is then a guess. Witnesses that lack it show that it has only failed writes, and dead stripes that repair skipped.
func (r remap) onEarlierDisks(ctx context.Context, nodes census.Census, v *volume.Volume, holdings []census.Holding) bool {
	unseen := v.Everywhere()
	for _, h := range holdings {
		unseen = unseen.Minus(v.Positions(h.Node.Site))
	}
	leftovers := 2*len(holdings) <= len(v.Nodes)-unseen.Len() // of deletes that a few nodes missed
	if leftovers || v.Code().Decodable(unseen) {
		return false
	}
	written := r.firstWritten(ctx, holdings)
	for _, site := range v.Sites {
		if nodes.MissedIn(site, written) < v.Width() && !nodes.Lacks(site, v.ID) {
			unseen = unseen.Minus(v.Positions(site))
		}
	}
	return !v.Code().Decodable(unseen)
}

// findVolume gives nil for one that only one site shows, unless enough disks are missing elsewhere to have held the rest.
// A node can have its neighbours store anything.
func (r remap) findVolume(ctx context.Context, nodes *roster, holdings []census.Holding, was *volume.Volume) (*volume.Volume, error) {
	lone := was == nil && !slices.ContainsFunc(holdings, func(h census.Holding) bool { return h.Node.Site != holdings[0].Node.Site })
	var v *volume.Volume
	shape, err := r.shapeOf(ctx, holdings, was)
	if was != nil && was.Shape != shape {
		was = nil
	}
	if err == nil {
		v, _, err = layOut(r.File, nodes.now(), shape, r.withLatest(ctx, holdings, nodes), was)
	}
	if !lone || ctx.Err() != nil {
		return v, err
	}
	couldNotHide := func(s topology.SiteID) bool {
		return s != holdings[0].Node.Site && nodes.now().UnheardIn(s) < v.Width() && !nodes.now().Lacks(s, v.ID)
	}
	if err != nil || slices.ContainsFunc(v.Sites, couldNotHide) {
		return nil, nil
	}
	return v, nil
}

func namesOf(nodes []*topology.Process) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	slices.Sort(names)
	return names
}
