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
)

const (
	// detourAfter is longer than honest healers take to have a volume opened that avoids a new failure.
	detourAfter = 5 * time.Second
	// detourWait is how long a stripe waits for a detour to be opened, before it also goes back to volumes that refused it.
	detourWait = 3 * time.Second
	// detourMemory is for how long after one detour the next is taken at the first obstacle.
	detourMemory = time.Minute
	// silenceMemory is for how long other stripes follow one that has gone round a silent site, before one tries it again.
	silenceMemory = 5 * time.Second
)

var (
	errSealed   = errors.New("was sealed")
	errNoDetour = fmt.Errorf("%w: every volume is closed as soon as it is opened", stripe.ErrNoPlacement)
)

// unanswered is the error of an attempt for which some nodes of a site gave no answer.
type unanswered struct {
	site topology.SiteID
	error
}

func (u unanswered) Unwrap() error { return u.error }

// silence is a stripe's last attempts that went unanswered, all in one site.
type silence struct {
	site    topology.SiteID
	since   time.Time
	volumes []*volume.Volume
	total   bool // in the last, none of the site's nodes answered its gateway
}

// route gives one stripe the usual volumes, and a detour round one site once those have let it down. See placement.Health.Without.
type route struct {
	*Archive
	usual   func(placement.Kind) ([]*volume.Volume, error)
	file    bool
	segment bool // a file that changes wait for
	newPack bool // which is worth making on three sites, but can outwait an ordinary fault

	refused  []*volume.Volume
	seals    int // among those
	silence  silence
	since    time.Time         // of its first obstacle that a healer can have made
	diverted time.Time         // when it began to look for a detour
	cleared  []topology.SiteID // had no part in a volume that refused it
	round    *topology.SiteID  // which its last choices left out
	met      time.Time         // when it first found a site late
}

// detour is the last one that a gateway has taken.
type detour struct {
	at     time.Time
	round  topology.SiteID // that has worked
	silent time.Time       // when that site was last found so, if that was the reason

	prompt [2]promptChoices // by kind, without the late site
}

func (a *Archive) route(usual func(placement.Kind) ([]*volume.Volume, error), file bool) *route {
	return &route{Archive: a, usual: usual, file: file}
}

// mayDetour is false for recoding, which would gain nothing by it. It is told whether the stripe would gain, even in the background.
func (a *Archive) mayDetour(gains bool) bool {
	return a.OpenDetours != nil && (gains || a.Class == pace.Foreground)
}

func (r *route) writable(kind placement.Kind) ([]*volume.Volume, error) {
	r.round = nil
	volumes, err := r.usual(kind)
	r.mu.Lock()
	last := r.lastDetour
	r.mu.Unlock()
	follows := !r.newPack && len(r.refused) == 0 && time.Since(last.silent) < silenceMemory
	if open, late := r.roundLateSite(kind); late {
		if len(open) == 0 {
			return nil, errNoDetour
		}
		return open, nil
	}
	if err == nil && len(r.refused) == 0 && !follows {
		return volumes, nil
	}
	m, health := r.Map.Snapshot(), r.Sites.Health().For(kind)
	if !r.mayDetour(r.file || r.newPack) || m.Refusal() != nil || health.Refusal() != nil {
		return volumes, err
	}
	var suspects []topology.SiteID
	switch lately := time.Since(last.at) < detourMemory; {
	case follows && health.Reaches(last.round) && health.Without(last.round) != nil:
		suspects = []topology.SiteID{last.round}
	case !r.newPack && r.silence.unnoticed(volumes, lately && last.round == r.silence.site) && health.Without(r.silence.site) != nil:
		suspects = []topology.SiteID{r.silence.site}
	case r.obstructed(err != nil, lately):
		suspects = r.suspects(health, last.round)
	default:
		// The healers may only be late, as when all have just been elected. Or they still reach a site that this gateway does not.
		cutOff := slices.ContainsFunc(r.Cluster().ActiveSites(), func(s *topology.Site) bool { return !health.Reaches(s.ID) })
		if err != nil && (cutOff || time.Since(r.since) > detourAfter/2) {
			r.OpenDetours(kind, nil)
		}
		return volumes, err
	}
	if r.diverted.IsZero() {
		r.diverted = time.Now()
	}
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
	if r.newPack { // only for what no honest healer does, since recoding will send the pack over the links again
		return closed && time.Since(r.since) > detourAfter || r.seals >= maxAttempts/2
	}
	overdue := (closed || r.seals > 1) && time.Since(r.since) > detourAfter
	again := (closed || r.seals > 0) && lately
	return overdue || again || len(r.refused) >= maxAttempts/2
}

// unnoticed says that the site's healer will not help, most likely because it reaches nodes that the gateway does not.
// It is told the usual volumes, and whether another stripe has lately gone round that site.
func (s silence) unnoticed(usual []*volume.Volume, lately bool) bool {
	if len(s.volumes) == 0 || !slices.Contains(usual, s.volumes[len(s.volumes)-1]) {
		return false
	}
	return s.total || lately || outdated(usual, s.volumes) && time.Since(s.since) > healersNews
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
			if r.silence.volumes != nil && r.silence.site == *r.round {
				r.lastDetour.silent = time.Now()
			} else if r.lastDetour.round != *r.round {
				r.lastDetour.silent = time.Time{}
			}
			r.lastDetour.round = *r.round
		}
		return
	}
	r.refused = append(r.refused, v)
	if r.newPack && r.round == nil { // the links' budget may have made this attempt long
		r.since = time.Time{}
	}
	if errors.Is(err, errSealed) {
		r.seals++
	}
	if u, is := errors.AsType[unanswered](err); is {
		if r.silence.volumes == nil || r.silence.site != u.site {
			r.silence = silence{site: u.site, since: time.Now()}
		}
		r.silence.volumes, r.silence.total = append(r.silence.volumes, v), errors.Is(u, errHeldUp)
	}
	for _, s := range r.Cluster().Sites {
		if v.Index(s.ID) < 0 {
			r.cleared = append(r.cleared, s.ID)
		}
	}
}
