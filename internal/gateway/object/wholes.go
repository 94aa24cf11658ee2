package object

import (
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const wholesAtOnce = 8

// madeMACs are the MACs of all the blocks of some extents.
type madeMACs map[stripe.Extent][]byte

// wholes has each Whole verified once for all who wait for it, and keeps the MACs of the latest.
type wholes struct {
	turns chan struct{}

	mu       sync.Mutex
	underWay map[string]*verification
	room     int
	kept     *simplelru.LRU[stripe.Extent, []byte]
}

type verification struct {
	done chan struct{}
	made madeMACs
	err  error
}

func newWholes(room int) *wholes {
	s := &wholes{turns: make(chan struct{}, wholesAtOnce), underWay: make(map[string]*verification), room: room}
	s.kept, _ = simplelru.NewLRU(math.MaxInt, func(e stripe.Extent, _ []byte) { s.room += tableWeight(e) }) // fails only for a size below 1
	return s
}

// macsOf gives nil unless they are kept.
func (s *wholes) macsOf(e stripe.Extent) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	macs, _ := s.kept.Get(e)
	return macs
}

// await gives what verify does. Once begun, that goes on without its readers: a large object may take longer than a client waits,
// and the client's next try must find it further on.
func (s *wholes) await(ctx context.Context, w stripe.Whole, verify func() (madeMACs, error)) (madeMACs, error) {
	name := fmt.Sprint(w.Extents)
	s.mu.Lock()
	v := s.underWay[name]
	s.mu.Unlock()
	if v == nil {
		select {
		case s.turns <- struct{}{}:
			v = s.begin(name, verify)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	select {
	case <-v.done:
		return v.made, v.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// begin gives back the turn that its caller has taken, as soon as that is not needed.
func (s *wholes) begin(name string, verify func() (madeMACs, error)) *verification {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.underWay[name]; v != nil {
		<-s.turns
		return v
	}
	v := &verification{done: make(chan struct{})}
	s.underWay[name] = v
	go func() {
		v.made, v.err = verify()
		s.end(name, v)
		<-s.turns
		close(v.done)
	}()
	return v
}

func (s *wholes) end(name string, v *verification) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.underWay, name)
	if v.err != nil {
		return
	}
	for e, macs := range v.made {
		s.kept.Remove(e)
		s.kept.Add(e, macs)
		s.room -= tableWeight(e)
	}
	for s.room < 0 {
		s.kept.RemoveOldest()
	}
}
