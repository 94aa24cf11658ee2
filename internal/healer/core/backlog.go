package core

import (
	"cmp"
	"math"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// A batch waits for the slowest of a dozen disks, and holds its worker's memory meanwhile. So repair is fastest when all disks have
// queues of one length. Each batch goes to those whose queues are shortest, by what their nodes last said. See journal/starved-nodes.md.

const (
	// effortMemory is the time over which a node's work is averaged.
	effortMemory = 3 * time.Second
	// A node keeps pace if the site's mean node has lately done at most so many times as much.
	paceRatio = 5
)

// workload is what polls say of one node's part in repair.
type workload struct {
	owed, askedSince int64 // see backlog
	swept            int64 // since it started
	sweptAt          time.Time
	effort           float64 // the bytes that it has swept, fading with effortMemory
}

func (c *Core) noteWorkload(n *node, e NodePolled) {
	n.owed, n.askedSince = min(max(e.Owed, 0), c.diskQueue()*2), 0
	n.effort *= math.Exp(-c.now.Sub(n.sweptAt).Seconds() / effortMemory.Seconds())
	if e.Boot == n.boot {
		n.effort += float64(min(max(e.Swept-n.swept, 0), c.diskQueue())) // no node is trusted for more than it could be asked
	}
	n.swept, n.sweptAt = e.Swept, c.now
}

// meanEffort is that of the nodes that are present.
func (c *Core) meanEffort() (mean float64) {
	present := 0
	for _, n := range c.nodes {
		if n.present() {
			mean, present = mean+n.effort, present+1
		}
	}
	return mean / float64(max(present, 1))
}

// keepsPace says that a node gets a fair part of the site's repair done, whatever its state. One whose host starves it is late for
// clients, and still reads half as much as the others. Where disks do not seek, batches are so short that lateness is all that counts.
func (c *Core) keepsPace(n *node) bool {
	return c.seeks && c.effort > 0 && paceRatio*n.effort >= c.effort
}

// backlog is about how many bytes a node has yet to read and send for repair. It is long wherever a node is slow, be that for its disk,
// its processor or its network. What is booked says much less, since a batch stays booked on all its helpers until the slowest has answered.
func (c *Core) backlog(n *node) int64 {
	return min(n.booked.disk[margins-1], n.owed+n.askedSince)
}

// strain is what it costs to wait for some nodes: first by the states of those that do not keep pace, and then by their backlogs.
// A batch can leave out only two or three helpers. If those were always the slow ones, nothing could relieve a sound node that is behind.
type strain struct{ state, bytes int64 }

func (a strain) compare(b strain) int {
	return cmp.Or(cmp.Compare(a.state, b.state), cmp.Compare(a.bytes, b.bytes))
}

func (a strain) plus(sign int64, b strain) strain {
	return strain{a.state + sign*b.state, a.bytes + sign*b.bytes}
}

func (c *Core) strainOf(id topology.NodeID) strain {
	switch n := c.byID[id]; {
	case n == nil:
		return strain{}
	case n.present() && c.keepsPace(n):
		return strain{0, c.backlog(n)}
	default:
		return strain{int64(n.State() - health.Up), c.backlog(n)}
	}
}

// queueing is the mean backlog of a batch's disks, if those set its pace, and otherwise zero.
func (c *Core) queueing(b *batch) (bytes int64) {
	if !c.seeks || b.crossing > 0 {
		return 0
	}
	for _, n := range b.holders {
		bytes += c.backlog(n)
	}
	for _, read := range b.reads {
		bytes += c.backlog(read.node)
	}
	return bytes / int64(max(len(b.holders)+len(b.reads), 1))
}

// diskHasRoom says that a node may be asked for more by a batch. A disk that seeks may be booked for twice its queue while its node says
// that it has done its part, or the few that are behind would keep work from all the disks that share batches with them.
func (c *Core) diskHasRoom(n *node, b *batch) bool {
	booked, most := n.booked.disk[b.level()], c.diskQueue()
	return booked < most || c.seeks && booked < 2*most && c.backlog(n)+n.booked.writes < most
}
