package reclaim

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	mostReprieved = 2 << 20     // about 200 MB. Any more are left alone, and found again by a later audit
	ownersAtOnce  = 256         // each may be a seek
	sampleEvery   = time.Minute // a status reads the labels of each new sample
	ownersLimit   = 30 * time.Second
)

// Reprieves are the stripes of write-once buckets that the metadata calls dead. Each is erased only once this process
// has led the site, and so reported it, for the grace period. They are kept in memory because nobody else can write
// there. A restart only begins the periods again. The zero value has none.
type Reprieves struct {
	mu      sync.Mutex
	led     time.Duration
	stripes map[stripe.Ref]reprieve
}

type reprieve struct {
	since  time.Duration
	length uint32
}

func (r *Reprieves) begin(s protocol.QuarantinedStripe) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stripes == nil {
		r.stripes = make(map[stripe.Ref]reprieve)
	}
	if _, begun := r.stripes[s.Ref]; !begun && len(r.stripes) < mostReprieved {
		r.stripes[s.Ref] = reprieve{r.led, s.Length}
	}
}

func (r *Reprieves) state(ref stripe.Ref, grace time.Duration) (begun, over bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, begun := r.stripes[ref]
	return begun, begun && r.led-s.since >= grace
}

func (r *Reprieves) end(ref stripe.Ref) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.stripes, ref)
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

// knowledge is how many of them a node has. After a restart it is asked again, since its disk may be new.
type knowledge struct {
	boot    protocol.Boot
	buckets int
}

func (l *learner) learn(ctx context.Context) error {
	now, err := l.Catalog.WriteOnce(ctx)
	all, _ := l.writeOnceBuckets()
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
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writeOnce, l.recalled = all, l.recalled || err == nil && 2*len(l.knows) >= len(nodes)
	return err
}

func (r *Reclaimer) writeOnceBuckets() (_ stripe.Buckets, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.writeOnce, r.recalled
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

// unreprieved gives the dead stripes that one node may free now, and begins the reprieves of those that are write-once.
// Each node is asked about its own fragments, since another's may be junk that names any bucket.
func (r *Reclaimer) unreprieved(ctx context.Context, at place, dead []stripe.ID) (free []stripe.ID, _ error) {
	writeOnce, known := r.writeOnceBuckets()
	if !known {
		return nil, errors.New("the write-once buckets are not known yet")
	} else if len(writeOnce) == 0 {
		return dead, nil
	}
	var unsorted []stripe.ID
	for _, id := range dead {
		if begun, over := r.Reprieves.state(stripe.Ref{ID: id, Volume: at.slot.Volume}, r.Cluster().Timing.Grace); over || id.Verdict() {
			free = append(free, id)
		} else if !begun {
			unsorted = append(unsorted, id)
		}
	}
	owners, err := r.owners(ctx, at, unsorted, ownersLimit)
	for id, o := range owners {
		if writeOnce.HasAny(o.Buckets...) {
			r.Reprieves.begin(protocol.QuarantinedStripe{Ref: stripe.Ref{ID: id, Volume: at.slot.Volume}, Length: o.Length})
		} else {
			free = append(free, id)
		}
	}
	return free, err
}

// endReprieves goes through some. It lets go of those that are alive again, and erases those whose time is over.
func (r *Reclaimer) endReprieves(ctx context.Context) error {
	r.Reprieves.pass(tick)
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
			r.Reprieves.end(ref)
		} else if _, over := r.Reprieves.state(ref, r.Cluster().Timing.Grace); over {
			due = append(due, ref)
		}
	}
	missed, err := r.erase(ctx, due, r.abandoned())
	for _, ref := range due {
		if err == nil && !slices.Contains(missed, ref.Volume) {
			r.Reprieves.end(ref)
		}
	}
	return err
}
