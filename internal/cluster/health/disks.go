package health

import (
	"slices"
	"time"
)

// A disk is judged beside the others of its site, so none is slow where all are, as behind one ailing controller or in a hot hall.
// For that, whole sites are held against each other. They are compared by the time of one access and not by their queues,
// since a site that heals has long queues, and going round it would send more between sites.

const (
	// quickAccess is about what a sound spinning disk takes. A site that does better says nothing, and counts as taking that.
	quickAccess    = 10 * time.Millisecond
	slowSiteRatio  = 3  // less than for one disk, since a median has little noise
	accessesWaited = 20 // by a change: its data's and its log's, and those that are ahead of each on the busiest of their disks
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
	usual := max(median(slices.Clone(others)), quickAccess)
	if own <= slowSiteRatio*usual {
		return 0
	}
	return accessesWaited * (own - usual)
}
