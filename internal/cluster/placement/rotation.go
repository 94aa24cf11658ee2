package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/scalehook"
)

// A Rotation says at which of the Writable volumes a gateway's writes of one kind start to look.
type Rotation struct {
	Kind Kind
	Next int // should start at random, or gateways behind one load balancer would all write to the same volume at once

	turn       int64
	sent, last int64 // bytes for one node, in this turn and the one before
}

// Apart takes all the volumes, one after another.
func (r *Rotation) Apart() Choice {
	r.Next++
	return Choice{rank: r.Next}
}

// Together takes the few whose turn it is, so that writes share their syncs. All gateways agree on those. If their clocks differ,
// that only costs syncs. A gateway that has more to write than its share of what their disks can take goes on to the next volumes.
// It is told whether reads must do without a site, which leaves the disks little time for a burst of writes.
func (r *Rotation) Together(c *topology.Cluster, fragmentBytes int, now time.Time, siteShort bool) Choice {
	if r.Kind == Coded && scalehook.Filling.Load() > 0 {
		return r.Apart()
	}
	switch turn := now.UnixNano() / int64(disktime.Turn); turn {
	case r.turn:
	case r.turn + 1:
		r.turn, r.sent, r.last = turn, 0, r.sent
	default:
		r.turn, r.sent, r.last = turn, 0, 0
	}
	r.sent += int64(max(fragmentBytes, disktime.LeastFragment))

	sites, nodes, largest, gateways, sharing := 0, 0, 0, 0, disktime.CodedWrites
	for _, s := range c.Sites {
		nodes, largest, gateways = nodes+len(s.Nodes), max(largest, len(s.Nodes)), gateways+len(s.Gateways)
		if s.State != topology.Retired {
			sites++
		}
	}
	if r.Kind == Copies {
		sharing = disktime.CopyWrites
	}
	few := sharing.Volumes(nodes / sites)
	needed := int(max(r.sent, r.last)*int64(gateways)/disktime.TurnBytes) + 1
	choice := Choice{rank: r.Apart().rank % max(few, needed), turn: r.turn, few: few, siteNodes: largest}
	if siteShort && r.Kind == Coded {
		choice.turn = now.UnixNano() / int64(sharing.ShortTurn(nodes/sites))
	}
	return choice
}

// A Choice names one of whichever volumes a write turns out to have. The zero value names the first.
type Choice struct {
	rank int // counting round

	// With few of zero, volumes are ranked as they come.
	turn           int64
	few, siteNodes int
}

// Among gives the index of the chosen volume, or 0 if there is none.
//
// Gateways hear of slow nodes and full volumes at different times, so their lists differ. A volume's rank in a turn therefore
// depends on its id alone. The ids are dealt onto as many seats as volumes are opened at once, and those whose seats have the turn come
// first, so that a batch fills evenly. The rest are drawn by lot, and stand in where those seats are empty.
func (c Choice) Among(volumes []*volume.Volume) int {
	if c.few == 0 || len(volumes) == 0 {
		return c.rank % max(len(volumes), 1)
	}
	type standing struct {
		index int
		lot   uint64
	}
	seats := int64(min(OpenVolumes(c.siteNodes, volumes[0].Shape.Width()), mostOpenedAtOnce))
	order := make([]standing, len(volumes))
	for i, v := range volumes {
		order[i] = standing{i, rand.NewPCG(uint64(c.turn), uint64(v.ID)).Uint64() >> 1}
		if ahead := (int64(v.ID) + seats - c.turn*int64(c.few)%seats) % seats; ahead >= int64(c.few) {
			order[i].lot |= 1 << 63
		}
	}
	slices.SortFunc(order, func(a, b standing) int { return cmp.Compare(a.lot, b.lot) })
	return order[c.rank%len(order)].index
}
