package placement

import (
	"cmp"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Reads and the segments of the log go round any late site, which costs little. An object that goes round one takes more room, and
// crosses the links again to be recoded. So it does that only if the delay is about as long as a write to spinning disks.
const worthRecoding = 400 * time.Millisecond

// DiskDelay is how late one of some sites is because all its disks are slow.
func DiskDelay(views map[topology.SiteID]View, site topology.SiteID) time.Duration {
	var others []time.Duration
	for id, view := range views {
		if id != site {
			others = append(others, view.Access)
		}
	}
	return health.DiskDelay(views[site].Access, others)
}

// Latest gives the site that is latest, and by how much. That is zero if none is late. A stripe can do without only one.
func (h *Health) Latest() (_ topology.SiteID, by time.Duration) {
	return h.latest, h.reachable[h.latest].Delay
}

// Avoided gives the latest site, and says whether clients' objects should be written without it.
func (h *Health) Avoided() (_ topology.SiteID, worth bool) {
	site, by := h.Latest()
	return site, by >= worthRecoding
}

// Delay is how much later than usual a site answers, or zero unless it is late.
func (h *Health) Delay(site topology.SiteID) time.Duration { return h.reachable[site].Delay }

// ForObjects gives the health without a site that clients' objects go round.
func (h *Health) ForObjects() *Health {
	if site, worth := h.Avoided(); worth {
		return cmp.Or(h.Without(site), h)
	}
	return h
}

// WriteDelay is that of the latest site that writes of objects wait for all the same.
func (h *Health) WriteDelay() time.Duration {
	if _, by := h.Latest(); by < worthRecoding || len(h.in) <= h.least {
		return by
	}
	return h.nextDelay()
}

// nextDelay is that of the latest site but one.
func (h *Health) nextDelay() (by time.Duration) {
	for site, view := range h.reachable {
		if site != h.latest {
			by = max(by, view.Delay)
		}
	}
	return by
}

// Bypass is the volumes that leave out the latest site.
type Bypass struct {
	volumes          []*volume.Volume
	possible, tooFew bool
}

// Bypass picks them from all volumes.
func (h *Health) Bypass(all map[volume.ID]*volume.Volume) Bypass {
	site, avoided := h.Avoided()
	others := h.Without(site)
	if others == nil || h.Refusal() != nil {
		return Bypass{}
	}
	volumes, _ := others.Writable(all)
	return Bypass{volumes, true, len(volumes) == 0 || volumes[0].Full || avoided && others.Shortfall(all) > 0}
}
