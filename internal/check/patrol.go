package check

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/jobs"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// JobName is that of the background job whose steps a Patrol takes.
const JobName = "check"

const (
	// lookupsPerStep is about each node's share. A 15 TB disk has 24 million fragments, so a pass takes three days.
	lookupsPerStep = 100
	// pagesPerStep bounds the ledger's share, where most objects are in packs and need no lookup. Ten billion then take five days.
	pagesPerStep  = 16
	mostSound     = 16 << 20 // packs, in about 300 MB. The objects of any more are each looked up
	recheckAtOnce = 16
)

// Rate rests for many times as long as a step's lookups took, since an index that is not in memory makes each a seek.
var Rate = jobs.Rate{Least: time.Second, Most: 30 * time.Second, RestRatio: 20}

// Patrol checks the whole catalog against its own site's nodes, again and again.
//
// It reads the site's own replica, so while all is well only its place crosses a link, once a minute. It turns to
// the other sites when a node here lacks a fragment, or so many nodes are down that an object may be in danger.
// Whatever is lost is lost in some site, whose patrol sees it.
type Patrol struct {
	Checker
	Register Register
	Site     topology.SiteID
	Down     func(*volume.Volume) code.Set // the positions, in all sites, that are known to be out of reach
	Random   *rand.Rand
	Log      *slog.Logger

	demanded map[volume.ID]time.Time // nil before the first step
	waiting  map[catalog.Name]Grade  // those of the last step, if the register did not take them all
	alarms   rate.Sometimes
	sound    map[uint64]struct{} // markOf the packs that this pass has found whole in this site
}

// Step looks again at some of the listed objects, and checks the next page. Its cursor is a catalog.Place.
func (p *Patrol) Step(ctx context.Context, cursor []byte) (jobs.Progress, error) {
	if p.demanded == nil {
		p.demanded, p.alarms.Interval = make(map[volume.ID]time.Time), time.Minute
	}
	progress, walk := jobs.Progress{Cursor: cursor}, catalog.Walk{Local: true}
	if cbor.Unmarshal(cursor, &walk.Place) != nil {
		walk.Place = catalog.Place{}
	}
	list, err := p.Register.list(ctx)
	if err != nil {
		return progress, err
	}
	grades := make(map[catalog.Name]Grade)
	if err := p.recheck(ctx, list, grades); err != nil {
		return progress, err
	}

	if cursor == nil || p.sound == nil {
		p.sound = make(map[uint64]struct{})
	}
	objects, checked, done, err := p.next(ctx, &walk)
	if err != nil {
		return progress, err
	}
	here := p.Look(ctx, objects, protocol.InIndex, &p.Site)
	progress.Busy = here.Took
	p.noteSound(objects, here)
	if err := p.Register.enterKeyless(ctx, p.keyless(ctx, objects)); err != nil {
		return progress, err
	}
	objects = slices.DeleteFunc(objects, func(o catalog.Stored) bool {
		listed := slices.ContainsFunc(list, func(e entry) bool { return e.Name == o.Name })
		return listed || !here.lacks(o) && here.grade(o, p.Down) < InDanger
	})
	if err := p.regrade(ctx, objects, grades); err != nil {
		return progress, err
	}

	// One write has both what was mended and what was found, so that the list is never empty in between. While
	// it has no room for all that is unreadable here, the pass waits, and so nothing that was found is forgotten.
	if complete, err := p.Register.enter(ctx, grades); err != nil || !complete {
		p.waiting = grades
		return progress, err
	}
	p.waiting = nil
	progress.Done, progress.Finished = checked, done
	progress.Cursor, err = cbor.Marshal(walk.Place)
	return progress, err
}

// next gives a step's worth of objects to look at, and counts those that it has passed too.
func (p *Patrol) next(ctx context.Context, walk *catalog.Walk) (objects []catalog.Stored, passed int64, done bool, _ error) {
	c, volumes := p.Cluster(), p.Map.Snapshot().Volumes
	lookups := lookupsPerStep * len(c.Sites[p.Site].Nodes) / c.PerSite
	allUp := make(map[volume.ID]bool)
	checked := func(o catalog.Stored) bool { // while nodes are down, each object's danger is judged anew
		e, packed := packOf(o)
		if _, sound := p.sound[markOf(e)]; !packed || !sound {
			return false
		}
		if _, known := allUp[e.Volume]; !known {
			allUp[e.Volume] = volumes[e.Volume] != nil && p.Down(volumes[e.Volume]).Empty()
		}
		return allUp[e.Volume]
	}
	for page, asked := 0, 0; page < pagesPerStep && 2*asked < lookups && !done; page++ {
		more, end, err := p.Catalog.Next(ctx, walk, lookups)
		if err != nil {
			return nil, 0, false, err
		}
		passed, done = passed+int64(len(more)), end
		for _, o := range slices.DeleteFunc(more, checked) {
			objects, asked = append(objects, o), asked+max(len(o.Extents), 1)
		}
	}
	return objects, passed, done, nil
}

