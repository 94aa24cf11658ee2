package code

import (
	"bytes"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func mustNew(t testing.TB, s Shape) *Code {
	t.Helper()
	c, err := New(s)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// The wider shapes that docs/codes.md compares.
var tenPlusThree, twentyPlusFour = Shape{"local", 4, 10, 1, 0, false}, Shape{"local", 4, 20, 2, 0, false}

// The shape of new volumes.
var serpentine = Shape{"local", 4, 10, 0, 0, true}

// eachCode runs a test in parallel for every profile on four sites and on three, and for the wider shapes and the shorter words.
func eachCode(t *testing.T, test func(*testing.T, *Code)) {
	t.Parallel()
	shapes := append(wordShapes(), tenPlusThree, twentyPlusFour, serpentine, Shape{"local", 3, 10, 0, 0, true})
	for _, profile := range Profiles() {
		shapes = append(shapes, Shape{profile, 4, 10, 0, 0, false}, Shape{profile, 3, 10, 0, 0, false})
	}
	for _, shape := range shapes {
		c := mustNew(t, shape)
		t.Run(c.shape.String(), func(t *testing.T) {
			t.Parallel()
			test(t, c)
		})
	}
}

// stripe is real data, encoded, on which plans are run the way that nodes and gateways run them.
type stripe struct {
	*Code
	data, fragments []byte
	partSize        int
	calls           []func() // every program that the last execute ran
}

func dirty(n int) []byte { return bytes.Repeat([]byte{0xa5}, n) }

func newStripe(c *Code, dataLen int) *stripe {
	s := &stripe{Code: c, data: make([]byte, dataLen), partSize: c.PartSize(dataLen)}
	_, _ = rand.NewChaCha8([32]byte{1}).Read(s.data)
	s.fragments = dirty(c.Fragments() * c.Parts() * s.partSize)
	c.Encode(s.fragments, s.data)
	return s
}

// smallStripe has parts just long enough that a wrong one will not be right by chance.
func smallStripe(c *Code) *stripe { return newStripe(c, 4*c.DataParts()) }

func (s *stripe) fragment(p Position) []byte {
	size := s.Parts() * s.partSize
	return s.fragments[int(p)*size:][:size]
}

func (s *stripe) run(p *Program, in [][]byte) [][]byte {
	if p == nil {
		return in
	}
	out := split(dirty(p.Outputs()*s.partSize), s.partSize)
	p.Run(out, in)
	s.calls = append(s.calls, func() { p.Run(out, in) })
	return out
}

// traffic is bytes that were really moved.
type traffic struct {
	sent           [MaxSites]int // by each site's sources
	helpers, disks int
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fetch returns a source's rows. The source and its helpers go through their wire formats on the way.
func (s *stripe) fetch(source *Source, moved *traffic) [][]byte {
	source = must(ParseSource(must(source.MarshalBinary())))
	var sent [][]byte
	for _, h := range source.Helpers {
		h = must(ParseHelper(must(h.MarshalBinary())))
		var read [][]byte
		for _, part := range h.Parts {
			read = append(read, s.fragment(h.Position)[part*s.partSize:][:s.partSize])
		}
		rows := s.run(h.Combine, read)
		sent = append(sent, rows...)
		moved.disks += len(read) * s.partSize
		moved.helpers += len(rows) * s.partSize
	}
	rows := s.run(source.Sum, sent)
	moved.sent[source.Site] += len(rows) * s.partSize
	return rows
}

// execute returns a plan's outputs end to end, and the traffic of its sources.
func (s *stripe) execute(plan *Plan, have []*Source, spares ...[]byte) ([]byte, traffic) {
	var rows [][]byte
	var moved traffic
	s.calls = nil
	for _, source := range have {
		rows = append(rows, s.fetch(source, new(traffic))...)
	}
	for _, source := range plan.Sources {
		rows = append(rows, s.fetch(source, &moved)...)
	}
	for _, spare := range spares {
		rows = append(rows, split(spare, s.partSize)...)
		moved.disks, moved.helpers = moved.disks+len(spare), moved.helpers+len(spare)
	}
	return slices.Concat(s.run(plan.Finish, rows)...), moved
}

// check runs a plan, compares what it gives with want, and what it moves with its Cost.
func (s *stripe) check(t *testing.T, plan *Plan, at Situation, want []byte) Cost {
	t.Helper()
	for _, source := range plan.Sources {
		if source.Site == at.Site && (len(source.Helpers) != 1 || source.Sum != nil) {
			t.Fatalf("a source in the receiver's own site needs a gateway: %+v", source)
		}
		for _, h := range source.Helpers {
			if at.Unusable.Has(h.Position) || s.Site(h.Position) != source.Site {
				t.Fatalf("site %d is to ask %d, with %v unusable", source.Site, h.Position, at.Unusable)
			}
		}
	}
	var spares [][]byte
	for spare := range plan.Spares.All() {
		if !at.Spares.Has(spare) {
			t.Fatalf("spare %d is read, and only %b are on offer", spare, at.Spares)
		}
		spares = append(spares, s.withSpares(at.Site)[s.width+spare])
	}
	got, moved := s.execute(plan, at.Have, spares...)
	if !bytes.Equal(got, want) {
		t.Fatalf("wrong bytes in site %d without %v", at.Site, at.Unusable)
	}
	fragments := func(n int) float64 { return float64(n) / float64(s.Parts()*s.partSize) }
	cost := Cost{SameSite: fragments(moved.helpers), Disk: fragments(moved.disks), Weighted: plan.Cost.Weighted}
	for site, n := range moved.sent {
		if site != at.Site {
			cost.CrossSite += fragments(n)
		}
	}
	if !near(cost.CrossSite, plan.Cost.CrossSite) || !near(cost.SameSite, plan.Cost.SameSite) ||
		!near(cost.Disk, plan.Cost.Disk) {
		t.Fatalf("moved %+v, but the plan says %+v", cost, plan.Cost)
	}
	return cost
}

func (s *stripe) fragmentsOf(want Set) (all []byte) {
	for p := range want.All() {
		all = append(all, s.fragment(p)...)
	}
	return all
}

func (s *stripe) repair(t *testing.T, want Set, at Situation) (*Plan, Cost) {
	t.Helper()
	plan, err := s.PlanRepair(want, at)
	if err != nil {
		t.Fatal(err)
	}
	return plan, s.check(t, plan, at, s.fragmentsOf(want))
}

// read needs a stripe whose data fills its parts.
func (s *stripe) read(t *testing.T, first, count int, at Situation) (*Plan, Cost) {
	t.Helper()
	plan, err := s.PlanRead(first, count, at)
	if err != nil {
		t.Fatal(err)
	}
	return plan, s.check(t, plan, at, s.data[first*s.partSize:][:count*s.partSize])
}

func near(a, b float64) bool { return math.Abs(a-b) < 1e-6 }

// subsets yields every set of n of the positions.
func subsets(of Set, n int) iter.Seq[Set] {
	return func(yield func(Set) bool) {
		if n == 0 {
			yield(Set{})
			return
		}
		rest := of
		for p := range of.All() {
			rest = rest.Without(p)
			for s := range subsets(rest, n-1) {
				if !yield(s.With(p)) {
					return
				}
			}
		}
	}
}

func everything(c *Code) (all Set) {
	for site := range c.shape.Sites {
		all = all.Union(c.SiteSet(site))
	}
	return all
}

func sample(r *rand.Rand, of Set, n int) Set {
	positions := slices.Collect(of.All())
	return SetOf(pick(positions, r.Perm(len(positions))[:n])...)
}

// bunched draws n positions from a random number of sites, since losses that bunch up are the hard ones.
func bunched(r *rand.Rand, c *Code, n int) Set {
	var from Set
	sites := 1 + r.IntN(c.shape.Sites)
	for i, site := range r.Perm(c.shape.Sites) {
		if i < sites || from.Len() < n {
			from = from.Union(c.SiteSet(site))
		}
	}
	return sample(r, from, n)
}

func seeded() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

// rowsOf returns where a stripe holds some symbols, with all their planes.
func (c *Code) rowsOf(stripe []byte, symbols []symbol) [][]byte {
	size := len(stripe) / (c.Fragments() * c.Parts())
	rows := make([][]byte, len(symbols))
	for i, s := range symbols {
		rows[i] = stripe[int(c.partOf(s, 0))*size:][:c.planes*size]
	}
	return rows
}
