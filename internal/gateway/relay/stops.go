package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
)

// Where hosts starve many machines, no gateway is late beside the others, since any may be. But each knows how long it has stood
// still, and says so in its answers to probes.

// steadiest leaves out the gateways that stand still for noticeably longer than the middle one. So at least half are left to share the calls.
func steadiest(among []*peer) []*peer {
	if !slices.ContainsFunc(among, func(p *peer) bool { return p.stop > health.Noticeable }) {
		return among
	}
	slices.SortStableFunc(among, func(a, b *peer) int { return cmp.Compare(a.stop, b.stop) })
	middle := among[(len(among)-1)/2].stop
	return slices.DeleteFunc(among, func(p *peer) bool { return p.stop > middle+health.Noticeable })
}

// noteStops needs the mutex.
func (r *Relay) noteStops() {
	stops := []time.Duration{r.Stops.Longest(time.Now())}
	for _, p := range r.peers {
		if p.stop > 0 && r.Answers(p.Name) {
			stops = append(stops, p.stop)
		}
	}
	r.commonStop.Store(int64(health.CommonStop(stops, 1+len(r.peers))))
}

// CommonStop is the health.CommonStop of the gateways, which stand for all the cluster's machines.
func (r *Relay) CommonStop() time.Duration { return time.Duration(r.commonStop.Load()) }
