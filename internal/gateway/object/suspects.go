package object

import (
	"maps"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// suspicion is how long a node that let us down is avoided: until its healer's view has arrived.
const suspicion = 1500 * time.Millisecond

// suspects are nodes that let us down a moment ago.
type suspects struct {
	mu    sync.Mutex
	since map[topology.NodeID]time.Time
}

func (s *suspects) add(v *volume.Volume, positions code.Set) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since == nil {
		s.since = make(map[topology.NodeID]time.Time)
	}
	for p := range positions.All() {
		s.since[v.Nodes[p]] = time.Now()
	}
}

func (s *suspects) in(v *volume.Volume) code.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.since, func(_ topology.NodeID, at time.Time) bool { return time.Since(at) > suspicion })
	if len(s.since) == 0 {
		return code.Set{}
	}
	return v.Where(func(n topology.NodeID) bool { return !s.since[n].IsZero() })
}
