package placement

import (
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// A Rotation says at which of the Writable volumes, counting round, a gateway's writes of one kind start to look.
type Rotation struct {
	Kind Kind
	Next int // should start at random, or gateways behind one load balancer would all write to the same volume at once

	turn       int64
	sent, last int64 // bytes for one node, in this turn and the one before
}

// Apart takes all the volumes, one after another.
func (r *Rotation) Apart() int {
	r.Next++
	return r.Next
}

// Together takes the few whose turn it is, so that writes share their syncs. All gateways agree on those. If their clocks differ,
// that only costs syncs. A gateway that has more to write than its share of what their disks can take goes on to the next volumes.
func (r *Rotation) Together(c *topology.Cluster, fragmentBytes int, now time.Time) int {
	switch turn := now.UnixNano() / int64(disktime.Turn); turn {
	case r.turn:
	case r.turn + 1:
		r.turn, r.sent, r.last = turn, 0, r.sent
	default:
		r.turn, r.sent, r.last = turn, 0, 0
	}
	r.sent += int64(max(fragmentBytes, disktime.LeastFragment))

	sites, nodes, gateways, sharing := 0, 0, 0, disktime.CodedWrites
	for _, s := range c.Sites {
		nodes, gateways = nodes+len(s.Nodes), gateways+len(s.Gateways)
		if s.State != topology.Retired {
			sites++
		}
	}
	if r.Kind == Copies {
		sharing = disktime.CopyWrites
	}
	few := sharing.Volumes(nodes / sites)
	needed := int(max(r.sent, r.last)*int64(gateways)/disktime.TurnBytes) + 1
	return int(r.turn)*few + r.Apart()%max(few, needed)
}
