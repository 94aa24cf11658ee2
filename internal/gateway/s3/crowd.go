package s3

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
)

// A gateway that has all the connections it can keep does not refuse the next, since that may be the only one with a key.
// It closes one of whoever has the most. Those that have shown no right to anything count together, and several times over.
// Among those, the address with the most loses one.

const strangerWeight = 8 // not endless, since every client begins as one

// party holds a connection. That is its address, until one of its requests has a key, or reads a public bucket.
type party struct {
	key     string
	address netip.Prefix
}

// strangerAt counts an IPv6 network as one address, since one machine may have all of it.
func strangerAt(remote net.Addr) party {
	from, _ := netip.ParseAddrPort(remote.String()) // any that is not IP is zero
	ip := from.Addr().Unmap()
	network, _ := ip.Prefix(min(ip.BitLen(), 64))
	return party{address: network}
}

// crowd is a gateway's connections. A nil one has no limit.
type crowd struct {
	mu      sync.Mutex
	most    int
	places  map[*clientConn]place
	holders map[party]*holder
}

// holder has a key's connections, the oldest first.
type holder struct{ idle, busy list.List }

func (h *holder) size() int { return h.idle.Len() + h.busy.Len() }

type place struct {
	holder party
	in     *list.List
	at     *list.Element
}

func newCrowd(most int) *crowd {
	return &crowd{most: most, places: make(map[*clientConn]place), holders: make(map[party]*holder)}
}

// join gives the connection that must make room for a new one, if any.
func (w *crowd) join(c *clientConn) (displaced *clientConn) {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.places) >= w.most {
		displaced = w.leastNeeded()
		w.remove(displaced)
	}
	w.add(c, strangerAt(c.RemoteAddr()), false)
	return displaced
}

func (w *crowd) leastNeeded() *clientConn {
	largest, stranger, strangers := new(holder), new(holder), 0
	for name, h := range w.holders {
		if name.key == "" {
			strangers += h.size()
		}
		if name.key == "" && h.size() > stranger.size() {
			stranger = h
		} else if name.key != "" && h.size() > largest.size() {
			largest = h
		}
	}
	if strangers*strangerWeight > largest.size() {
		largest = stranger
	}
	if largest.idle.Len() > 0 {
		return largest.idle.Front().Value.(*clientConn)
	}
	return largest.busy.Front().Value.(*clientConn)
}

// use notes that a connection serves a request of this key.
func (w *crowd) use(c *clientConn, key string) {
	w.move(c, func(place) { w.add(c, party{key: key}, true) })
}

// rest notes that its answer is complete.
func (w *crowd) rest(c *clientConn) {
	w.move(c, func(was place) { w.add(c, was.holder, false) })
}

func (w *crowd) leave(c *clientConn) { w.move(c, func(place) {}) }

// move does nothing for a connection that has been displaced.
func (w *crowd) move(c *clientConn, to func(was place)) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if was, kept := w.places[c]; kept {
		w.remove(c)
		to(was)
	}
}

func (w *crowd) add(c *clientConn, name party, busy bool) {
	if w.holders[name] == nil {
		w.holders[name] = new(holder)
	}
	in := &w.holders[name].idle
	if busy {
		in = &w.holders[name].busy
	}
	w.places[c] = place{name, in, in.PushBack(c)}
}

func (w *crowd) remove(c *clientConn) {
	p := w.places[c]
	delete(w.places, c)
	p.in.Remove(p.at)
	if w.holders[p.holder].size() == 0 {
		delete(w.holders, p.holder)
	}
}
