package object

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Every change waits for a segment of the ledgers' log, and a segment waits for the slowest of its twelve disks. So one that is late
// is hedged: it is stored again, whole, on a volume without the disks or the site that it waits for. The first attempt that all of
// its holders have confirmed counts. Attempts never add up, since some holders each of two volumes would not be found by a survey.

const (
	mostHedges = 2 // of one attempt: on other disks, and then without their site
	// hedgeAfterTiming is how many segments it takes for health.Table.Patience to rise from zero to twice their time.
	hedgeAfterTiming = 12
)

// race is one attempt at a segment, and its hedges.
type race struct {
	*route
	kind   placement.Kind
	data   []byte // each attempt seals a copy of its own
	store  func(context.Context, *holdout, []byte) ([]stripe.Extent, error)
	memory func(context.Context) (release func(), _ error)

	running []*holdout
	ended   chan ending
	won     atomic.Bool
}

type ending struct {
	of      *holdout
	extents []stripe.Extent
	err     error
}

// run makes the attempt on v, which holds some memory until release is called. The error is that attempt's.
//
// The attempts that lose go on by themselves. One that was broken off would leave a part of the file, which repair would complete.
func (r *race) run(ctx context.Context, v *volume.Volume, release func()) ([]stripe.Extent, error) {
	attempts, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	r.ended = make(chan ending, 1+mostHedges)
	first := r.start(attempts, v, func(context.Context) (func(), error) { return release, nil })
	late := time.NewTicker(r.Sites.Peers().Patience(health.Segment))
	defer late.Stop()
	for hedges := 0; ; {
		select {
		case e := <-r.ended:
			r.running = slices.DeleteFunc(r.running, func(h *holdout) bool { return h == e.of })
			if overtaken := r.suspects(); e.of != first && e.err == nil && overtaken.Worthwhile() {
				r.blameOvertaken(overtaken)
			}
			if e.of == first || e.err == nil {
				return e.extents, e.err
			}
		case <-late.C:
			if hedges == mostHedges || r.segmentsTimed.Load() < hedgeAfterTiming {
				continue
			}
			if other := r.avoiding(r.kind, r.suspects()); other != nil && r.budget().HedgeSegment(time.Now(), len(other.Nodes)) {
				r.start(attempts, other, r.memory)
				hedges++
			}
		}
	}
}

func (r *race) start(ctx context.Context, v *volume.Volume, memory func(context.Context) (func(), error)) *holdout {
	h, data, began := newHoldout(v), slices.Clone(r.data), time.Now()
	r.running = append(r.running, h)
	go func() {
		release, err := memory(ctx)
		if err != nil {
			r.ended <- ending{of: h, err: err}
			return
		}
		defer release()
		extents, err := r.store(ctx, h, data)
		// An attempt that was overtaken says nothing of the usual time.
		if err == nil && !r.won.Swap(true) {
			r.Sites.Peers().Took(health.Segment, time.Since(began))
			r.segmentsTimed.Add(1)
		}
		r.ended <- ending{h, extents, err}
	}()
	return h
}

func (r *race) suspects() (all placement.Suspects) {
	for _, h := range r.running {
		all = append(all, h.late())
	}
	return all
}

// blameOvertaken tells the table of peers. If a node stays late, its healer has said so by the time that the table forgets.
func (a *Archive) blameOvertaken(overtaken placement.Suspects) {
	for _, l := range overtaken {
		for _, site := range l.Sites {
			a.blame(l.Volume, l.Volume.Positions(site), a.Sites.Peers().Late)
		}
	}
}

// prompter gives v, unless one of its nodes has just been late, and no node of another volume has.
func (r *route) prompter(kind placement.Kind, v *volume.Volume) *volume.Volume {
	if r.Round != nil || r.found(v, health.Slow).Empty() { // a detour knows better
		return v
	}
	volumes, _ := r.usual(kind)
	prompt := func(v *volume.Volume) bool { return !slices.Contains(r.Refused, v) && r.found(v, health.Slow).Empty() }
	if i := slices.IndexFunc(volumes, prompt); i >= 0 {
		return volumes[i]
	}
	return v
}

// avoiding gives a volume for a segment that leaves out the suspects, or nil. If their site is to blame and no volume leaves it out,
// it has some opened. Those stay open for the next time.
func (r *route) avoiding(kind placement.Kind, suspects placement.Suspects) *volume.Volume {
	if !suspects.Worthwhile() {
		return nil
	}
	volumes, _ := r.usual(kind)
	site, sole := suspects.Site()
	if m := r.Map.Snapshot(); sole && r.mayDetour(true) && m.Refusal() == nil {
		if without := r.Sites.Health().For(kind).Without(site); without != nil {
			detours, err := without.Writable(m.Volumes)
			busy := r.Overloaded != nil && r.Overloaded() // a site's hot disks then make it look slow
			if suspects.BlameSite() && !busy && (err != nil || detours[0].Full) {
				r.OpenDetours(kind, []topology.SiteID{site})
			}
			volumes = slices.Concat(volumes, detours)
		}
	}
	return suspects.Avoid(slices.DeleteFunc(slices.Clone(volumes), func(v *volume.Volume) bool {
		return slices.Contains(r.Refused, v) || !r.found(v, health.Absent).Empty()
	}))
}