// packOf gives the one run of an object that shares its stripe.
func packOf(o catalog.Stored) (_ stripe.Extent, packed bool) {
	if o.Corrupt || len(o.Extents) != 1 {
		return stripe.Extent{}, false
	}
	return o.Extents[0], o.Extents[0].Sharers > 1
}

// markOf has the run's key too, since each of those is checked, and a pack may have two.
func markOf(e stripe.Extent) uint64 { return e.Stripe.Hash() ^ uint64(e.Key) }

func (p *Patrol) noteSound(objects []catalog.Stored, here *Sighting) {
	for _, o := range objects {
		e, packed := packOf(o)
		if packed && len(p.sound) < mostSound && here.Lacking[e.Stripe].Empty() && here.Silent[e.Volume].Empty() && !here.lacks(o) {
			p.sound[markOf(e)] = struct{}{}
		}
	}
}

// recheck examines a few of the listed objects, and goes on to more while some have got better.
func (p *Patrol) recheck(ctx context.Context, list []entry, grades map[catalog.Name]Grade) error {
	list = slices.Clone(list)
	p.Random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	for some := range slices.Chunk(list, recheckAtOnce) {
		var names []catalog.Name
		for _, e := range some {
			names, grades[e.Name] = append(names, e.Name), e.Grade
		}
		current, err := p.Catalog.Current(ctx, names)
		if err != nil {
			return err
		}
		if err := p.regrade(ctx, slices.Collect(maps.Values(current)), grades); err != nil {
			return err
		}
		if !slices.ContainsFunc(some, func(e entry) bool { return grades[e.Name] < e.Grade }) {
			break
		}
	}
	return nil
}

// regrade examines objects in every site, and updates their grades. A node that gave no answer but is not
// known to be down is no evidence either way: it makes no grade worse, and none better.
func (p *Patrol) regrade(ctx context.Context, objects []catalog.Stored, grades map[catalog.Name]Grade) error {
	found, err := p.Examine(ctx, objects, protocol.InIndex)
	if err != nil {
		return err
	}
	before := maps.Clone(grades)
	// That takes a call for each node, so it is not repeated for what is known to be lost.
	p.askDonors(ctx, slices.DeleteFunc(slices.Clone(found), func(f Finding) bool {
		return before[f.Name] == Unreadable || p.waiting[f.Name] == Unreadable
	}))
	for _, o := range objects {
		grades[o.Name] = Whole
	}
	for _, f := range found {
		sure := f.Seen.proven(f.Stored, func(v *volume.Volume) code.Set { return f.Seen.silent(v).Intersect(p.Down(v)) })
		atWorst := f.Seen.gradeWithout(f.Stored, f.Seen.silent)
		grades[f.Name] = min(max(before[f.Name], sure), atWorst)
		if sure == Unreadable && before[f.Name] != Unreadable {
			p.alarms.Do(func() { p.Log.Error("an object cannot be read; `regrow check` names them all", "object", f.Name) })
		}
	}
	p.demand(ctx, found)
	return nil
}

// demand has nodes here report the fragments that they lack without knowing it, so that the healer rebuilds them.
// It asks once in AuditEvery for a volume, since a repair may find that it cannot.
func (p *Patrol) demand(ctx context.Context, found []Finding) {
	maps.DeleteFunc(p.demanded, func(_ volume.ID, at time.Time) bool { return time.Since(at) > p.Cluster().Timing.AuditEvery })
	var wanted catalog.Stored
	for _, f := range found {
		if f.Grade >= Unreachable {
			continue
		}
		for _, e := range f.Extents {
			v := f.Seen.Volumes[e.Volume]
			lacking := f.Seen.Lacking[e.Stripe].Intersect(v.Positions(p.Site))
			if !lacking.Empty() && v.IntentOf(p.Site) == nil && p.demanded[v.ID].IsZero() {
				wanted.Extents = append(wanted.Extents, e)
			}
		}
	}
	for _, e := range wanted.Extents {
		p.demanded[e.Volume] = time.Now()
	}
	p.Look(ctx, []catalog.Stored{wanted}, protocol.Demand, &p.Site)
}
