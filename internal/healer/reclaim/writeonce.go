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
	mostReprieved = 2 << 20     // about 200 MB. Any more are left alone, and found again by a later audit
	ownersAtOnce  = 256         // each may be a seek
	sampleEvery   = time.Minute // a status reads the labels of each new sample
	ownersLimit   = 30 * time.Second
)

// Reprieves are the stripes of write-once buckets that the metadata calls dead. Each is erased only once gateways have examined it,
// and this healer has led the site for the grace period. They are kept in its memory and its own folder, because
// nobody else can write there. The zero value has none, and saves nothing.
type Reprieves struct {
	path, cluster string

	mu          sync.Mutex
	led         time.Duration
	stripes     map[stripe.Ref]reprieve
	uncleared   map[stripe.Ref]bool // those that have not been found harmless
	writeOnce   stripe.Buckets      // that this healer has ever known of
	newSuspects bool                // have been found since the report's list was last filled
	savedAt     time.Duration
	outdated    bool // the file says something that is no longer so
}

// evidence is the reason to take a stripe for dead.
type evidence uint8

const (
	bySilence  evidence = iota // nothing refers to it, as when its record was lost
	byRecord                   // the log has released it, or its writer has given it up
	byOperator                 // nothing refers to it, and an operator has said that it is not wanted
)

type reprieve struct {
	since   time.Duration
	length  uint32
	finding protocol.Finding
	shown   bool // as a suspect, in a report. Its time began again then
	silent  bool // there is no evidence but silence, so time alone erases it only if it is harmless
}

func (s reprieve) awaitsOperator() bool { return s.silent && s.finding > protocol.Harmless }

func (r *Reprieves) begin(s protocol.QuarantinedStripe, why evidence) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, begun := r.stripes[s.Ref]; !begun && len(r.stripes) < mostReprieved {
		r.set(s.Ref, reprieve{since: r.led, length: s.Length, silent: why == bySilence})
	}
}

// explain notes the evidence for a reprieve that has begun.
func (r *Reprieves) explain(ref stripe.Ref, why evidence) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s := r.stripes[ref]; s.silent && why != bySilence {
		s.silent = false
		r.stripes[ref], r.outdated = s, true
	}
}

// awaitingOperator counts the stripes that no time will erase.
func (r *Reprieves) awaitingOperator() (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ref := range r.uncleared {
		if r.stripes[ref].awaitsOperator() {
			n++
		}
	}
	return n
}

// accept is an operator's word that those may go. Each still has a grace period with a warning.
func (r *Reprieves) accept() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ref := range r.uncleared {
		if s := r.stripes[ref]; s.awaitsOperator() {
			s.silent = false
			r.stripes[ref], r.outdated = s, true
		}
	}
}

// set needs the lock.
func (r *Reprieves) set(ref stripe.Ref, s reprieve) {
	if r.stripes == nil {
		r.stripes, r.uncleared = make(map[stripe.Ref]reprieve), make(map[stripe.Ref]bool)
	}
	r.stripes[ref], r.uncleared[ref] = s, true
	if s.finding == protocol.Harmless {
		delete(r.uncleared, ref)
	}
}

func (r *Reprieves) state(ref stripe.Ref, grace time.Duration) (begun, over bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, begun := r.stripes[ref]
	return begun, (s.finding == protocol.Harmless || s.shown && !s.silent) && r.led-s.since >= grace
}

func (r *Reprieves) end(ref stripe.Ref) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.stripes, ref)
	delete(r.uncleared, ref)
	r.outdated = r.outdated || len(r.stripes) == 0
}

// revoke ends the reprieve of a stripe that is alive again. After a restart the time that it has had must not count.
func (r *Reprieves) revoke(ref stripe.Ref) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.stripes, ref)
	delete(r.uncleared, ref)
	r.outdated = true
}

// remember adds write-once buckets, and gives all.
func (r *Reprieves) remember(buckets stripe.Buckets) stripe.Buckets {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := r.writeOnce.With(buckets...)
	r.writeOnce, r.outdated = all, r.outdated || !slices.Equal(all, r.writeOnce)
	return all
}

func (r *Reprieves) pass(d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.led += d
}

// some gives up to limit of them, other ones each time, and how many there are.
func (r *Reprieves) some(limit int) (some []protocol.QuarantinedStripe, all int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ref, s := range r.stripes {
		if len(some) == limit {
			break
		}
		some = append(some, protocol.QuarantinedStripe{Ref: ref, Length: s.length})
	}
	return some, len(r.stripes)
}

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
			r.Reprieves.begin(protocol.QuarantinedStripe{Ref: stripe.Ref{ID: id, Volume: at.slot.Volume}, Length: o.Length}, why)
		} else {
			free = append(free, id)
		}
	}
	return free, err
}

// endReprieves goes through some. It lets go of those that are alive again, and erases those whose time is over.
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
	notAlive, err := r.Catalog.Fates(ctx, idsOf(refs), r.abandoned())
	if err != nil {
		return err
	}
	var due []stripe.Ref
	for _, ref := range refs {
		if _, dead := notAlive[ref.ID]; !dead {
			r.Reprieves.revoke(ref)
		} else if _, over := r.Reprieves.state(ref, r.Cluster().Timing.Grace); over {
			due = append(due, ref)
		}
	}
	missed, err := r.erase(ctx, due, r.abandoned(), bySilence)
	for _, ref := range due {
		if err == nil && !slices.Contains(missed, ref.Volume) {
			r.Reprieves.end(ref)
		}
	}
	return err
}
