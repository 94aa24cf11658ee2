package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/node/queue"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	probeEvery = time.Second
	readEvery  = 5 * time.Second // at least, since all other calls may be served from the page cache
	slowCall   = 100 * time.Millisecond
	hungAfter  = 10 * time.Second // for the health endpoint and the check; the healer has its own judgement
	// indexPatience is how long a call waits for the index to be recovered. Rebuilding it takes hours.
	indexPatience = 2 * time.Second
)

// priority is the place in the disk's queue of work that is not a client's.
func priority(class pace.Class, margin int) queue.Priority {
	if class == pace.Recode {
		return queue.Priority{Class: queue.Recode}
	}
	return queue.Priority{Class: queue.Repair, Margin: margin}
}

// forHealer makes a short call on the healer's behalf. It waits for no turn, but the queue sees it, so
// that a disk that hangs under it is noticed.
func (n *node) forHealer(ctx context.Context, call func() error) error {
	return n.disk.Commit(ctx, queue.Repair, 0, call)
}

// probe gives an idle disk something to do, so that a node's health rests on completed calls to its disk.
func (n *node) probe(ctx context.Context) {
	for readAt := time.Now(); pace.Sleep(ctx, probeEvery) == nil; {
		s := n.disk.State()
		// Clients avoid a slow disk, and so would never show that it is well.
		read := s.Idle >= probeEvery || s.Latency >= slowCall || time.Since(readAt) >= readEvery
		if read {
			readAt = time.Now()
		}
		n.disk.Probe(ctx, read, func() { n.probeOnce(ctx, read) })
	}
}

// probeOnce looks at the witness too. A write to a newer volume goes there first, and if that fails the store never hears of it.
func (n *node) probeOnce(ctx context.Context, read bool) {
	err := n.witness.Retry(ctx)
	n.store.Probe(read || err != nil)
	if n.store.Unreadable() != nil || ctx.Err() != nil {
		err = nil // such a disk is absent rather than broken, and has until dead_after to come back
	}
	n.mu.Lock()
	first := err != nil && n.unwitnessed == nil
	n.unwitnessed = err
	n.mu.Unlock()
	if first {
		n.Log.Error("cannot write to the disk; still serving reads", "err", err)
	}
}

// watchProcessors lets the status tell a node that waits for them from one whose disk is busy. The queue cannot.
func (n *node) watchProcessors(ctx context.Context) {
	for n.ProcessorUse != nil && pace.Sleep(ctx, time.Second) == nil {
		use := n.ProcessorUse()
		n.mu.Lock()
		n.processors = use
		n.mu.Unlock()
	}
}

// health is nil if the disk works.
func (n *node) health() error { return cmp.Or(n.absence(), n.usage().Failed) }

// usage is the store's, with what the last probe learned of the witness.
func (n *node) usage() store.Usage {
	u := n.inventory().Usage()
	n.mu.Lock()
	defer n.mu.Unlock()
	u.Spent = u.Spent || n.unwitnessed != nil
	if store.NoRoom(n.unwitnessed) {
		u.Full = true
	} else {
		u.Failed = cmp.Or(u.Failed, n.unwitnessed)
	}
	return u
}

// absence is why the node's fragments cannot be counted on, or nil.
func (n *node) absence() error {
	if err := n.store.Unreadable(); err != nil {
		return fmt.Errorf("the disk has failed: %w", err)
	}
	if n.store.Recovering() {
		return store.ErrRecovering
	}
	if stalled := n.disk.State().Stalled; stalled > hungAfter {
		return fmt.Errorf("the disk has finished no call for %v", stalled.Round(time.Second))
	}
	return nil
}

// describeDisk never waits for the disk.
func (n *node) describeDisk(state *protocol.NodeState) {
	s := n.disk.State()
	state.Stalled, state.Recovering, state.Seeks = s.Stalled, n.store.Recovering(), s.Seeks
	state.DiskLatency, state.StreamRate, state.Failed = s.Latency, s.Rate, n.store.Unreadable() != nil
	state.LatestAccess = s.Latest
	state.DiskTime = protocol.DiskTime{
		Clients: s.Spent[queue.Client], Repair: s.Spent[queue.Repair], Upkeep: s.Spent[queue.Recode] + s.Spent[queue.Upkeep],
	}
}
