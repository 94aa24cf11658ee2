package forecast

import (
	"math"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// What an object takes in each member of its group, as measured in journal/catalog-at-size.md: an image that came in
// eight parts, under a key of 50 bytes. A small object takes less, and is counted as one too.
const (
	catalogBytes  = 620
	catalogMemory = 660 // the process's own, at its peak

	catalogFill = 0.8 // of the quota, from which the status warns
)

// Catalog is how the workload's objects fit the cluster's catalog groups.
type Catalog struct {
	Objects      float64 `json:"objects"`
	Groups       int     `json:"groups"`
	Members      int     `json:"members"` // that regrow runs
	MemberBytes  float64 `json:"database_bytes_per_member"`
	MemberMemory float64 `json:"memory_bytes_per_member"`
	MostObjects  float64 `json:"most_objects"` // at which new ones are refused
	quota        float64
}

func sizeCatalog(c *topology.Cluster, load topology.Workload) *Catalog {
	if len(c.Groups) < 2 || c.OnLedgers() {
		return nil
	}
	k := &Catalog{
		Objects: objectsOf(load),
		Groups:  len(c.Groups) - 1, quota: float64(c.Quota),
	}
	for _, g := range c.Groups[1:] {
		k.Members += len(g.Members)
	}
	each := k.Objects / float64(k.Groups)
	k.MemberBytes, k.MemberMemory = each*catalogBytes, each*catalogMemory
	k.MostObjects = twoDigits(float64(topology.SoftLimit(c.Quota)) / catalogBytes * float64(k.Groups))
	return k
}

func objectsOf(load topology.Workload) float64 {
	return math.Round(float64(load.StoredBytes)/float64(load.ObjectSize) + load.SmallObjects)
}

// twoDigits are all that is known of a limit.
func twoDigits(n float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(n))-1)
	return math.Round(n/unit) * unit
}

func (k *Catalog) check(warn func(string, ...any)) {
	if k != nil && k.MemberBytes > catalogFill*k.quota {
		warn("%s objects would take %s of each catalog group's quota, and new ones are refused at 90%%. Start with %.0f groups or more, since "+
			"their number cannot change later, or raise the quota and give each member the memory. For billions, use `ledgers`.",
			units.Count(k.Objects), units.Percent(k.MemberBytes/k.quota), math.Ceil(k.Objects*catalogBytes/(catalogFill*k.quota)))
	}
}
