package code

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// ErrUndecodable means that the usable fragments and the sources in hand do not give what is wanted.
var ErrUndecodable = errors.New("too few fragments to decode")

// Situation is what a plan must work with.
type Situation struct {
	Site     int // where the result is wanted; -1 for a reader outside the stripe's sites
	Unusable Set // lost, or not to be asked
	Prices   Prices
	Have     []*Source // already received, from any earlier plans for the same stripe
	Pick     uint      // any number; it chooses which of a site's whole copies a read asks first
	// Spares are those of Site that a repair may read. It does so only for losses that the site's own parities cannot make up for.
	Spares SpareSet
}

// Plan is a way to compute some parts of a stripe. It is shared, and must not be changed.
type Plan struct {
	Sources []*Source // still to fetch
	Spares  SpareSet  // to read whole, in the receiver's site
	Finish  *Program  // from the rows of each of Situation.Have, then of each of Sources, then of each of Spares, to what is wanted
	Cost    Cost      // of Sources and Spares
	// Joint marks the last resort, which may take in all of a stripe's data parts however few are wanted.
	Joint bool

	ends      []ends // of a read's sources, those in hand first
	outputs   []int  // likewise: see Output
	spareRows int
}

// Intake is what the receiver takes in, in fragments. site is its own.
func (p *Plan) Intake(site int) float64 {
	all, near := p.spareRows, p.spareRows
	for _, s := range p.Sources {
		for _, h := range s.Helpers {
			all += h.Rows()
			if s.Site == site {
				near += h.Rows()
			}
		}
	}
	return p.Cost.CrossSite + p.Cost.SameSite*float64(near)/float64(max(all, 1))
}

// Cost is traffic, counted in fragments.
type Cost struct {
	CrossSite float64 // over the links between sites
	SameSite  float64 // sent by helpers, inside their sites
	Disk      float64 // read by helpers
	Weighted  float64 // CrossSite and SameSite, each byte at its price
}

// A style limits the plans that are considered.
type style struct {
	direct bool // a wanted part that can be fetched is, whatever the prices
	noSums bool // sites send parts only as they are
}

type planKey struct {
	code         *Code
	want         Set   // for a repair
	style        style // for a repair
	first, count int   // for a read
	shift        int   // for a read
	site         int
	unusable     Set
	prices       Prices
	have         string
	spares       SpareSet
}

// Reads have a cache of their own, or their endless variety would push out the repairs.
var (
	repairPlans = newWeighedCache[planKey](8<<20, planFootprint)
	readPlans   = newWeighedCache[planKey](16<<20, planFootprint)
)

// kernelFootprint counts only for a joint solve. Other plans share their kernels.
const kernelFootprint = 1 << 10

// planFootprint estimates the bytes that a cached plan keeps alive.
func planFootprint(r result[*Plan]) int {
	size := 1 << 10 // mostly the key
	if r.err == nil {
		size += r.value.Finish.footprint()
		if r.value.Joint {
			size += kernelFootprint * len(r.value.Finish.steps)
		}
		for _, s := range r.value.Sources {
			size += s.footprint()
		}
	}
	return size
}

// PlanRepair plans the rebuilding of fragments, at the least weighted cost that it can find. The outputs are their
// parts, in position order. A wanted fragment that is usable is simply copied.
// The profile "rs" is the yardstick, and fetches whole fragments.
func (c *Code) PlanRepair(want Set, s Situation) (*Plan, error) {
	style := style{direct: true, noSums: c.design.noSums}
	s.Spares = c.sparesFor(s) // so that all who need none share one plan
	plan, err := c.planRepair(want, s, style)
	if s.Spares == 0 || len(s.Have) == 0 || err == nil && plan.Cost.CrossSite == 0 {
		return plan, err
	}
	// Halves in hand may regenerate a fragment, which a decoder with spares cannot do.
	s.Spares = 0
	if plain, none := c.planRepair(want, s, style); none == nil && (err != nil || plain.Cost.CrossSite < plan.Cost.CrossSite) {
		return plain, nil
	}
	return plan, err
}

func (c *Code) planRepair(want Set, s Situation, style style) (*Plan, error) {
	return c.cachedPlan(repairPlans, planKey{want: want, style: style}, s, func() (*Plan, error) {
		var addresses []address
		for p := range want.All() {
			if int(p) >= c.Fragments() {
				return nil, fmt.Errorf("code: %v has no position %d", c.shape, p)
			}
			for part := range c.Parts() {
				addresses = append(addresses, c.address(p, part))
			}
		}
		return c.plan(addresses, s, style)
	})
}

