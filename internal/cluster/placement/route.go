package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	// HealersNews is how long the healers take to say that a node is down.
	HealersNews = 3 * time.Second
	// detourAfter is longer than honest healers take to have a volume opened that avoids a new failure.
	detourAfter = 5 * time.Second
	// detourWait is how long a stripe waits for a detour to be opened, before it also goes back to volumes that refused it.
	detourWait = 3 * time.Second
	// detourMemory is for how long after one detour the next is taken at the first obstacle.
	detourMemory = time.Minute
	// silenceMemory is for how long other stripes follow one that has gone round a silent site, before one tries it again.
	silenceMemory = 5 * time.Second
)

var errNoDetour = fmt.Errorf("%w: every volume is closed as soon as it is opened", stripe.ErrNoPlacement)

// Cargo is what a stripe holds. It decides which detours are worth their price, since a stripe on three sites must be recoded.
type Cargo int

// The cargoes.
const (
	Objects Cargo = iota
	Segment       // of the ledgers' log, which changes wait for. It is soon merged away, so it goes round any late site
	File          // another of the ledgers' files
	NewPack       // which is worth making on three sites, but can outwait an ordinary fault
)

// A Route gives one stripe the usual volumes, or a detour round one site if that is late or the usual volumes have let the stripe
// down. See Health.Without. It reads no clock and does no I/O.
type Route struct {
	Cargo     Cargo
	MayDetour bool

	Refused []*volume.Volume // the stripe's failed attempts
	Round   *topology.SiteID // the site that the last Way left out, or nil

	seals    int // among Refused
	silence  silence
	since    time.Time         // of the first obstacle that a healer can have made
	diverted time.Time         // when the stripe began to look for a detour
	cleared  []topology.SiteID // had no part in a volume that refused the stripe
	met      time.Time         // when the stripe first found a site late
}

// silence is a stripe's last attempts that went unanswered, all in one site.
type silence struct {
	site    topology.SiteID
	since   time.Time
	volumes []*volume.Volume
	total   bool // in the last, none of the site's nodes answered its gateway
}

// Detour is the last one that any of a gateway's stripes has taken.
type Detour struct {
	At     time.Time
	round  topology.SiteID // with which a write has succeeded
	silent time.Time       // when that site was last found silent, if that was the reason
}

// Prospect is all that a Route goes by.
type Prospect struct {
	Now     time.Time
	Health  *Health // for the stripe's kind of volume
	Volumes map[volume.ID]*volume.Volume
	Closed  bool // the map takes no writes
	Usual   []*volume.Volume
	Refusal error // why there are no usual volumes
	Last    Detour
	Bypass  func() Bypass // gives Health.Bypass, which is dear enough to be cached
}

// Way is where a stripe may go now.
type Way struct {
	Volumes []*volume.Volume
	Err     error // why there are none
	// Open has the volumes to ask for: each element is some sites, for a detour round each, or nil for usual volumes.
	Open       [][]topology.SiteID
	Obstructed bool // the volumes are a detour round an obstacle, so Detour.At is now
}

// Next decides the way for the stripe's next attempt. It is asked again for as long as the stripe waits.
func (r *Route) Next(p Prospect) Way {
	r.Round = nil
	way := Way{Volumes: p.Usual, Err: p.Refusal}
	if !r.MayDetour || p.Closed || r.bypasses(p, &way) {
		return way
	}
	follows := r.Cargo != NewPack && len(r.Refused) == 0 && p.Now.Sub(p.Last.silent) < silenceMemory
	h := p.Health
	if p.Refusal == nil && len(r.Refused) == 0 && !follows || h.Refusal() != nil {
		return way
	}
	var suspects []topology.SiteID
	switch lately := p.Now.Sub(p.Last.At) < detourMemory; {
	case follows && h.Reaches(p.Last.round) && h.Without(p.Last.round) != nil:
		suspects = []topology.SiteID{p.Last.round}
	case r.Cargo != NewPack && r.silence.unnoticed(p, lately && p.Last.round == r.silence.site) && h.Without(r.silence.site) != nil:
		suspects = []topology.SiteID{r.silence.site}
	case r.obstructed(p.Now, p.Refusal != nil, lately):
		suspects = r.suspects(h, p.Last.round)
	default:
		// The healers may only be late, as when all have just been elected. Or they still reach a site that this gateway does not.
		cutOff := slices.ContainsFunc(h.cluster.ActiveSites(), func(s *topology.Site) bool { return !h.Reaches(s.ID) })
		if p.Refusal != nil && (cutOff || p.Now.Sub(r.since) > detourAfter/2) {
			way.Open = append(way.Open, nil)
		}
		return way
	}
	r.divert(p, suspects, &way)
	return way
}

