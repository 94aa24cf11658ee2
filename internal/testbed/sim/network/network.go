// Package network is TCP in memory, for clusters in virtual time. The links between sites have a delay, a rate that
// their connections share equally, and a meter. They can be cut, and hosts can be killed, paused and slowed.
//
// A write blocks only on a connection from a Client. crypto/tls and HTTP/2 write under a sync.Mutex, and a goroutine
// that waits for a mutex stops the clock of a testing/synctest bubble. So between processes there is no back-pressure:
// what a link cannot carry yet waits at the sender, and is dropped if either end hangs up.
package network

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const (
	// tick is the delay inside a site. Arrivals are rounded up to it, so that many happen at once, on many cores.
	tick    = 100 * time.Microsecond
	quantum = 16 << 10 // what one connection sends before the next has its turn
	window  = 4 << 20  // what the kernel would hold for one connection

	onePacket = 1500
)

// Network joins the hosts of all sites.
type Network struct {
	delay time.Duration

	mu        sync.Mutex // guards all hosts, links and connections too
	links     [][]*link
	charged   int64
	isolated  map[topology.SiteID]bool
	listeners map[string]*listener
	slowed    map[string]time.Duration
	narrowed  map[string]*narrowPort
	mended    chan struct{} // closed and replaced whenever a cut changes
	history   Fingerprint
}

// Fingerprint sums up all that a network has delivered: the bytes, their order, their addresses and their times.
type Fingerprint struct {
	Messages int
	Hash     uint64
}

func (f Fingerprint) String() string {
	return fmt.Sprintf("%d messages with the fingerprint %016x", f.Messages, f.Hash)
}

func (f *Fingerprint) add(addr string, data []byte, at time.Time) {
	header := append(binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(at.UnixNano())), addr...)
	f.Messages, f.Hash = f.Messages+1, xxh3.HashSeed(header, f.Hash^xxh3.Hash(data))
}

// Fingerprint is the same in two runs if one has replayed the other so far.
func (n *Network) Fingerprint() Fingerprint {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.history
}

// link is one direction between two sites.
type link struct {
	from, to topology.SiteID
	rate     int64
	cut      bool
	carried  int64
	turns    []*pipe   // that have something to send
	free     time.Time // when it will have sent all that it has taken
	waiting  bool      // for that time
}

// New makes a network with these links, by sending and receiving site.
func New(links [][]topology.Link, roundTrip time.Duration) *Network {
	n := &Network{
		delay: roundTrip / 2, isolated: map[topology.SiteID]bool{}, mended: make(chan struct{}),
		listeners: map[string]*listener{}, slowed: map[string]time.Duration{}, narrowed: map[string]*narrowPort{},
	}
	n.Extend(links)
	return n
}

// Extend adds the links that the network lacks.
func (n *Network) Extend(links [][]topology.Link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links = append(n.links, make([][]*link, len(links)-len(n.links))...)
	for from, row := range links {
		for to := len(n.links[from]); to < len(row); to++ {
			n.links[from] = append(n.links[from], &link{from: topology.SiteID(from), to: topology.SiteID(to), rate: row[to].Rate})
		}
	}
}

// Delay is how long a byte travels from one site to another.
func (n *Network) Delay(from, to topology.SiteID) time.Duration {
	if from == to {
		return tick
	}
	return max(n.delay, tick)
}

// Carried is the meter of one link.
func (n *Network) Carried(from, to topology.SiteID) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.links[from][to].carried
}

// Charge adds to the meter of a link, for traffic that is not simulated.
func (n *Network) Charge(from, to topology.SiteID, bytes int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if from != to {
		n.links[from][to].carried += int64(bytes)
		n.charged += int64(bytes)
	}
}

// Charged is the part of all the meters that came from Charge, which is etcd's.
func (n *Network) Charged() int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.charged
}

// Joined says whether bytes pass both ways between two sites.
func (n *Network) Joined(a, b topology.SiteID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.joined(a, b)
}

