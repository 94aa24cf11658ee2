package reclaim

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

const (
	ownersAtOnce = 256         // each may be a seek
	sampleEvery  = time.Minute // a status reads the labels of each new sample
	ownersLimit  = 30 * time.Second
)

// learner keeps the set of buckets that were ever write-once, with the site's nodes.
type learner struct {
	*Reclaimer
	knows map[topology.NodeID]knowledge
}

// restAreGone says that every node which has not told what it knows is dead, and that the site has healed without it.
// The map may be forged, so the silence is timed by this leader itself. Only the learner's task calls it.
func (l *learner) restAreGone(nodes []*topology.Process) bool {
	holders, since, gone := l.holders(), make(map[topology.NodeID]time.Time), len(l.knows) > 0
	for _, n := range nodes {
		if _, told := l.knows[n.ID]; told {
			continue
		}
		first, seen := l.silentSince[n.ID]
		if !l.Site.Answers(n.ID) {
			since[n.ID] = cmp.Or(first, time.Now())
		}
		gone = gone && seen && !l.Site.Answers(n.ID) && !holders[n.ID] && time.Since(first) >= l.Cluster().Timing.DeadAfter
	}
	l.silentSince = since
	return gone
}

// knowledge is how many of them a node has. After a restart it is asked again, since its disk may be new.
type knowledge struct {
	boot    protocol.Boot
	buckets int
}

func (l *learner) learn(ctx context.Context) error {
	now, err := l.Catalog.WriteOnce(access.Unarchived(ctx))
	all, _ := l.writeOnceBuckets()
	if l.Reprieves != nil {
		all = l.Reprieves.remember(all)
	}
	q := &protocol.WitnessRequest{WriteOnce: all.With(now...)}
	all = q.WriteOnce

	nodes := l.Cluster().Sites[l.Self.Site].Nodes
	said, boots := make([]*lineage.Testimony, len(nodes)), make([]protocol.Boot, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		boots[i] = l.Site.Boot(n.ID)
		if knows, asked := l.knows[n.ID]; l.Site.Answers(n.ID) && (!asked || knows.boot != boots[i] || knows.buckets < len(all)) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, freeLimit)
				defer cancel()
				if t, err := protocol.Witness.Call(ctx, l.Client, wire.Control, n, q); err == nil {
					said[i] = t
				}
			})
		}
	}
	calls.Wait()
	for i, t := range said {
		if t != nil {
			all, l.knows[nodes[i].ID] = all.With(t.WriteOnce...), knowledge{boots[i], len(t.WriteOnce)}
		}
	}
	_, recalled := l.writeOnceBuckets()
	enough := recalled || 2*len(l.knows) >= len(nodes) || l.restAreGone(nodes)
	unheard := make(map[topology.NodeID]bool)
	for _, n := range nodes {
		_, told := l.knows[n.ID]
		unheard[n.ID] = !told
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writeOnce, l.recalled, l.unheard = all, recalled || err == nil && enough, unheard
	return err
}

func (r *Reclaimer) writeOnceBuckets() (_ stripe.Buckets, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.writeOnce, r.recalled
}

// writeOnceAt gives the buckets that were ever write-once, to judge one node's fragments by. A node that has just come back
// may know of one that no other does, so nothing is taken from it before it has been asked.
func (r *Reclaimer) writeOnceAt(ctx context.Context, node topology.NodeID) (stripe.Buckets, error) {
	r.mu.Lock()
	all, known, unheard := r.writeOnce, r.recalled, r.unheard[node]
	r.mu.Unlock()
	if !known {
		return nil, errors.New("the write-once buckets are not known yet")
	} else if !unheard {
		return all, nil
	}
	ctx, cancel := context.WithTimeout(ctx, freeLimit)
	defer cancel()
	t, err := protocol.Witness.CallNode(ctx, r.Client, wire.Control, node, &protocol.WitnessRequest{WriteOnce: all})
	if err != nil {
		return nil, err
	}
	return all.With(t.WriteOnce...), nil
}

// owners asks a node whose the stripes are, of those that it has. Each call may take up to limit.
func (r *Reclaimer) owners(ctx context.Context, at place, ids []stripe.ID, limit time.Duration) (map[stripe.ID]protocol.Owned, error) {
	all := make(map[stripe.ID]protocol.Owned)
	for some := range slices.Chunk(ids, ownersAtOnce) {
		limited, cancel := context.WithTimeout(ctx, limit)
		owners, err := r.whose(limited, at.node, &protocol.SlotStripes{Slot: at.slot, Stripes: some})
		cancel()
		if err != nil {
			return all, err
		}
		maps.Copy(all, *owners)
	}
	return all, nil
}

