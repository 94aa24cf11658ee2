package forecast

import (
	"fmt"
	"math"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/disktime"
)

func (m *model) profile(shape code.Shape) (Profile, error) {
	c, err := code.New(shape)
	if err != nil {
		return Profile{}, err
	}
	for _, s := range m.sites {
		if s.nodes < c.Width() {
			return Profile{}, fmt.Errorf("it needs %d nodes in each site, and %s has %d", c.Width(), s.name, s.nodes)
		}
	}
	r, err := m.planRepairs(c)
	if err != nil {
		return Profile{}, err
	}
	readCrossSite, readPerGB, err := m.readCost(c)
	if err != nil {
		return Profile{}, err
	}

	fits, helpers, err := m.fitsWithASiteOut(c)
	if err != nil {
		return Profile{}, err
	}

	node, random := m.scatteredFailures()
	rack, twoRacks := m.rackFailures(shape, m.placement)
	p := Profile{
		Name: shape.Profile, StorageOverhead: round(c.Overhead()), ToleratedFailures: c.Tolerance(), Regenerates: shape.Regenerates(),
		UsableBytes: math.Floor(max(0, m.rawLimit()-m.smallBytes(c)) / footprint(c, m.load.ObjectSize)),
		Repair:      r.losses(),
		Node:        m.scenario(c, r, node),
		Rack:        m.scenario(c, r, rack),
		TwoRacks:    m.scenario(c, r, twoRacks),
		Random:      m.scenario(c, r, random),
		// A write sends each other site its share, and that site makes its own parities.
		WriteCrossSite: round((float64(m.width) - m.atHome()) * float64(c.Share()*c.Parts()) / float64(c.DataParts())),
		ReadCrossSite:  round(readCrossSite),
		ClientShare:    m.diskShare(c, m.peak()),
		SiteOut:        SiteOut{helpers, fits},
		SmallBytes:     math.Floor(m.smallBytes(c)),
		code:           c,
	}
	p.Room.Bytes = max(0, p.UsableBytes-float64(m.load.StoredBytes))
	p.Room.Seconds = lasts(p.Room.Bytes, float64(m.load.WrittenPerYear)/yearSeconds)
	p.Room.PeakSeconds = lasts(p.Room.Bytes, float64(m.load.PeakWriteRate))
	p.Bill = Bill{
		Storage: m.rawBytes(c) / terabyte * m.load.PricePerTBMonth * 12,
		Repair:  m.repairBill(&p),
		Writes:  float64(m.load.WrittenPerYear) / gigabyte * p.WriteCrossSite * m.meanPrice(),
		Reads:   float64(m.load.ReadPerYear) / gigabyte * readPerGB,
	}
	p.Small = m.smallObjects(&p)
	p.Bill.SmallObjects = p.Small.CrossSite * p.Small.WritesPerSecond * yearSeconds / gigabyte * m.meanPrice()
	p.NodeMemory = m.nodeMemory(c)
	p.Cache = m.cache(p.Bill.Reads)
	p.YearlyCost = p.Bill.Total()
	return p, nil
}

// rawBytes is the disk space that the archive takes.
func (m *model) rawBytes(c *code.Code) float64 {
	return float64(m.load.StoredBytes)*footprint(c, m.load.ObjectSize) + m.smallBytes(c)
}

// repairBill prices a year's expected losses.
func (m *model) repairBill(p *Profile) (dollars float64) {
	for _, e := range m.expect(p) {
		dollars += e.perYear * float64(e.nodes) * m.rawBytes(p.code) / float64(m.nodes()) / terabyte * e.DollarsPerTB
	}
	return dollars
}

// readCost plans reads of the usual size from every site, at offsets spread evenly over a stripe.
// It returns the cross-site bytes for each byte read, and the dollars for a gigabyte.
func (m *model) readCost(c *code.Code) (crossSite, perGB float64, err error) {
	const offsets = 64
	_, inStripe := disktime.Cut(float64(m.load.ObjectSize))
	data := int(inStripe)
	length, partSize := int(min(m.load.ReadSize, int64(data))), c.PartSize(data)
	total := float64(length) * offsets * float64(len(m.sites))
	crossSite = 1 - m.atHome()
	perGB = crossSite * m.meanPrice()
	for site := range m.width {
		for i := range offsets {
			for _, w := range c.Windows(partSize, (data-length)*(2*i+1)/(2*offsets), length) {
				plan, err := c.PlanRead(w.First, w.Count, code.Situation{Site: site, Prices: m.prices})
				if err != nil {
					return 0, 0, fmt.Errorf("no plan for a healthy read: %w", err)
				}
				wanted := 1 - float64(w.Slack.Head+w.Slack.Tail)/float64(w.Count*w.Length)
				share := float64(c.Parts()*w.Length) * wanted / total
				crossSite += plan.Cost.CrossSite * share
				perGB += plan.Cost.Weighted * share
			}
		}
	}
	return crossSite, perGB, nil
}

// cache keeps the most popular objects, and of those only what lies in other sites.
func (m *model) cache(readsBill float64) Cache {
	const exponent, zeta = 1.1, 10.584
	reads := func(top float64) float64 { return max(0, zeta-math.Pow(top+0.5, 1-exponent)/(exponent-1)) } // the sum of rank^-exponent
	size, sites := float64(m.load.ObjectSize), float64(len(m.sites))
	bytes := meanOver(len(m.sites), func(s int) float64 { return m.sites[s].cache })
	best := min(1, reads(bytes/size*sites/(sites-1))/reads(max(1, float64(m.load.StoredBytes)/size)))
	return Cache{bytes, math.Floor(readsBill * max(0, 1-cacheMisses*(1-best)))}
}

// rival prices Reed-Solomon with per-site sums, which stores, writes and reads just as rs does.
func (m *model) rival(rs *Profile) *Rival {
	r := &Rival{Bill: rs.Bill}
	for lost := 1; lost <= rs.code.Width(); lost++ {
		_, withSums := rs.code.ReedSolomon(lost)
		r.Repair = append(r.Repair, withSums)
	}
	per := func(f failure) float64 {
		return m.perRebuilt(f, len(r.Repair), func(_, lost int) float64 { return r.Repair[lost-1] })
	}
	node, random := m.scatteredFailures()
	rack, twoRacks := m.rackFailures(rs.code.Shape(), m.placement)
	r.Node, r.Rack, r.Random = per(node), per(rack), per(random)
	priced := func(f failure) Scenario { return Scenario{DollarsPerTB: per(f) * m.meanPrice() * terabyte / gigabyte} }
	r.Bill.Repair = m.repairBill(&Profile{code: rs.code, Node: priced(node), Rack: priced(rack), TwoRacks: priced(twoRacks), Random: priced(random)})
	r.YearlyCost = r.Bill.Total()
	return r
}