// PlanRead plans a read of count data parts from first, which are its outputs.
func (c *Code) PlanRead(first, count int, s Situation) (*Plan, error) {
	if first < 0 || count < 0 || count > c.DataParts()-first {
		return nil, fmt.Errorf("code: %v has %d data parts, and not %d from %d", c.shape, c.DataParts(), count, first)
	}
	s.Spares = 0
	shift := 0 // from the first copy to the one that is asked
	if c.shape.Whole() {
		shift = max(s.Site, 0)*c.width + int(s.Pick%uint(c.width))
	}
	return c.cachedPlan(readPlans, planKey{first: first, count: count, shift: shift}, s, func() (*Plan, error) {
		addresses := make([]address, count)
		var remote Set
		for i := range addresses {
			addresses[i] = c.partOf(c.outer.data[(first+i)/c.planes]+symbol(shift), (first+i)%c.planes)
			if p, _ := c.locate(addresses[i]); c.Site(p) != s.Site {
				remote = remote.With(p)
			}
		}
		// The reader's own site tells it nothing about less than a site's worth of other fragments.
		plan, err := c.plan(addresses, s, style{direct: remote.Len() < c.Share()})
		if err == nil {
			sources := slices.Concat(s.Have, plan.Sources)
			plan.ends, plan.outputs = endsOf(plan.Finish, sources), outputsOf(plan.Finish, sources)
		}
		return plan, err
	})
}

func (c *Code) cachedPlan(plans *cache[planKey, result[*Plan]], key planKey, s Situation,
	plan func() (*Plan, error)) (*Plan, error) {
	if s.Site < -1 || s.Site >= c.shape.Sites {
		return nil, fmt.Errorf("code: %v has no site %d", c.shape, s.Site)
	}
	var have strings.Builder
	for _, source := range s.Have {
		if source.order.code != c {
			return nil, fmt.Errorf("code: a source in hand is not from a plan for %v", c.shape)
		}
		have.Write(source.wire)
	}
	key.code, key.site, key.unusable, key.prices, key.have = c, s.Site, s.Unusable, s.Prices, have.String()
	key.spares = s.Spares
	r := plans.get(key, func() result[*Plan] { return resultOf(plan()) })
	return r.value, r.err
}

// plan makes a plan and checks it.
func (c *Code) plan(want []address, s Situation, style style) (*Plan, error) {
	plan, ok := newPlanner(c, s, style).plan(want)
	if !ok {
		return nil, fmt.Errorf("%w: %v without %v", ErrUndecodable, c.shape, s.Unusable)
	}
	if !c.passesProbe(plan, want, s) {
		return nil, fmt.Errorf("code: a bug made a wrong plan for %v in site %d without %v", c.shape, s.Site, s.Unusable)
	}
	fragments := func(rows int) float64 { return float64(rows) / float64(c.Parts()) }
	plan.spareRows = plan.Spares.Len() * c.Parts()
	cross, same, disk := 0, plan.spareRows, plan.spareRows
	if plan.Spares != 0 {
		plan.Cost.Weighted = fragments(plan.spareRows) * s.Prices.of(s.Site, s.Site)
	}
	for _, source := range plan.Sources {
		if source.Site != s.Site {
			cross += source.Rows()
			plan.Cost.Weighted += fragments(source.Rows()) * s.Prices.of(source.Site, s.Site)
		}
		for _, h := range source.Helpers {
			same += h.Rows()
			disk += len(h.Parts)
			plan.Cost.Weighted += fragments(h.Rows()) * s.Prices.of(source.Site, source.Site)
		}
	}
	plan.Cost.CrossSite, plan.Cost.SameSite, plan.Cost.Disk = fragments(cross), fragments(same), fragments(disk)
	return plan, nil
}

// Each byte of a part is an independent trial, which a wrong linear map passes once in 256 times.
const probeSize = 8

func (c *Code) newProbe() [][]byte {
	data := make([]byte, c.DataParts()*probeSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // never fails
	stripe := make([]byte, c.Fragments()*c.Parts()*probeSize)
	c.Encode(stripe, data)
	return split(stripe, probeSize)
}

// passesProbe runs a plan, with the very programs that will be used, on a stripe of random data.
// It shares no reasoning with the planner, and lets a wrong plan through once in 2^64.
func (c *Code) passesProbe(plan *Plan, want []address, s Situation) bool {
	for _, source := range plan.Sources {
		if slices.ContainsFunc(source.Helpers, func(h *Helper) bool { return s.Unusable.Has(h.Position) }) {
			return false
		}
	}
	stripe := c.probe()
	outputs := c.follow(slices.Concat(s.Have, plan.Sources), plan.Finish, stripe, probeSize, c.spareProbes(s.Site, plan.Spares)...)
	return slices.EqualFunc(outputs, want, func(row []byte, a address) bool { return bytes.Equal(row, stripe[a]) })
}

// follow runs a plan on parts of one size that are in memory, by address. The rows of its spares come last.
func (c *Code) follow(sources []*Source, finish *Program, stripe [][]byte, size int, spares ...[]byte) [][]byte {
	run := func(p *Program, in [][]byte) [][]byte {
		if p == nil {
			return in
		}
		out := split(make([]byte, p.Outputs()*size), size)
		p.Run(out, in)
		return out
	}
	received := make([][]byte, 0, finish.Inputs())
	var sent, read [][]byte
	for _, source := range sources {
		sent = sent[:0]
		for _, h := range source.Helpers {
			read = slices.Grow(read[:0], len(h.Parts))
			for _, part := range h.Parts {
				read = append(read, stripe[c.address(h.Position, part)])
			}
			sent = append(sent, run(h.Combine, read)...)
		}
		received = append(received, run(source.Sum, sent)...)
	}
	return run(finish, append(received, spares...))
}
