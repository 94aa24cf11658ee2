package forecast

import (
	"math"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// What an object takes on each ledger's SSD, as measured in journal/ledger-cpu.md and rounded up.
const (
	ledgerBytesWhole   = 170 // if it came in one PUT
	ledgerBytesInParts = 360 // if it came in eight parts, as a large one is taken to have
)

const catalogFill = 0.8 // of the capacity, from which the status warns

// Ledgers is how the workload's objects fit the cluster's ledgers.
type Ledgers struct {
	Objects     float64 `json:"objects"`
	Count       int     `json:"ledgers"`
	Bytes       float64 `json:"bytes_per_ledger"` // with its log
	Capacity    float64 `json:"capacity_bytes"`
	Memory      float64 `json:"memory_bytes_per_ledger"` // which does not grow with the objects
	MostObjects float64 `json:"most_objects"`            // of this mix, at which new ones are refused
}

func sizeLedgers(c *topology.Cluster, load topology.Workload) *Ledgers {
	if !c.OnLedgers() {
		return nil
	}
	large, log := float64(load.StoredBytes)/float64(load.ObjectSize), float64(c.Ledgers.LogBytes())
	rows := large*ledgerBytesInParts + load.SmallObjects*ledgerBytesWhole
	l := &Ledgers{
		Objects: math.Round(large + load.SmallObjects), Count: len(c.Ledgers.Members), Bytes: rows + log,
		Capacity: float64(c.Ledgers.Capacity), Memory: float64(c.Ledgers.Memory),
	}
	each := float64(ledgerBytesWhole)
	if l.Objects > 0 {
		each = rows / l.Objects
	}
	l.MostObjects = twoDigits((float64(topology.SoftLimit(c.Ledgers.Capacity)) - log) / each)
	return l
}

func (l *Ledgers) check(warn func(string, ...any)) {
	if l != nil && l.Bytes > catalogFill*l.Capacity {
		warn("%s objects would take %s of each ledger's capacity, and new ones are refused at 90%%. Give each an SSD of %s or more.",
			units.Count(l.Objects), units.Percent(l.Bytes/l.Capacity), units.Bytes(l.Bytes/catalogFill))
	}
}

// twoDigits are all that is known of a limit.
func twoDigits(n float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(n))-1)
	return math.Round(n/unit) * unit
}