func (n *Network) joined(a, b topology.SiteID) bool {
	return !n.isCut(n.links[a][b]) && !n.isCut(n.links[b][a])
}

func (n *Network) isCut(l *link) bool {
	return l.from != l.to && (l.cut || n.isolated[l.from] || n.isolated[l.to])
}

// Isolate silently holds back all traffic between a site and the others.
func (n *Network) Isolate(site topology.SiteID) { n.rewire(func() { n.isolated[site] = true }) }

// Rejoin undoes Isolate, and every SetCut to or from the site.
func (n *Network) Rejoin(site topology.SiteID) {
	n.rewire(func() {
		delete(n.isolated, site)
		for other := range n.links {
			n.links[site][other].cut, n.links[other][site].cut = false, false
		}
	})
}

// SetCut cuts or mends one direction of one link.
func (n *Network) SetCut(from, to topology.SiteID, cut bool) {
	n.rewire(func() { n.links[from][to].cut = cut })
}

func (n *Network) rewire(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	close(n.mended)
	n.mended = make(chan struct{})
	for _, row := range n.links {
		for _, l := range row {
			n.pump(l)
		}
	}
}

// Slow delays each request to an address by so much, until it is called with 0.
func (n *Network) Slow(addr string, by time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.slowed[addr] = by
}

// Narrow lets an address take and give only so many bytes a second, until it is called with 0.
func (n *Network) Narrow(addr string, rate int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.narrowed, addr)
	if rate > 0 {
		n.narrowed[addr] = &narrowPort{rate: rate}
	}
}

type narrowPort struct {
	rate    int64
	in, out time.Time // when each direction has carried all that it has taken
}

// throughPort says when some bytes of a pipe have passed its server's port, which they reach at a given time. A single packet
// overtakes the others, as it does where connections share a port fairly.
func (n *Network) throughPort(p *pipe, bytes int, at time.Time) time.Time {
	port := n.narrowed[p.writer.addr]
	if port == nil || bytes <= onePacket {
		return at
	}
	free := &port.in
	if p.writer.accepted {
		free = &port.out
	}
	if free.Before(at) {
		*free = at
	}
	*free = free.Add(time.Duration(int64(bytes) * int64(time.Second) / port.rate))
	return *free
}

// offer puts a pipe in line for its link.
func (n *Network) offer(p *pipe) {
	if !p.inLine && len(p.unsent) > 0 {
		p.inLine, p.link.turns = true, append(p.link.turns, p)
		n.pump(p.link)
	}
}

// pump sends up to a millisecond ahead, and comes back when that has left.
func (n *Network) pump(l *link) {
	now := time.Now()
	for len(l.turns) > 0 && !l.waiting && !n.isCut(l) {
		if l.free.Before(now) {
			l.free = now
		} else if ahead := l.free.Sub(now); ahead > time.Millisecond {
			l.waiting = true
			time.AfterFunc(ahead.Truncate(tick), func() {
				n.mu.Lock()
				defer n.mu.Unlock()
				l.waiting = false
				n.pump(l)
			})
			return
		}
		p := l.turns[0]
		l.turns = l.turns[1:]
		p.inLine = false
		if len(p.unsent) == 0 {
			continue
		} else if p.writer.host.paused {
			p.writer.host.withheld[p] = true
			continue
		}
		data := p.take(l.rate > 0)
		if l.from != l.to {
			l.carried += int64(len(data))
		}
		if l.rate > 0 {
			l.free = l.free.Add(time.Duration(int64(len(data)) * int64(time.Second) / l.rate))
		}
		p.deliver(data, n.throughPort(p, len(data), l.free).Add(n.Delay(l.from, l.to)+p.reader.lateness()+tick-1).Truncate(tick))
		if len(p.unsent) > 0 {
			p.inLine, l.turns = true, append(l.turns, p)
		}
	}
}
