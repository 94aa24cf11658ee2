package admission

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// A key may hold so many times what it leaves free. One key alone thus gets three quarters, and leaves the rest for the next.
	greed = 3
	// standstill is how long a request waits in a queue that does not move. It is under the minute after which most clients give up.
	standstill = 45 * time.Second
	// shutOut is how long a key that holds nothing waits for memory to come free by itself.
	shutOut = 5 * time.Second
)

// A Share is memory that requests hold for as long as their clients take to fill it, so no one access key may have it all.
// Each key's requests are served in order of arrival, and the key that holds least goes first. Equals take turns.
//
// Several keys together can still hold it all. A key that is shut out then gets the memory of a request that is waiting
// for its client, from the key that holds most. No key loses its last request, so each gets on, however slowly.
type Share struct {
	size int

	mu      sync.Mutex
	free    int
	turns   uint64
	holders map[string]*holder
}

// holder is one key's part of a Share. It exists while the key holds any, or waits.
type holder struct {
	held   int
	using  []*waiter // that hold it, in the order in which they were served
	queue  []*waiter
	served time.Time
	turn   uint64 // when it came or was last served
}

type waiter struct {
	bytes   int
	begun   bool
	since   time.Time
	given   chan struct{}
	sender  Sender // or nil
	dropped bool   // so its memory is about to come back
}

// A Sender is a client that fills its request's memory.
type Sender interface {
	// Drop fails the request with ErrOverloaded if it is waiting for the client just now, and says whether it did. It does not block.
	Drop() bool
}

type senderOf struct{}

// WithSender says who fills the memory that the work under a context takes.
func WithSender(ctx context.Context, s Sender) context.Context {
	return context.WithValue(ctx, senderOf{}, s)
}

type keyOf struct{}

// WithKey says for which access key the work under a context takes memory.
func WithKey(ctx context.Context, key string) context.Context {
	return context.WithValue(ctx, keyOf{}, key)
}

// NewShare returns a share of size bytes.
func NewShare(size int) *Share {
	return &Share{size: size, free: size, holders: make(map[string]*holder)}
}

// Need is what a request wants of a Share.
type Need struct {
	Bytes  int    // if it is more than the whole share, the request runs alone
	Begun  bool   // its client has sent much already, so it is not refused. Those ahead of it are served or refused in time
	Before func() // optional; called if it has to wait
}

// Take waits for memory. It gives ErrOverloaded if none of the key's requests has been served for a long time.
func (s *Share) Take(ctx context.Context, n Need) (release func(), _ error) {
	key, _ := ctx.Value(keyOf{}).(string)
	w := &waiter{bytes: min(n.Bytes, s.size), begun: n.Begun, since: time.Now(), given: make(chan struct{})}
	w.sender, _ = ctx.Value(senderOf{}).(Sender)
	s.change(key, func(h *holder) { h.queue = append(h.queue, w) })
	release = func() {
		s.change(key, func(h *holder) {
			h.held, s.free = h.held-w.bytes, s.free+w.bytes
			h.using = slices.DeleteFunc(h.using, func(u *waiter) bool { return u == w })
		})
	}
	select {
	case <-w.given:
		return release, nil
	default:
	}
	if n.Before != nil {
		n.Before()
	}
	var err error
	for wait := standstill; err == nil; {
		select {
		case <-w.given:
			return release, nil
		case <-ctx.Done():
		case <-time.After(min(wait, shutOut)):
		}
		s.change(key, func(h *holder) {
			if !n.Begun {
				wait = standstill - min(time.Since(h.served), time.Since(w.since))
			}
			at := slices.Index(h.queue, w)
			if at == 0 && h.isShutOut() && ctx.Err() == nil {
				s.makeRoom()
			}
			if at < 0 || wait > 0 && ctx.Err() == nil {
				return
			}
			h.queue, err = slices.Delete(h.queue, at, at+1), ErrOverloaded
			if ctx.Err() != nil {
				err = ctx.Err()
			}
		})
	}
	return nil, err
}

// change edits a key's part, and then serves whoever can be.
func (s *Share) change(key string, edit func(*holder)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.holders[key] == nil {
		s.turns++
		s.holders[key] = &holder{turn: s.turns}
	}
	edit(s.holders[key])
	if h := s.holders[key]; h.held == 0 && len(h.queue) == 0 {
		delete(s.holders, key)
	}
	for h := s.next(); h != nil && h.queue[0].bytes <= s.free; h = s.next() {
		w := h.queue[0]
		h.queue, h.held, h.served, s.free = h.queue[1:], h.held+w.bytes, time.Now(), s.free-w.bytes
		s.turns++
		h.turn, h.using = s.turns, append(h.using, w)
		close(w.given)
	}
}

// next is the key whose turn it is, or nil. One that holds nothing may take whatever is free.
func (s *Share) next() (next *holder) {
	for _, h := range s.holders {
		if len(h.queue) == 0 || h.held > 0 && h.held+h.queue[0].bytes > greed*(s.free-h.queue[0].bytes) {
			continue
		}
		if next == nil || h.held < next.held || h.held == next.held && h.turn < next.turn {
			next = h
		}
	}
	return next
}

func (h *holder) isShutOut() bool {
	return h.held == 0 && len(h.queue) > 0 && min(time.Since(h.served), time.Since(h.queue[0].since)) >= shutOut
}

// makeRoom drops requests until each key that is shut out can be served once.
func (s *Share) makeRoom() {
	lacking, keeps := -s.free, make(map[*holder]int)
	for _, h := range s.holders {
		if h.isShutOut() {
			lacking += h.queue[0].bytes
		}
		for _, w := range h.using {
			if w.dropped {
				lacking -= w.bytes
			} else {
				keeps[h] += w.bytes
			}
		}
	}
	for lacking > 0 && len(keeps) > 0 {
		most := slices.MaxFunc(slices.Collect(maps.Keys(keeps)), func(a, b *holder) int { return cmp.Compare(keeps[a], keeps[b]) })
		if freed := most.dropOne(); freed > 0 {
			lacking, keeps[most] = lacking-freed, keeps[most]-freed
		} else {
			delete(keeps, most)
		}
	}
}

// dropOne drops the request that has least to lose, and gives the bytes that it holds.
func (h *holder) dropOne() (freed int) {
	for _, begun := range []bool{false, true} {
		for _, w := range slices.Backward(h.using) {
			another := func(u *waiter) bool { return !u.dropped && u.sender != w.sender }
			if w.dropped || w.begun != begun || w.sender == nil || !slices.ContainsFunc(h.using, another) {
				continue
			}
			w.dropped = w.sender.Drop()
			if w.dropped {
				return w.bytes
			}
		}
	}
	return 0
}
