package schedule

import (
	"cmp"
	"math"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// mostPerLead is the weight that one node leads at once, or a slow one would collect all the batches.
const mostPerLead = 4

// Burden is what batches ask of the node that leads them: it takes the pieces in, and makes the fragments.
type Burden struct {
	Weight   float64 // a batch that never waits has 1
	Intake   int64   // bytes
	Crossing int64   // of those, from other sites
}

// Leads shares batches out among a site's nodes.
type Leads struct {
	Memory int64 // of each node, for intake
	Prompt func(topology.NodeID) bool

	burdens map[topology.NodeID]Burden
}

// Add counts a batch for its lead, or with a sign of -1 takes it away.
func (l *Leads) Add(lead topology.NodeID, batch Burden, sign int64) {
	if l.burdens == nil {
		l.burdens = make(map[topology.NodeID]Burden)
	}
	b := l.burdens[lead]
	l.burdens[lead] = Burden{Weight: b.Weight + float64(sign)*batch.Weight, Intake: b.Intake + sign*batch.Intake}
}

// Pick gives a batch's lead, and whether that has room for it now. It is the holder with the least to do, and
// a slow one only if there is no other. But batches that mostly wait fill a holder's memory long before they
// keep it busy. One of the helpers then leads, at the cost of passing the fragments on.
func (l *Leads) Pick(batch Burden, holders, helpers []topology.NodeID) (lead topology.NodeID, room bool) {
	load := func(n topology.NodeID) float64 {
		if !l.Prompt(n) {
			return math.Inf(1)
		}
		return l.burdens[n].Weight
	}
	fits := func(n topology.NodeID) bool {
		return l.burdens[n].Intake == 0 || l.burdens[n].Intake+batch.Intake <= l.Memory
	}
	lead = slices.MinFunc(holders, func(a, b topology.NodeID) int { return cmp.Compare(load(a), load(b)) })
	if busy := l.burdens[lead].Weight >= mostPerLead; busy || fits(lead) {
		return lead, !busy
	}
	least := float64(mostPerLead)
	for _, n := range helpers {
		if load(n) < least && fits(n) {
			lead, least, room = n, load(n), true
		}
	}
	return lead, room
}
