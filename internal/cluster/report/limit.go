package report

import "time"

// DiskUse is shares of a disk's time.
type DiskUse struct {
	Clients float32 `json:"clients"`
	Repair  float32 `json:"repair"`
	Upkeep  float32 `json:"upkeep"` // the scrub, compaction and recoding, which give way to the others
}

// Busy is the share that could not be put off.
func (u DiskUse) Busy() float32 { return min(1, u.Clients+u.Repair) }

// Disks is how a site's disks have spent the last few seconds.
type Disks struct {
	Mean        DiskUse `json:"mean"`
	Busiest     DiskUse `json:"busiest"`
	BusiestNode string  `json:"busiest_node,omitempty"`

	count int
}

// Add counts one more disk.
func (d *Disks) Add(node string, u DiskUse) {
	d.count++
	d.Mean = d.Mean.towards(u, 1/float32(d.count))
	if u.Busy() > d.Busiest.Busy() {
		d.Busiest, d.BusiestNode = u, node
	}
}

// useMemory is about how far back a DiskUse looks.
const useMemory = 2 * time.Second

// After gives the recent use once the disk has worked for these times, in the time elapsed.
func (u DiskUse) After(elapsed, clients, repair, upkeep time.Duration) DiskUse {
	if elapsed <= 0 {
		return u
	}
	share := func(d time.Duration) float32 { return float32(d) / float32(elapsed) }
	next := u.towards(DiskUse{share(clients), share(repair), share(upkeep)}, min(1, float32(elapsed)/float32(useMemory)))
	return DiskUse{min(1, next.Clients), min(1, next.Repair), min(1, next.Upkeep)}
}

func (u DiskUse) towards(v DiskUse, weight float32) DiskUse {
	return DiskUse{
		u.Clients + weight*(v.Clients-u.Clients), u.Repair + weight*(v.Repair-u.Repair), u.Upkeep + weight*(v.Upkeep-u.Upkeep),
	}
}

const (
	saturated = 0.7  // of a disk's time
	starved   = 0.85 // of the processors'
	delayed   = 0.25 // of the time, for which a link's budget made repair wait
	helping   = 0.05 // of a disk's time, without which it has no part in the repair
)

// Limit names what holds back a repair that is running. linkWait is the share of time for which the most loaded
// link made it wait. The words hold no figure, so that they stay the same while the cause does.
func Limit(sites []Site, linkWait float32) string {
	var all, one *Site // whose disks are busiest on average, and that has the busiest one
	for i, s := range sites {
		if d := s.Disks; d.Mean.Repair >= helping && (all == nil || d.Mean.Busy() > all.Disks.Mean.Busy()) {
			all = &sites[i]
		}
		if d := s.Disks; d.Busiest.Repair >= helping && (one == nil || d.Busiest.Busy() > one.Disks.Busiest.Busy()) {
			one = &sites[i]
		}
	}
	switch {
	// A call to the disk counts as its time until a processor sees it end, so the disks' figures mean little then.
	case all != nil && all.Processors >= starved && linkWait < delayed:
		return "the processors of site " + all.Name + "'s nodes"
	case all != nil && all.Disks.Mean.Busy() >= max(saturated, linkWait):
		if mean := all.Disks.Mean; mean.Clients > mean.Repair {
			return "the disks of site " + all.Name + ", which spend most of their time on clients"
		}
		return "the disks of site " + all.Name
	case linkWait >= delayed:
		return "the link budget"
	case one != nil && one.Disks.Busiest.Busy() >= saturated:
		return "the busiest disks of site " + one.Name + ", while others have time to spare"
	}
	for _, s := range sites {
		if mean := s.Disks.Mean; mean.Clients >= saturated && mean.Repair > 0 { // they leave repair too little to count as helping
			return "the disks of site " + s.Name + ", which spend most of their time on clients"
		}
	}
	return "processors or the network, since nothing else is saturated"
}
