package forecast

import (
	"fmt"
	"math"

	"github.com/regrow-archive/regrow/code"
)

// work is what is asked of disks.
type work struct{ accesses, bytes float64 }

func (w work) plus(v work) work     { return work{w.accesses + v.accesses, w.bytes + v.bytes} }
func (w work) times(n float64) work { return work{n * w.accesses, n * w.bytes} }

// seconds is how long w takes one of the site's disks.
func (m *model) seconds(w work, s site) float64 { return w.accesses*m.access + w.bytes/s.meanRate() }

// clients is the disks' work, in all sites together, for one write and one read of the usual size.
type clients struct {
	write, read work
	// What a read would take more, if each position of one site were lost by itself in turn: there, and elsewhere.
	degradedThere, degradedElsewhere work
}

// clientWork plans reads at offsets spread evenly over a stripe. A read costs one access for each fragment that it
// touches, and a write two: one for its bytes, and one to sync them.
func (m *model) clientWork(c *code.Code) (all clients, err error) {
	const offsets = 16
	stripes, data := cut(m.load.ObjectSize)
	all.write = work{2 * stripes * float64(c.Fragments()), float64(m.load.ObjectSize) * footprint(c, m.load.ObjectSize)}

	length := int(min(m.load.ReadSize, int64(data)))
	share := float64(m.load.ReadSize) / float64(length) / offsets
	for i := range offsets {
		windows := c.Windows(c.PartSize(data), (data-length)*(2*i+1)/(2*offsets), length)
		sound, err := m.readSpans(c, c.PartSize(data), windows, code.Set{})
		if err != nil {
			return all, err
		}
		for lost := range sound.touched.All() {
			all.read = all.read.plus(sound.work(lost).times(share))
			degraded, err := m.readSpans(c, c.PartSize(data), windows, code.SetOf(lost))
			if err != nil {
				return all, err
			}
			for p := range degraded.touched.Union(sound.touched).All() {
				sum := &all.degradedElsewhere
				if c.Site(p) == c.Site(lost) {
					sum = &all.degradedThere
				}
				*sum = sum.plus(degraded.work(p).plus(sound.work(p).times(-1)).times(share / float64(len(m.sites))))
			}
		}
	}
	return all, nil
}

// spans are the bytes of each fragment from the first that a read needs to the last.
type spans struct {
	touched  code.Set
	from, to [code.MaxFragments]int
}

func (s *spans) work(p code.Position) work {
	if !s.touched.Has(p) {
		return work{}
	}
	return work{1, float64(s.to[p] - s.from[p])}
}

func (m *model) readSpans(c *code.Code, partSize int, windows []code.Window, lost code.Set) (*spans, error) {
	all := new(spans)
	for _, w := range windows {
		plan, err := c.PlanRead(w.First, w.Count, code.Situation{Unusable: lost, Prices: m.prices})
		if err != nil {
			return nil, fmt.Errorf("no plan for a read without %v: %w", lost, err)
		}
		for _, source := range plan.Sources {
			for _, h := range source.Helpers {
				p, from, to := h.Position, h.Parts[0]*partSize+w.Offset, h.Parts[len(h.Parts)-1]*partSize+w.Offset+w.Length
				if all.touched.Has(p) {
					from, to = min(from, all.from[p]), max(to, all.to[p])
				}
				all.touched, all.from[p], all.to[p] = all.touched.With(p), from, to
			}
		}
	}
	return all, nil
}

// sweeps gives the slots that each site's disks pass over for a repair. As the healer does, it leaves a helper
// out if that saves disk time and sends no more between sites: ten whole fragments in place of eleven halves.
func (m *model) sweeps(c *code.Code, plan *code.Plan, lost code.Set, to int) []float64 {
	of := func(plan *code.Plan) (bySite []float64, sum float64) {
		bySite = make([]float64, len(m.sites))
		for _, s := range plan.Sources {
			for _, h := range s.Helpers {
				slots := m.swept(c, h, m.sites[s.Site])
				bySite[s.Site], sum = bySite[s.Site]+slots, sum+slots
			}
		}
		return bySite, sum
	}
	bySite, sum := of(plan)
	if plan.Cost.CrossSite == 0 {
		without := code.Situation{Site: to, Unusable: lost.With(plan.Sources[0].Helpers[0].Position), Prices: m.prices}
		if other, err := c.PlanRepair(lost, without); err == nil && other.Cost.CrossSite == 0 {
			if fewer, less := of(other); less < sum {
				return fewer
			}
		}
	}
	return bySite
}

// swept is the share of its slot that a helper's disk spends time on. It passes over a gap between the parts that are
// wanted, within a fragment or on to the next, unless a seek is quicker.
func (m *model) swept(c *code.Code, h *code.Helper, s site) float64 {
	_, data := cut(m.load.ObjectSize)
	partSize := float64(c.PartSize(data))
	parts, last := 0.0, h.Parts[len(h.Parts)-1]-c.Parts()
	for _, part := range h.Parts {
		parts, last = parts+1+min(float64(part-last-1), m.access*s.meanRate()/partSize), part
	}
	return parts / float64(c.Parts())
}

// rates are requests a second, in the whole cluster.
type rates struct{ writes, reads float64 }

// peak is the most requests that both of the workload's limits allow: on requests, and on bytes.
func (m *model) peak() rates {
	lesser := func(requests float64, bytes, size int64) float64 {
		if byBytes := float64(bytes) / float64(size); requests == 0 || bytes > 0 && byBytes < requests {
			return byBytes
		}
		return requests
	}
	w := m.load
	return rates{lesser(w.WritesPerSecond, w.PeakWriteRate, w.ObjectSize), lesser(w.ReadsPerSecond, w.PeakReadRate, w.ReadSize)}
}

// at is the work of each second, while nothing is lost.
func (c clients) at(r rates) work { return c.write.times(r.writes).plus(c.read.times(r.reads)) }

// repairRate is the bytes a second that one disk moves for repair, beside this work for clients in each second.
// Repair has the time that clients leave, and seeks at the start of each run and after each slice in which one came.
func (m *model) repairRate(s site, load work) float64 {
	slice, interrupted := sliceBytes/s.meanRate(), 0.0
	for range 4 { // a slice that must seek is longer, and so more likely to be interrupted in its turn
		interrupted = 1 - math.Exp(-load.accesses*(slice+interrupted*m.access))
	}
	seeks := interrupted + (1-interrupted)*sliceBytes/runBytes
	return max(1-m.seconds(load, s), repairFloor) * sliceBytes / (slice + seeks*m.access)
}

// sweepSeconds is how long so many of a site's disks take to move bytes for repair. Beside their steady load, they
// serve degraded reads, which dwindle as the repair goes on.
func (m *model) sweepSeconds(s site, disks, bytes float64, steady, degraded work) (seconds float64) {
	const steps = 20
	for i := range steps {
		load := steady.plus(degraded.times((float64(i) + 0.5) / steps)).times(1 / disks)
		seconds += bytes / steps / disks / m.repairRate(s, load)
	}
	return seconds
}
