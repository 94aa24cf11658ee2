package object

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
)

const (
	// detourAfter is longer than honest healers take to have a volume opened that avoids a new failure.
	detourAfter = 5 * time.Second
	// detourWait is how long a stripe waits for a detour to be opened, before it also goes back to volumes that refused it.
	detourWait = 3 * time.Second
	// detourMemory is for how long after one detour the next is taken at the first obstacle.
	detourMemory = time.Minute
)

var (
	errSealed   = errors.New("was sealed")
	errNoDetour = fmt.Errorf("%w: every volume is closed as soon as it is opened", stripe.ErrNoPlacement)
)

// route gives one stripe the usual volumes, and a detour round one site once those have let it down. See placement.Health.Without.
type route struct {
	*Archive
	usual     func(placement.Kind) ([]*volume.Volume, error)
	mayDetour bool

	refused  []*volume.Volume
	seals    int               // among those
	since    time.Time         // of its first obstacle that a healer can have made
	diverted time.Time         // when it began to look for a detour
	cleared  []topology.SiteID // had no part in a volume that refused it
	round    *topology.SiteID  // which its last choices left out
}

// detour is the last one that a gateway has taken.
type detour struct {
	at    time.Time
	round topology.SiteID // that has worked
}

// route takes no detour for recoding and packing, which would gain nothing by it. The ledgers' files cannot wait as those can.
func (a *Archive) route(usual func(placement.Kind) ([]*volume.Volume, error), file bool) *route {
	possible := a.OpenDetours != nil && !clustermap.HealersOpen(a.Cluster())
	return &route{Archive: a, usual: usual, mayDetour: possible && (file || a.Class == pace.Foreground)}
}

func (r *route) writable(kind placement.Kind) ([]*volume.Volume, error) {
	r.round = nil
	volumes, err := r.usual(kind)
	if err == nil && len(r.refused) == 0 {
		return volumes, nil
	}
	m, health := r.Map.Snapshot(), r.Sites.Health().For(kind)
	if !r.mayDetour || m.Refusal() != nil || health.Refusal() != nil {
		return volumes, err
	}
	r.mu.Lock()
	last := r.lastDetour
	r.mu.Unlock()
	if !r.obstructed(err != nil, time.Since(last.at) < detourMemory) {
		if err != nil && time.Since(r.since) > detourAfter/2 { // the healers may only be late, as when all have just been elected
			r.OpenDetours(kind, nil)
		}
		return volumes, err
	}
	suspects := r.suspects(health, last.round)
	for _, site := range suspects {
		if open, err := health.Without(site).Writable(m.Volumes); err == nil {
			if open[0].Full {
				r.OpenDetours(kind, []topology.SiteID{site})
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			r.round, r.lastDetour.at = &site, time.Now()
			return open, nil
		}
	}
	if len(suspects) == 0 {
		return volumes, err
	}
	r.OpenDetours(kind, suspects)
	if time.Since(r.diverted) < detourWait {
		return nil, errNoDetour
	}
	return volumes, err
}

// obstructed is told whether all the usual volumes are closed, and whether another stripe has lately needed a detour.
func (r *route) obstructed(closed, lately bool) bool {
	if r.since.IsZero() && (closed || r.seals > 0) {
		r.since = time.Now()
	}
	overdue := (closed || r.seals > 1) && time.Since(r.since) > detourAfter
	again := (closed || r.seals > 0) && lately
	if !overdue && !again && len(r.refused) < maxAttempts/2 {
		return false
	}
	if r.diverted.IsZero() {
		r.diverted = time.Now()
	}
	return true
}

// suspects are the sites that may be to blame and that a write can do without, the likeliest first.
func (r *route) suspects(health *placement.Health, likeliest topology.SiteID) []topology.SiteID {
	all := slices.DeleteFunc(health.Roomy(), func(s topology.SiteID) bool { return health.Without(s) == nil })
	left := slices.DeleteFunc(slices.Clone(all), func(s topology.SiteID) bool { return slices.Contains(r.cleared, s) })
	if len(left) == 0 { // some refusal had another cause
		left, r.cleared = all, nil
	}
	if i := slices.Index(left, likeliest); i > 0 {
		left[0], left[i] = left[i], left[0]
	}
	return left
}

// note takes in the outcome of an attempt.
func (r *route) note(v *volume.Volume, err error) {
	if err == nil {
		if r.round != nil {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.lastDetour.round = *r.round
		}
		return
	}
	r.refused = append(r.refused, v)
	if errors.Is(err, errSealed) {
		r.seals++
	}
	for _, s := range r.Cluster().Sites {
		if v.Index(s.ID) < 0 {
			r.cleared = append(r.cleared, s.ID)
		}
	}
}
