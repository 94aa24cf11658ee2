package forecast

import (
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Placement is one way to lay stripes on a site's racks, with the losses that it matters to.
type Placement struct {
	Name     string   `json:"name"`
	Chosen   bool     `json:"chosen"` // by the cluster file
	Rack     Scenario `json:"rack"`
	TwoRacks Scenario `json:"two_racks"`
	// NoneLacksTwo is when, in the heal of that rack, the last stripe stops lacking two fragments or more.
	NoneLacksTwo float64 `json:"none_lacks_two_seconds"`
}

func (m *model) canPair(shape code.Shape) bool {
	return !slices.ContainsFunc(m.sites, func(s site) bool { return topology.CanPair(shape, s.racks) != nil })
}

func (m *model) placements(shape code.Shape) (all []Placement) {
	c, err := code.New(shape)
	if err != nil || !m.canPair(shape) {
		return nil
	}
	r, err := m.planRepairs(c)
	if err != nil {
		return nil // the profile's own forecast says why
	}
	for _, placed := range []topology.Placement{topology.Spread, topology.Pairs} {
		rack, twoRacks := m.rackFailures(shape, placed)
		p := Placement{Name: placed.String(), Chosen: placed == m.placement, Rack: m.scenario(c, r, rack), TwoRacks: m.scenario(c, r, twoRacks)}
		// Lone losses are rebuilt last, so the others take their share of the disks' work.
		swept := func(leastLost int) float64 {
			return m.perRebuilt(rack, c.Width(), func(s, lost int) float64 {
				if lost < leastLost {
					return 0
				}
				return r[s][lost].inBurst[s] + float64(lost)
			})
		}
		p.NoneLacksTwo = p.Rack.HealSeconds * swept(2) / swept(1)
		all = append(all, p)
	}
	return all
}
