package object

import (
	"errors"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
)

var errSealed = errors.New("was sealed")

// unanswered is the error of an attempt for which some nodes of a site gave no answer.
type unanswered struct {
	site topology.SiteID
	error
}

func (u unanswered) Unwrap() error { return u.error }

// route tells a placement.Route what the gateway knows, and carries out what that decides.
type route struct {
	*Archive
	placement.Route
	usual func(placement.Kind) ([]*volume.Volume, error)
}

func (a *Archive) route(usual func(placement.Kind) ([]*volume.Volume, error), cargo placement.Cargo) *route {
	return &route{a, placement.Route{Cargo: cargo, MayDetour: a.mayDetour(cargo != placement.Objects)}, usual}
}

func (a *Archive) routeOf(b *blob) *route {
	switch {
	case b.ledgersFile() && b.id.Stripe(stripe.FirstReserved).Tidies():
		return a.route(a.forLog(true), placement.File)
	case b.ledgersFile() && b.orTwoSites:
		return a.route(a.forLogOrTwoSites, placement.Segment)
	case b.ledgersFile():
		return a.route(a.forLog(false), placement.Segment)
	case b.pack && !b.widens:
		return a.route(a.forPacks, placement.NewPack)
	case b.pack:
		return a.route(a.forPacks, placement.Objects)
	}
	return a.route(a.Writable, placement.Objects)
}

// mayDetour is false for recoding, which would gain nothing by it. It is told whether the stripe would gain, even in the background.
func (a *Archive) mayDetour(gains bool) bool {
	return a.OpenDetours != nil && (gains || a.Class == pace.Foreground)
}

func (r *route) writable(kind placement.Kind) ([]*volume.Volume, error) {
	usual, refusal := r.usual(kind)
	m, health := r.Map.Snapshot(), r.Sites.Health()
	r.mu.Lock()
	last := r.lastDetour
	r.mu.Unlock()
	way := r.Next(placement.Prospect{
		Now: time.Now(), Health: health.For(kind), Volumes: m.Volumes, Closed: m.Refusal() != nil, Usual: usual, Refusal: refusal, Last: last,
		Bypass: func() placement.Bypass { return r.bypass(kind, m, health) },
	})
	for _, round := range way.Open {
		r.OpenDetours(kind, round)
	}
	if way.Obstructed {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.lastDetour.At = time.Now()
	}
	return way.Volumes, way.Err
}

// bypass is a placement.Bypass, with what it was worked out from.
type bypass struct {
	snapshot *clustermap.Snapshot
	health   *placement.Health
	placement.Bypass
}

func (a *Archive) bypass(kind placement.Kind, m *clustermap.Snapshot, health *placement.Health) placement.Bypass {
	a.mu.Lock()
	defer a.mu.Unlock()
	b := &a.bypasses[kind]
	if b.snapshot != m || b.health != health {
		*b = bypass{m, health, health.For(kind).Bypass(m.Volumes)}
	}
	return b.Bypass
}

// note takes in the outcome of an attempt.
func (r *route) note(v *volume.Volume, err error) {
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.Succeeded(time.Now(), &r.lastDetour)
		return
	}
	failure := placement.Failure{Volume: v, Sealed: errors.Is(err, errSealed)}
	if u, is := errors.AsType[unanswered](err); is {
		failure.Silent, failure.Total = &u.site, errors.Is(u, errHeldUp)
	}
	r.Failed(time.Now(), r.Cluster(), failure)
}
