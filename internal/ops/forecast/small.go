package forecast

import (
	"math"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// scatteredMoves is how often an object is packed again if deletes are scattered over all ages. It outlasts each pack with a chance of three in four.
const scatteredMoves = 3

// Small is the life of the workload's small objects: each is written, packed, and in the end deleted.
type Small struct {
	WritesPerSecond float64 `json:"writes_per_second"` // all year
	CrossSite       float64 `json:"cross_site_bytes_each"`
	Gateways        int     `json:"gateways_to_pack"`

	// Objects that expire by age leave whole packs empty, and the bill is for that. These are for deletes that are scattered.
	RepackingCost       float64 `json:"yearly_repacking_if_scattered"`
	GatewaysIfScattered int     `json:"gateways_if_scattered"`
}

func (m *model) completeSmallObjects() {
	w := &m.load
	some := w.SmallObjects+w.DeletesPerSecond > 0
	if w.SmallObjectSize == 0 {
		w.SmallObjectSize = assumedSmallSize
		if some {
			m.assume("Small objects are %s each.", units.Bytes(w.SmallObjectSize))
		}
	}
	if some && w.DeletesPerSecond == 0 {
		m.assume("As many small objects as the archive holds are written each year. If they come and go, give deletes_per_second.")
	}
}

func (m *model) packsSmallObjects() bool { return m.packUpTo >= m.load.SmallObjectSize }

// inPack is how many small objects fill one.
func (m *model) inPack() int64 {
	return min(max(stripe.MaxRun/m.load.SmallObjectSize, 1), stripe.MaxSharers)
}

// looseCode is that of a small object which has not been packed.
func (m *model) looseCode(c *code.Code) *code.Code {
	if copies, err := code.New(c.Shape().Copies()); err == nil && m.copiesUpTo >= m.load.SmallObjectSize {
		return copies
	}
	return c
}

// looseObjects are those that the peak's writes bring until packing's next pass.
func (m *model) looseObjects() float64 {
	if !m.packsSmallObjects() {
		return m.load.SmallObjects
	}
	return min(m.load.SmallObjects, max(m.load.WritesPerSecond, m.load.DeletesPerSecond)*(m.packAfter+m.packAfter/4).Seconds())
}

// smallBytes is the disk space that the small objects take.
func (m *model) smallBytes(c *code.Code) float64 {
	const label = 200 // bytes of a packed object, with a key of usual length
	size, loose := m.load.SmallObjectSize, m.looseObjects()
	packed := (m.load.SmallObjects - loose) * float64(size+label) * footprint(c, m.inPack()*size)
	return packed + loose*float64(size)*footprint(m.looseCode(c), size)
}

func (m *model) smallObjects(p *Profile) (s Small) {
	size, deletes := float64(m.load.SmallObjectSize), m.load.DeletesPerSecond
	if s.WritesPerSecond = deletes; deletes == 0 {
		s.WritesPerSecond = m.load.SmallObjects / yearSeconds
	}
	// A move reads the object where it is, and writes it coded. Whole copies are in the packer's own site, if that has a share.
	write, read, move := p.WriteCrossSite, p.ReadCrossSite, size*(p.ReadCrossSite+p.WriteCrossSite)+moveTalk
	if m.looseCode(p.code) != p.code {
		write, read = float64(m.width)-m.atHome(), 1-m.atHome()
	}
	if s.CrossSite = size*write + writeTalk; deletes > 0 {
		s.CrossSite += deleteTalk
	}
	if !m.packsSmallObjects() {
		return s
	}
	s.CrossSite += size*(read+p.WriteCrossSite) + moveTalk
	gateways := func(movesPerSecond float64) int {
		return int(math.Ceil(movesPerSecond / min(packedObjects, packedBytes/size)))
	}
	s.Gateways, s.GatewaysIfScattered = gateways(s.WritesPerSecond), gateways(s.WritesPerSecond+scatteredMoves*deletes)
	s.RepackingCost = scatteredMoves * deletes * yearSeconds * move / gigabyte * m.meanPrice()
	return s
}

func (m *model) checkPacking(s Small, warn func(string, ...any)) {
	if s.Gateways > m.gateways {
		warn("Packing %s small objects a second takes %d gateways, and the cluster has %d. The rest would stay as they were written: add gateways.",
			units.Count(s.WritesPerSecond), s.Gateways, m.gateways)
	}
}
