package topology

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/regrow-archive/regrow/code"
)

// Placement is how a site's fragments of a coded stripe lie on its racks.
type Placement string

// The placements.
const (
	Auto   Placement = ""       // one of the others: see With
	Spread Placement = "spread" // on as many racks as there are
	Pairs  Placement = "pairs"  // two in each rack that has any
)

// With says what Auto means for volumes with so many spares. Pairs heal a rack a sixth sooner. But without spares, stripes then lack two
// fragments for 30% longer, and half of two racks sends a quarter more between sites. See journal/pairs.md.
func (p Placement) With(spares int) Placement {
	switch {
	case p != Auto:
		return p
	case spares > 0:
		return Pairs
	}
	return Spread
}

func (p Placement) String() string { return cmp.Or(string(p), "auto") }

// MarshalText is String.
func (p Placement) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads what String gives.
func (p *Placement) UnmarshalText(text []byte) error {
	for _, known := range []Placement{Auto, Spread, Pairs} {
		if string(text) == known.String() {
			*p = known
			return nil
		}
	}
	return fmt.Errorf("there is no placement %q; use spread or pairs, or auto", text)
}

// CanPair says why a site with so many racks should not keep a shape in pairs, or is nil.
func CanPair(shape code.Shape, racks int) error {
	if shape.Width()-shape.PerSite < 2 {
		return errors.New("a site rebuilds a pair by itself only with profile local and two local parities or more")
	}
	if 2*racks < shape.Width() {
		return fmt.Errorf("%d fragments in pairs need %d racks, and there are %d", shape.Width(), (shape.Width()+1)/2, racks)
	}
	return nil
}

// CheckPlacement says why some site cannot place new writes as the cluster file asks, or is nil.
func (c *Cluster) CheckPlacement() error {
	for _, s := range c.ActiveSites() {
		racks := make(map[string]bool)
		for _, n := range s.Nodes {
			racks[n.Rack] = true
		}
		if err := CanPair(c.Shape(c.Width()), len(racks)); c.Placement == Pairs && err != nil {
			return fmt.Errorf("placement pairs does not suit site %s: %w; use spread", s.Name, err)
		}
	}
	return nil
}

// Machine is the host that a process runs on, by its address.
func (p *Process) Machine() string { return hostName(p.Addr) }