// writeOnceAmong asks one node which of its stripes are of write-once buckets.
func (r *Reclaimer) writeOnceAmong(ctx context.Context, at place, stripes []listing.Stripe) (map[stripe.ID]bool, error) {
	buckets, err := r.writeOnceAt(ctx, at.node)
	if len(buckets) == 0 {
		return nil, err
	}
	ids, among := make([]stripe.ID, len(stripes)), make(map[stripe.ID]bool)
	for i, s := range stripes {
		ids[i] = s.ID
	}
	owners, err := r.owners(ctx, at, ids, ownersLimit)
	for id, o := range owners {
		among[id] = buckets.HasAny(o.Buckets...)
	}
	return among, err
}

// unreprieved gives the dead stripes that one node may free now, and begins the reprieves of those that are write-once.
// Each node is asked about its own fragments, since another's may be junk that names any bucket.
func (r *Reclaimer) unreprieved(ctx context.Context, at place, dead []stripe.ID, why evidence) (free []stripe.ID, _ error) {
	writeOnce, err := r.writeOnceAt(ctx, at.node)
	if err != nil {
		return nil, err
	} else if len(writeOnce) == 0 {
		return dead, nil
	}
	var unsorted []stripe.ID
	for _, id := range dead {
		ref := stripe.Ref{ID: id, Volume: at.slot.Volume}
		r.Reprieves.explain(ref, why)
		if begun, over := r.Reprieves.state(ref, r.Cluster().Timing.Grace); over || id.Reserved() {
			free = append(free, id)
		} else if !begun {
			unsorted = append(unsorted, id)
		}
	}
	owners, err := r.owners(ctx, at, unsorted, ownersLimit)
	for id, o := range owners {
		if writeOnce.HasAny(o.Buckets...) {
			err = cmp.Or(err, r.Reprieves.begin(protocol.QuarantinedStripe{Ref: stripe.Ref{ID: id, Volume: at.slot.Volume}, Length: o.Length}, why))
		} else {
			free = append(free, id)
		}
	}
	return free, err
}

// endReprieves goes through some, in rotation, and keeps the report's lists.
func (r *Reclaimer) endReprieves(ctx context.Context) error {
	r.Reprieves.pass(tick)
	r.showSuspects()
	some, all := r.Reprieves.some(protocol.MostQuarantinedReported)
	r.mu.Lock()
	if all != r.reprieved && len(r.sample) < protocol.MostQuarantinedReported || time.Since(r.sampled) > sampleEvery {
		r.sample, r.sampled = some, time.Now()
	}
	r.reprieved = all
	r.mu.Unlock()
	refs := make([]stripe.Ref, len(some))
	for i, s := range some {
		refs[i] = s.Ref
	}
	_, err := r.endAmong(ctx, refs)
	return err
}

// eraseHarmless works through the queue, so that its work follows what was released a grace period ago.
func (r *Reclaimer) eraseHarmless(ctx context.Context) error {
	for more := true; more && ctx.Err() == nil; {
		var due []stripe.Ref
		due, more = r.Reprieves.nextDue(r.Cluster().Timing.Grace, perRound)
		left, err := r.endAmong(ctx, due)
		if err != nil {
			return err
		}
		for _, ref := range left {
			r.Reprieves.postpone(ref)
		}
		more = more && (len(left) < len(due) || len(due) == 0)
	}
	return nil
}

// endAmong lets go of those reprieved stripes that are alive again, and erases those whose time is over. It gives those
// that most of their nodes have missed.
func (r *Reclaimer) endAmong(ctx context.Context, refs []stripe.Ref) (left []stripe.Ref, _ error) {
	dead, err := r.stillDead(ctx, refs)
	if err != nil {
		return nil, err
	}
	due := slices.DeleteFunc(dead, func(ref stripe.Ref) bool {
		_, over := r.Reprieves.state(ref, r.Cluster().Timing.Grace)
		return !over
	})
	missed, err := r.erase(ctx, due, r.abandoned(), byReprieve)
	if err != nil {
		return nil, err
	}
	for _, ref := range due {
		if slices.Contains(missed, ref.Volume) {
			left = append(left, ref)
		} else {
			r.Reprieves.end(ref)
		}
	}
	return left, nil
}

// stillDead ends the reprieves of the others.
func (r *Reclaimer) stillDead(ctx context.Context, refs []stripe.Ref) (dead []stripe.Ref, _ error) {
	notAlive, err := r.Catalog.Fates(ctx, idsOf(refs), r.abandoned())
	if err != nil {
		return nil, err
	}
	for _, ref := range refs {
		if _, is := notAlive[ref.ID]; is {
			dead = append(dead, ref)
		} else {
			r.Reprieves.end(ref)
		}
	}
	return dead, nil
}
