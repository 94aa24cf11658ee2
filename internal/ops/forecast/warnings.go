package forecast

import (
	"fmt"
	"math"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
)

// warnings lists the ways in which the workload does not fit the cluster, even with profile p.
func (m *model) warnings(p *Profile, ledgers *Ledgers) []string {
	var all []string
	warn := func(format string, args ...any) { all = append(all, fmt.Sprintf(format, args...)) }
	m.checkLoad(p, warn)
	m.checkSpace(p, warn)
	m.checkPacking(p.Small, warn)
	m.checkNodeMemory(p.NodeMemory, warn)
	ledgers.check(warn)
	for _, goal := range []struct {
		what   string
		sc     Scenario
		within time.Duration
	}{
		{"One node", p.Node, m.load.HealNodeWithin},
		{"A rack", p.Rack, m.load.HealRackWithin},
		{fmt.Sprintf("A loss of %d nodes at random", m.rackNodes), p.Random, m.load.HealRackWithin},
	} {
		if goal.within > 0 && goal.sc.HealSeconds > goal.within.Seconds() {
			warn("%s takes about %s to heal with %s, and the target is %s. The %s are the limit. Clients ask for %s of the "+
				"survivors' time at first. With no clients it takes %s.", goal.what, units.Seconds(goal.sc.HealSeconds), p.Name,
				units.Seconds(goal.within.Seconds()), goal.sc.LimitedBy, units.Percent(goal.sc.ClientShare),
				units.Seconds(goal.sc.IdleHealSeconds))
		}
	}
	return all
}

// checkLoad holds the peaks against the links and the disks. Load spreads evenly, so the slowest of each decides.
func (m *model) checkLoad(p *Profile, warn func(string, ...any)) {
	w, sites := m.load, float64(len(m.sites))
	links := math.Inf(1)
	for l := range m.crossLinks() {
		if l.Rate > 0 {
			links = min(links, float64(l.Rate)*sites*(sites-1))
		}
	}
	check := func(what string, writes, reads float64) (fits bool) {
		crossing := writes*p.WriteCrossSite + reads*p.ReadCrossSite
		busy := m.diskShare(p.code, m.perNode(writes/float64(w.ObjectSize), reads/float64(w.ReadSize)))
		if crossing > links {
			warn("%s cannot fit the links. They would have to carry %s, and all together they carry %s.",
				what, units.Rate(crossing), units.Rate(links))
		}
		if busy > 1 {
			warn("%s cannot fit the disks. With its seeks, it would take %s of their time.", what, units.Percent(busy))
		}
		return crossing <= links && busy <= 1
	}

	writes, reads := w.WritesPerSecond*float64(w.ObjectSize), w.ReadsPerSecond*float64(w.ReadSize)
	offered := func(perSecond float64, kind string, size int64) string {
		return fmt.Sprintf("%s %s a second of %s each (%s)",
			units.Count(perSecond), kind, units.Bytes(size), units.Rate(perSecond*float64(size)))
	}
	writesFit := check(offered(w.WritesPerSecond, "writes", w.ObjectSize), writes, 0)
	readsFit := check(offered(w.ReadsPerSecond, "reads", w.ReadSize), 0, reads)
	if writesFit && readsFit {
		check(fmt.Sprintf("Writing %s while reading %s", units.Rate(writes), units.Rate(reads)), writes, reads)
	}
	check(fmt.Sprintf("The peak of %s written and %s read", units.Rate(w.PeakWriteRate), units.Rate(w.PeakReadRate)),
		float64(w.PeakWriteRate), float64(w.PeakReadRate))
	if peak := float64(w.PeakWriteRate); peak > 0 && writes > peak {
		warn("The peak of %s written allows %s objects of %s a second. To make %s, they must average %s or less.",
			units.Rate(peak), units.Count(math.Floor(peak/float64(w.ObjectSize))), units.Bytes(w.ObjectSize),
			units.Count(w.WritesPerSecond), units.Bytes(peak/w.WritesPerSecond))
	}
}

func (m *model) checkSpace(p *Profile, warn func(string, ...any)) {
	full := m.rawBytes(p.code) / m.rawCapacity()
	if float64(m.load.StoredBytes) > p.UsableBytes {
		warn("%s raw holds %s with %s, since writes stop at %.1f%% full, to leave room for a rack's repair. %s would fill %.1f%% of it: add nodes.",
			units.Bytes(m.rawCapacity()), units.Bytes(p.UsableBytes), p.Name, 100*m.rawLimit()/m.rawCapacity(),
			units.Bytes(m.load.StoredBytes), 100*full)
	}
	const repairLimit = placement.RepairPercent / 100.0
	s := m.smallest()
	left := s.nodes - m.rackNodes
	if left < p.code.Width() {
		warn("Site %s cannot rebuild a rack of %d nodes until they are replaced: %s needs %d nodes there. "+
			"Add nodes, or split the racks.", s.name, m.rackNodes, p.Name, p.code.Width())
		return
	}
	if room := float64(left) / float64(s.nodes); full > room*repairLimit {
		warn("Above %s full, a site has no room to rebuild %d nodes, and above %.1f%% it has too little, since repair "+
			"leaves %s of each disk free. This archive fills %.1f%%: the rest of such a repair would wait for new nodes.",
			units.Percent(room), m.rackNodes, 100*room*repairLimit, units.Percent(1-repairLimit), 100*full)
	}
}
