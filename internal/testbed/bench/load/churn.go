package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// absentEvery is how many deletes there are for each one that is followed by a read, which must find nothing.
const absentEvery = 16

// Churn is a population of objects that clients keep adding to, deleting from and reading. The newer ones are read far more often.
type Churn struct {
	Seed                            uint64
	Size                            int64
	WriteRate, DeleteRate, ReadRate float64 // a second
	OldestFirst                     bool    // as when objects expire. Otherwise deletes are scattered over all ages

	mu      sync.Mutex
	members []*member
	made    atomic.Uint64
}

type member struct {
	Object
	doomed atomic.Bool // its delete may have been sent
}

// Fresh names new objects, whose keys are scattered.
func (c *Churn) Fresh(n int) (objects []Object) {
	for range n {
		key := fmt.Sprintf("steady/%x/%016x", c.Seed, c.made.Add(1)*0x9e3779b97f4a7c15)
		objects = append(objects, Object{Key: key, Seed: c.Seed, Size: c.Size})
	}
	return objects
}

// Admit adds objects that have been written.
func (c *Churn) Admit(objects ...Object) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, o := range objects {
		c.members = append(c.members, &member{Object: o})
	}
}

// Members are the objects that must be there.
func (c *Churn) Members() (objects []Object) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.members {
		objects = append(objects, m.Object)
	}
	return objects
}

// Len counts them.
func (c *Churn) Len() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.members)
}

// popular takes a draw from [0, 1). Ranks whose logarithms are even follow Zipf's law with an exponent of 1.
func (c *Churn) popular(draw float64) *member {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := len(c.members)
	if n == 0 {
		return nil
	}
	return c.members[n-min(int(math.Pow(float64(n+1), draw)), n)]
}

// victim takes a member out. The oldest takes its place, so that the newest stay the popular ones.
func (c *Churn) victim(draw float64) *member {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.members) == 0 {
		return nil
	} else if c.OldestFirst {
		draw = 0
	}
	i := int(draw * float64(len(c.members)))
	m := c.members[i]
	c.members[i] = c.members[0]
	c.members = c.members[1:]
	m.doomed.Store(true)
	return m
}

// StartChurn sends a Churn's requests until Stop. A read or delete that finds no member sends nothing.
func (cs Clients) StartChurn(ctx context.Context, c *Churn) *Traffic {
	schedule, stop := context.WithCancel(ctx)
	t := &Traffic{stop: stop, inFlight: make(chan struct{}, maxInFlight)}
	send := func(op Op, rate float64, request func(n int, to *Client, draw float64, due time.Time) Sample) {
		r := rand.New(rand.NewPCG(c.Seed, uint64(op)))
		t.schedule(schedule, op, rate, r, func(n int, due time.Time) (int64, func() Sample) {
			to, draw := cs[r.IntN(len(cs))], r.Float64()
			return c.Size, func() Sample { return request(n, to, draw, due) }
		})
	}
	send(Write, c.WriteRate, func(_ int, to *Client, _ float64, due time.Time) Sample {
		s := write(ctx, to, c.Fresh(1)[0], due)
		if s.Err == nil {
			c.Admit(s.Object)
		}
		return s
	})
	send(Read, c.ReadRate, func(_ int, to *Client, draw float64, due time.Time) (s Sample) {
		if m := c.popular(draw); m != nil {
			s = read(ctx, to, m.Object, 0, m.Size, due)
			if absent := StatusOf(s.Err) == http.StatusNotFound; absent && m.doomed.Load() {
				s.Err, s.Bytes = nil, 0
			} else if absent {
				s.Err = fmt.Errorf("%w: an object that was never deleted is absent", ErrWrong)
			}
		}
		return s
	})
	send(Delete, c.DeleteRate, func(n int, to *Client, draw float64, due time.Time) (s Sample) {
		if m := c.victim(draw); m != nil {
			s = remove(ctx, to, m.Object, due)
			if s.Err == nil && n%absentEvery == 0 && read(ctx, cs[n/absentEvery%len(cs)], m.Object, 0, m.Size, due).Err == nil {
				s.Err = fmt.Errorf("%w: an object can be read after its delete", ErrWrong)
			}
		}
		return s
	})
	return t
}

// Take gives the requests that have ended since the last call, and forgets them.
func (t *Traffic) Take() Record {
	t.mu.Lock()
	defer t.mu.Unlock()
	ended := t.record
	t.record = nil
	return ended
}
