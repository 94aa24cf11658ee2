package health

import (
	"slices"
	"time"
)

// A disk is judged beside the others of its site, so none is slow where all are, as behind one ailing controller or in a hot hall.
// For that, whole sites are held against each other. They are compared by the time of one access and not by their queues,
// since a site that heals has long queues, and going round it would send more between sites.

const (
	// quickAccess is what a sound spinning disk may take. A site that does no worse says nothing, so its view does not change.
	quickAccess    = 20 * time.Millisecond
	slowSiteRatio  = 3 // less than for one disk, since a median has little noise
	accessesWaited = 8 // by a write: its own, and those of the calls that are ahead of it
)

// SiteAccess is what the median disk of a group now takes for an access, or zero if that is quick. It is told what it gave last,
// and keeps to that unless it has changed by a third.
func SiteAccess(group []*Peer, was time.Duration) time.Duration {
	var latest []time.Duration
	for _, p := range group {
		if p.state.Present() {
			latest = append(latest, p.latestAccess)
		}
	}
	if len(latest) == 0 {
		return 0
	}
	switch is := median(latest); {
	case (is - was).Abs() < was/3:
		return was
	case is > quickAccess:
		return is.Round(time.Millisecond)
	}
	return 0
}

// DiskDelay is how much later a site answers because all its disks are slow, given each site's SiteAccess.
func DiskDelay(own time.Duration, others []time.Duration) time.Duration {
	if len(others) == 0 {
		return 0
	}
	usual := median(slices.Clone(others))
	if own <= max(slowAccess, slowSiteRatio*usual) {
		return 0
	}
	return accessesWaited * (own - usual)
}
