package placement

import (
	"cmp"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	// behind is the share of the site's mean under which a node may have one growing slot more than its peers.
	behind = 0.9
	// mostAhead is how many growing slots a node may have beyond what each is meant to.
	mostAhead = 3
)

// mostGrowing is how many slots one of so many nodes may have in so many open volumes.
func mostGrowing(open, width, nodes int) int { return open*width/max(nodes, 1) + mostAhead }

// Spread is how one site's slots of one kind lie on its nodes. New volumes, repair and rebalancing all choose
// nodes by its Score. Slots count by number, since those of copies hold little but get a fifth of the reads.
type Spread struct {
	nodes           map[topology.NodeID]*tally
	slots, capacity float64
}

type tally struct {
	index    int
	capacity float64
	slots    int
	growing  int       // of those, the ones that take writes or are being rebuilt
	newest   volume.ID // of its volumes
	shared   []int     // volumes, by the other node's index
}

// NewSpread counts the volumes of the same kind as the shape, where they will be once the site's moves are done.
// Those of another shape take no writes while this one does.
func NewSpread(site *topology.Site, shape code.Shape, volumes func(func(*volume.Volume) bool)) *Spread {
	s := &Spread{nodes: make(map[topology.NodeID]*tally, len(site.Nodes))}
	for i, n := range site.Nodes {
		s.nodes[n.ID] = &tally{index: i, capacity: float64(max(n.Capacity, 1)), shared: make([]int, len(site.Nodes))}
		s.capacity += s.nodes[n.ID].capacity
	}
	var members []*tally
	for v := range volumes {
		i := v.Index(site.ID)
		if i < 0 || KindOf(v.Shape) != KindOf(shape) {
			continue
		}
		members = members[:0]
		destined := v.Destined(site.ID)
		for p := i * v.Width(); p < (i+1)*v.Width(); p++ {
			if n := s.nodes[destined[p]]; n != nil {
				s.add(n, members, destined[p] != v.Nodes[p] || !v.Full && v.Shape.Straight() == shape.Straight())
				members, n.newest = append(members, n), max(n.newest, v.ID)
			}
		}
	}
	return s
}

func (s *Spread) add(n *tally, with []*tally, grows bool) {
	s.slots, n.slots = s.slots+1, n.slots+1
	if grows {
		n.growing++
	}
	for _, other := range with {
		n.shared[other.index]++
		other.shared[n.index]++
	}
}

// Company is the nodes that a volume has in a site so far.
type Company struct {
	spread  *Spread
	members []*tally
}

// Company leaves out nodes that are not in the cluster file.
func (s *Spread) Company(nodes ...topology.NodeID) *Company {
	c := &Company{spread: s, members: make([]*tally, 0, len(nodes))}
	for _, id := range nodes {
		if n := s.nodes[id]; n != nil {
			c.members = append(c.members, n)
		}
	}
	return c
}

// Add counts a new, growing slot of the volume.
func (c *Company) Add(id topology.NodeID) {
	if n := c.spread.nodes[id]; n != nil {
		c.spread.add(n, c.members, true)
		c.members = append(c.members, n)
	}
}

// Score says how much speaks against giving a node a slot.
type Score struct {
	// Growing comes first: each is a file that breaks up the others' runs, and a share of all that is written.
	// Without it an empty disk would be in every new volume.
	Growing int
	// Load is its slots, and the volumes that it shares with the company, for its size. A node's heal waits
	// for the helper that shares most with it, so those count squared.
	Load float64
}

// Compare is negative if a is the better.
func (a Score) Compare(b Score) int {
	return cmp.Or(a.Growing-b.Growing, cmp.Compare(a.Load, b.Load))
}

// Score is that of a node, as one more of the company.
func (c *Company) Score(id topology.NodeID) Score {
	n := c.spread.nodes[id]
	if n == nil {
		return Score{}
	}
	squares := 0
	for _, other := range c.members {
		squares += n.shared[other.index] * n.shared[other.index]
	}
	size := c.spread.size(n)
	score := Score{n.growing, float64(n.slots+1)/size + float64(squares)/(size*size)}
	if c.spread.isBehind(n) {
		score.Growing--
	}
	return score
}

// size is a node's capacity, beside the mean.
func (s *Spread) size(n *tally) float64 { return n.capacity * float64(len(s.nodes)) / s.capacity }

func (s *Spread) isBehind(n *tally) bool {
	return float64(n.slots+1)/s.size(n) < behind*s.slots/float64(len(s.nodes))
}

// turns bounds what nodes that are behind get of the new volumes. By Score alone that depends on which of the open ones
// happen to fill first. It gives 1 for those that would get over twice their share, or have enough growing slots already.
// It gives -1 for one that would get less than its share: only for one, or the same nodes would meet again and again.
func (s *Spread) turns(candidates []*topology.Process, next volume.ID, width, open int) []int {
	turns, due := make([]int, len(candidates)), -1
	for i, p := range candidates {
		n := s.nodes[p.ID]
		dealt := (int(next) - int(n.newest)) * width // slots, since its last
		switch {
		case !s.isBehind(n):
		case 2*dealt < len(s.nodes) || n.growing >= mostGrowing(open, width, len(s.nodes)):
			turns[i] = 1
		case dealt >= len(s.nodes) && (due < 0 || n.newest < s.nodes[candidates[due].ID].newest):
			due = i
		}
	}
	if due >= 0 {
		turns[due] = -1
	}
	return turns
}
