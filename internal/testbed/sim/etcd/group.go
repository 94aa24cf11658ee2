// Package etcd stands in for an etcd group in virtual time. Its members serve etcd's own gRPC API over TLS, so the
// roles reach them through their real client, which picks a member, moves on and gives up as it always does.
//
// There is no Raft. The members share one history, and each has applied it up to some revision. A member leads
// while it reaches a majority, and a new one takes over after an election's time. A member that does not reach
// the leader falls behind, and serves only serializable reads. A commit takes the round trips that it would,
// and its messages are put on the links' meter, though heartbeats are not. History is never compacted, and requests are not checked for their size.
package etcd

import (
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/testbed/sim/network"
)

const (
	// Election is how long a group is without a leader.
	Election = time.Second
	envelope = 100 // bytes: about a Raft message with no entry, in its TLS record
)

// Group is the state that a group's members share.
type Group struct {
	network *network.Network
	size    int

	mu      sync.Mutex
	store   *store
	leases  map[int64]*lease
	members []*member
	leader  *member
	elected time.Time // when the leader starts to lead
	crowded bool
	lenient bool // healers may do anything
}

type lease struct {
	seconds int64
	timer   *time.Timer // nil once it has ended
}

// New makes an empty group of so many members, none of them running.
func New(n *network.Network, size int) *Group {
	return &Group{network: n, size: size, store: newStore(), leases: make(map[int64]*lease)}
}

// Revision is that of the last commit.
func (g *Group) Revision() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.store.revision
}

// RollBack forgets all commits after a revision, as if every member had been given an old copy of its disk.
// Revision 1 is an empty group. No member may be running.
func (g *Group) RollBack(revision int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.take(g.store, revision)
}

// Copy keeps the history as it is now. putBack is RollBack to that, also from another history that has branched off before.
func (g *Group) Copy() (putBack func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	history, revision := g.store, g.store.revision
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.take(history, revision)
	}
}

func (g *Group) take(history *store, revision int64) {
	g.store = history.until(revision)
	for _, kv := range g.store.at(revision, nil, []byte{0}) {
		if kv.Lease != 0 {
			g.renew(kv.Lease)
		}
	}
}

// Erase takes the disk of a member that is not running. It gets a copy when it starts, unless no member has one left.
func (g *Group) Erase(name string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.members = slices.DeleteFunc(g.members, func(m *member) bool { return m.name == name })
	if len(g.members) == 0 {
		g.store = newStore()
	}
}

// Leader names the member that leads, or is empty.
func (g *Group) Leader() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	if leader := g.lead(); leader != nil {
		return leader.name
	}
	return ""
}

// lead gives the leader, and calls an election if there is none.
func (g *Group) lead() *member {
	if g.leader == nil || !g.hasMajority(g.leader) {
		g.leader = nil
		if i := slices.IndexFunc(g.members, g.hasMajority); i >= 0 {
			g.leader, g.elected = g.members[i], time.Now().Add(Election)
			for id, l := range g.leases { // a new leader gives every lease its full time again
				if l.timer != nil {
					g.renew(id)
				}
			}
		}
	}
	if time.Now().Before(g.elected) {
		return nil
	}
	return g.leader
}

func (g *Group) hasMajority(m *member) bool {
	votes := 0
	for _, other := range g.members {
		if g.inTouch(m, other) {
			votes++
		}
	}
	return 2*votes > g.size
}

func (g *Group) inTouch(a, b *member) bool {
	return a != nil && b != nil && a.host.Answers() && b.host.Answers() && g.network.Joined(a.site, b.site)
}

// quorumTrip is how long the leader takes to hear from a majority.
func (g *Group) quorumTrip() time.Duration {
	var trips []time.Duration
	for _, m := range g.members {
		if g.inTouch(g.leader, m) {
			trips = append(trips, 2*g.network.Delay(g.leader.site, m.site))
		}
	}
	slices.Sort(trips)
	return trips[min(g.size/2, len(trips)-1)]
}

// charge meters the way to the leader and back, and two rounds with each follower: the entry, and that it is committed.
func (g *Group) charge(from *member, size int) {
	exchange := func(a, b *member, rounds int) {
		g.network.Charge(a.site, b.site, rounds*envelope+size)
		g.network.Charge(b.site, a.site, rounds*envelope)
		if a.site != b.site {
			a.meter.Add(b.site, rounds*envelope+size, rounds*envelope, nil)
		}
	}
	exchange(from, g.leader, 1)
	for _, m := range g.members {
		if g.inTouch(g.leader, m) {
			exchange(g.leader, m, 2)
		}
	}
}

// commit applies a transaction at the leader, and lets the news travel to the others.
func (g *Group) commit(t *pb.TxnRequest) *pb.TxnResponse {
	s, before := g.store, g.store.revision
	r := s.txn(t, before)
	for _, m := range g.members {
		if revision := s.revision; revision > before && g.inTouch(g.leader, m) {
			time.AfterFunc(g.network.Delay(g.leader.site, m.site), func() {
				g.mu.Lock()
				defer g.mu.Unlock()
				m.apply(revision)
			})
		}
	}
	return r
}

func (g *Group) lease(id int64) *lease {
	if l := g.leases[id]; l != nil && l.timer != nil {
		return l
	}
	return nil
}

func (g *Group) renew(id int64) {
	l := g.leases[id]
	var timer *time.Timer
	timer = time.AfterFunc(time.Duration(l.seconds)*time.Second, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.lead() != nil && l.timer == timer {
			g.revoke(id)
		} else if g.leader != nil && l.timer == timer { // an election is under way
			g.renew(id)
		}
	})
	l.timer = timer
}

func (g *Group) revoke(id int64) {
	g.leases[id].timer = nil
	t := new(pb.TxnRequest)
	for _, kv := range g.store.at(g.store.revision, nil, []byte{0}) {
		if kv.Lease == id {
			t.Success = append(t.Success, deleteOp(&pb.DeleteRangeRequest{Key: kv.Key}))
		}
	}
	g.commit(t)
}

func deleteOp(q *pb.DeleteRangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: q}}
}
