package lineage

import (
	"maps"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Mark tells a cluster from an earlier one that had the same names and certificates. All its eras have it in their low
// bits, and so it is in every token, label and verdict. It is zero in a cluster that 0.1.0 has founded or restored.
type Mark uint64

const (
	marks    = 1 << 10
	markUnit = 1 << 8 // an era may be just one above the last
)

// FirstEra is that of a cluster which is founded now.
func FirstEra(now time.Time) Era {
	return Era(volume.EpochAt(now)).With(Mark(1 + uint64(now.Unix())%(marks-1)))
}

// Mark is that of the era's cluster.
func (e Era) Mark() Mark { return Mark(e / markUnit % marks) }

// With gives the first era from e on that begins with a mark.
func (e Era) With(m Mark) Era {
	if m == 0 {
		return e
	}
	marked := e - e%volume.EpochsPerSecond + Era(m)*markUnit
	if marked < e {
		marked += volume.EpochsPerSecond
	}
	return marked
}

// Foreign says that an era is known to be of another cluster than the one with this mark.
func (m Mark) Foreign(e Era) bool { return m != 0 && e.Mark() != 0 && e.Mark() != m }

// Mark is the one that most of the nodes' latest tokens have in Quorum sites, or zero unless there is just one such.
func (said Testimonies) Mark(sites []*topology.Site) (mark Mark) {
	inSites := make(map[Mark]int)
	for _, site := range sites {
		votes, voters := make(map[Mark]int), 0
		for _, n := range site.Nodes {
			if latest := said[n.ID].latestEra(); latest != 0 {
				votes[latest.Mark()]++
				voters++
			}
		}
		for m, n := range votes {
			if 2*n > voters {
				inSites[m]++
			}
		}
	}
	maps.DeleteFunc(inSites, func(_ Mark, n int) bool { return n < Quorum })
	for m := range inSites {
		if len(inSites) == 1 {
			mark = m
		}
	}
	return mark
}

func (t *Testimony) latestEra() (latest Era) {
	if t != nil {
		for _, token := range t.Tokens {
			latest = max(latest, token.Era)
		}
	}
	return latest
}
