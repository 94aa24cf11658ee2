package forecast

import (
	"fmt"
	"math"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
)

func (m *model) disk(s site) disktime.Disk {
	return disktime.Disk{Rate: s.meanRate(), Access: m.access}
}

// perNode is the load of so many writes and reads a second, of the usual sizes.
func (m *model) perNode(writes, reads float64) disktime.Load {
	nodes, capacity := float64(m.nodes()), 0.0
	for _, s := range m.sites {
		capacity += s.capacity
	}
	return disktime.Load{
		Ranges: reads / nodes, RangeBytes: float64(m.load.ReadSize), Images: writes / nodes, ImageBytes: float64(m.load.ObjectSize),
		On: disktime.Size{Nodes: m.nodes(), Sites: len(m.sites), SlotBytes: placement.SlotBytesOn(int64(capacity / nodes))},
	}
}

// lesser is the most requests that both of the workload's limits allow: on requests, and on bytes.
func lesser(requests float64, bytes, size int64) float64 {
	if byBytes := float64(bytes) / float64(size); requests == 0 || bytes > 0 && byBytes < requests {
		return byBytes
	}
	return requests
}

// peak is the workload's. The writes for which its bytes leave no room are of small objects.
func (m *model) peak() disktime.Load {
	w := m.load
	writes := lesser(w.WritesPerSecond, w.PeakWriteRate, w.ObjectSize)
	l := m.perNode(writes, lesser(w.ReadsPerSecond, w.PeakReadRate, w.ReadSize))
	l.SmallPuts = max(0, w.WritesPerSecond-writes) / float64(m.nodes())
	return l
}

// perDisk is what a site's mean disk has of the cluster's mean work.
func (m *model) perDisk(s site) float64 { return m.shareOf(s) * float64(m.nodes()) / float64(s.nodes) }

// diskShare is how much of the disks' time a load takes while nothing is lost, in the site that has least.
func (m *model) diskShare(c *code.Code, l disktime.Load) (share float64) {
	for _, s := range m.sites {
		share = max(share, m.perDisk(s)*m.disk(s).Busy(l.Steady(c).Plus(1, l.Reading(c))))
	}
	return share
}

// fitsWithASiteOut is the share of the peak that the other sites' disks can bear. They take all the writes, and a range
// of the missing site must be made from many fragments.
func (m *model) fitsWithASiteOut(c *code.Code) (share float64, helpers int, err error) {
	plan, err := c.PlanRead(0, 1, code.Situation{Site: 1, Unusable: c.SiteSet(c.Site(c.Holder(0))), Prices: m.prices})
	if err != nil {
		return 0, 0, fmt.Errorf("no plan for a read with a site out: %w", err)
	}
	for _, s := range plan.Sources {
		helpers += len(s.Helpers)
	}
	l, others := m.peak(), float64(len(m.sites)-1)
	written, err := code.New(c.Shape().Winding())
	if err != nil {
		return 0, 0, err
	}
	work := l.Reading(c).Plus(float64(helpers)/others, l.Decoding(written))
	fewer := c.Shape()
	fewer.Sites = min(m.width, len(m.sites)-1)
	if narrow, err := code.New(fewer); err == nil {
		work = work.Plus((others+1)/others, l.Steady(narrow))
	}
	share = 1
	for _, s := range m.sites {
		share = min(share, bearable/(m.perDisk(s)*m.disk(s).Busy(work)))
	}
	return round(share), helpers, nil
}

// helpers gives how many disks of each site a repair reads. In a burst the healer leaves one out, if that reads fewer
// and sends no more between sites: ten whole fragments in place of eleven halves.
func (m *model) helpers(c *code.Code, plan *code.Plan, lost code.Set, to int) (bySite, inBurst []float64) {
	of := func(plan *code.Plan) []float64 {
		bySite := make([]float64, m.width)
		for _, s := range plan.Sources {
			bySite[s.Site] += float64(len(s.Helpers))
		}
		return bySite
	}
	if plan.Cost.CrossSite == 0 {
		without := code.Situation{Site: to, Unusable: lost.With(plan.Sources[0].Helpers[0].Position), Prices: m.prices}
		if other, err := c.PlanRepair(lost, without); err == nil && other.Cost.CrossSite == 0 && of(other)[to] < of(plan)[to] {
			return of(plan), of(other)
		}
	}
	return of(plan), of(plan)
}

// sweepSeconds is how long a disk takes to read and write so many bytes for repair. Beside its steady load, it
// serves degraded reads, which dwindle as the repair goes on.
func sweepSeconds(d disktime.Disk, read, written float64, steady, degraded disktime.Work) (seconds float64) {
	const steps = 20
	for i := range steps {
		clients := steady.Plus((float64(i)+0.5)/steps, degraded)
		seconds += (read*d.RunSeconds(clients, runBytes, false) + written*d.RunSeconds(clients, runBytes, true)) / runBytes / steps
	}
	return seconds
}

// lasts is the seconds until room is used up, or zero if nothing is written.
func lasts(room, rate float64) float64 {
	if rate <= 0 {
		return 0
	}
	return math.Floor(room / rate)
}