// bypasses says whether the stripe does without a site that is late. While the first such volumes are being opened the way has none,
// for no longer than the late site would take. A stripe that has met another obstacle takes no bypass.
func (r *Route) bypasses(p Prospect, way *Way) bool {
	site, by := p.Health.Latest()
	_, avoided := p.Health.Avoided()
	if worth := by > 0 && r.Cargo == Segment || avoided && r.Cargo == Objects; !worth || len(r.Refused) > 0 {
		return false
	}
	bypass := p.Bypass()
	if !bypass.possible {
		return false
	}
	if bypass.tooFew {
		way.Open = append(way.Open, []topology.SiteID{site})
	}
	if r.met.IsZero() {
		r.met = p.Now
	}
	switch {
	case len(bypass.volumes) > 0:
		way.Volumes, way.Err, r.Round = bypass.volumes, nil, &site
	case p.Now.Sub(r.met) < min(by, detourWait):
		way.Volumes, way.Err = nil, errNoDetour
	default:
		return false
	}
	return true
}

// divert takes the detour round the first suspect that has one.
func (r *Route) divert(p Prospect, suspects []topology.SiteID, way *Way) {
	if r.diverted.IsZero() {
		r.diverted = p.Now
	}
	for _, site := range suspects {
		if open, err := p.Health.Without(site).Writable(p.Volumes); err == nil {
			if open[0].Full {
				way.Open = append(way.Open, []topology.SiteID{site})
			}
			way.Volumes, way.Err, way.Obstructed, r.Round = open, nil, true, &site
			return
		}
	}
	if len(suspects) > 0 {
		if way.Open = append(way.Open, suspects); p.Now.Sub(r.diverted) < detourWait {
			way.Volumes, way.Err = nil, errNoDetour
		}
	}
}

// obstructed is told whether all the usual volumes are closed, and whether another stripe has lately needed a detour.
func (r *Route) obstructed(now time.Time, closed, lately bool) bool {
	if r.since.IsZero() && (closed || r.seals > 0) {
		r.since = now
	}
	long := now.Sub(r.since) > detourAfter
	if r.Cargo == NewPack { // only for what no honest healer does, since recoding will send the pack over the links again
		return closed && long || r.seals >= stripe.MaxAttempts/2
	}
	overdue := (closed || r.seals > 1) && long
	again := (closed || r.seals > 0) && lately
	return overdue || again || len(r.Refused) >= stripe.MaxAttempts/2
}

// unnoticed says that the site's healer will not help, most likely because it reaches nodes that the gateway does not.
// It is told whether another stripe has lately gone round that site.
func (s silence) unnoticed(p Prospect, lately bool) bool {
	if len(s.volumes) == 0 || !slices.Contains(p.Usual, s.volumes[len(s.volumes)-1]) {
		return false
	}
	return s.total || lately || Outdated(p.Usual, s.volumes) && p.Now.Sub(s.since) > HealersNews
}

// Outdated says that two volumes which have refused a stripe still count as writable. The cause may then be one that all share,
// such as a dead rack, and each further attempt before the healers' news would cross the links in vain.
func Outdated(writable, refused []*volume.Volume) bool {
	listed := 0
	for _, v := range refused {
		if slices.Contains(writable, v) {
			listed++
		}
	}
	return listed >= 2
}

// suspects are the sites that may be to blame and that a write can do without, the likeliest first.
func (r *Route) suspects(h *Health, likeliest topology.SiteID) []topology.SiteID {
	all := slices.DeleteFunc(h.Roomy(), func(s topology.SiteID) bool { return h.Without(s) == nil })
	left := slices.DeleteFunc(slices.Clone(all), func(s topology.SiteID) bool { return slices.Contains(r.cleared, s) })
	if len(left) == 0 { // some refusal had another cause
		left, r.cleared = all, nil
	}
	if i := slices.Index(left, likeliest); i > 0 {
		left[0], left[i] = left[i], left[0]
	}
	return left
}

// Succeeded takes in that the stripe is stored, and updates the gateway's last detour.
func (r *Route) Succeeded(now time.Time, last *Detour) {
	if r.Round == nil {
		return
	}
	if r.silence.volumes != nil && r.silence.site == *r.Round {
		last.silent = now
	} else if last.round != *r.Round {
		last.silent = time.Time{}
	}
	last.round = *r.Round
}

// Failure is an attempt that has failed.
type Failure struct {
	Volume *volume.Volume
	Sealed bool
	Silent *topology.SiteID // where some nodes gave no answer, or nil
	Total  bool             // none of them did, or the whole site is late
}

// Failed takes one in.
func (r *Route) Failed(now time.Time, c *topology.Cluster, f Failure) {
	r.Refused = append(r.Refused, f.Volume)
	if r.Cargo == NewPack && r.Round == nil { // the links' budget may have made this attempt long
		r.since = time.Time{}
	}
	if f.Sealed {
		r.seals++
	}
	if f.Silent != nil {
		if r.silence.volumes == nil || r.silence.site != *f.Silent {
			r.silence = silence{site: *f.Silent, since: now}
		}
		r.silence.volumes, r.silence.total = append(r.silence.volumes, f.Volume), f.Total
	}
	for _, s := range c.Sites {
		if f.Volume.Index(s.ID) < 0 {
			r.cleared = append(r.cleared, s.ID)
		}
	}
}
