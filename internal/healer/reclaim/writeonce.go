package reclaim

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/listing"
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
	knows map[topology.NodeID]int // how many
}

func (l *learner) learn(ctx context.Context) error {
	now, err := l.Catalog.WriteOnce(ctx)
	all, _ := l.writeOnceBuckets()
	q := &protocol.WitnessRequest{WriteOnce: all.With(now...)}
	all = q.WriteOnce

	nodes := l.Cluster().Sites[l.Self.Site].Nodes
	said := make([]*lineage.Testimony, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		if knows, asked := l.knows[n.ID]; l.Site.Answers(n.ID) && (!asked || knows < len(all)) {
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
			all, l.knows[nodes[i].ID] = all.With(t.WriteOnce...), len(t.WriteOnce)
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

// owners asks a node whose the stripes are, of those that it has.
func (r *Reclaimer) owners(
	ctx context.Context, node topology.NodeID, slot volume.Slot, ids []stripe.ID,
) (map[stripe.ID]protocol.Owned, error) {
	all := make(map[stripe.ID]protocol.Owned)
	for some := range slices.Chunk(ids, ownersAtOnce) {
		limited, cancel := context.WithTimeout(ctx, ownersLimit)
		owners, err := r.whose(limited, node, &protocol.SlotStripes{Slot: slot, Stripes: some})
		cancel()
		if err != nil {
			return all, err
		}
		maps.Copy(all, *owners)
	}
	return all, nil
}

// unreprieved gives the dead stripes that may be freed now, and begins the reprieves of those that are write-once.
// known is false if too few nodes answered to sort them all.
func (r *Reclaimer) unreprieved(
	ctx context.Context, v *volume.Volume, holders []protocol.Holder, dead []stripe.ID,
) (free []stripe.ID, known bool) {
	writeOnce, known := r.writeOnceBuckets()
	if !known {
		return nil, false
	} else if len(writeOnce) == 0 {
		return dead, true
	}
	var unsorted []stripe.ID
	for _, id := range dead {
		if begun, over := r.Reprieves.state(stripe.Ref{ID: id, Volume: v.ID}, r.Cluster().Timing.Grace); over {
			free = append(free, id)
		} else if !begun {
			unsorted = append(unsorted, id)
		}
	}
	var answered int
	for _, i := range rand.Perm(len(holders)) {
		owners, err := r.owners(ctx, holders[i].Node, v.Slot(holders[i].Position), unsorted)
		if err == nil {
			answered++
		}
		unsorted = slices.DeleteFunc(unsorted, func(id stripe.ID) bool {
			o, found := owners[id]
			if found && writeOnce.HasAny(o.Buckets...) {
				r.Reprieves.begin(protocol.QuarantinedStripe{Ref: stripe.Ref{ID: id, Volume: v.ID}, Length: o.Length})
			} else if found {
				free = append(free, id)
			}
			return found
		})
	}
	return free, 2*answered > v.Width()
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

type strayID struct {
	node topology.NodeID
	slot volume.Slot
}

// spareLastCopies gives the strays that may be dropped. Any other has live or write-once stripes that the slot's holder
// lacks, as after a mistaken or forged swap. It stays until the holder has them, or they are dead and their reprieves are over.
func (r *Reclaimer) spareLastCopies(ctx context.Context, strays []sighting) (drop []sighting, _ error) {
	writeOnce, known := r.writeOnceBuckets()
	if !known {
		return nil, nil
	}
	before, spared := r.sparedStrays(), make(map[strayID]time.Time)
	var mu sync.Mutex
	var checks errgroup.Group
	checks.SetLimit(listsAtOnce)
	for _, s := range strays {
		checks.Go(func() (err error) {
			id := strayID{s.node, s.Slot}
			checked, spare := before[id]
			if !spare || time.Since(checked) > r.Cluster().Timing.AuditEvery {
				checked = time.Now()
				spare, err = r.hasLastCopies(ctx, s, writeOnce)
			}
			mu.Lock()
			defer mu.Unlock()
			if spare {
				spared[id] = checked
			} else if err == nil {
				drop = append(drop, s)
			}
			return err
		})
	}
	err := checks.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spared = spared
	return drop, err
}

// sparedStrays gives each with when it was last compared. The result is shared.
func (r *Reclaimer) sparedStrays() map[strayID]time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.spared
}

// hasLastCopies also begins the reprieves of those that are write-once.
func (r *Reclaimer) hasLastCopies(ctx context.Context, s sighting, writeOnce stripe.Buckets) (found bool, _ error) {
	const stray, holder = 0, 1
	// Both are listed as positions of their own, so that the page says which of them has each stripe.
	both := listing.List(func(ctx context.Context, node topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
		return r.list(ctx, node, &protocol.ListRequest{Slot: s.Slot, After: q.After, Limit: q.Limit})
	})
	q := listing.Query{
		Volume: s.Slot.Volume, Needed: code.SetOf(stray, holder), Holders: []protocol.Holder{{Position: stray, Node: s.node}},
	}
	if p := code.Position(s.Slot.Position); s.volume.Positions(r.Self.Site).Has(p) {
		q.Holders = append(q.Holders, protocol.Holder{Position: holder, Node: s.volume.Nodes[p]})
	}
	for q.After != listing.End {
		page := both.Take(ctx, q)
		if page.Reached.Len() < len(q.Holders) {
			return false, errors.New("a stray slot cannot be compared with its holder's")
		}
		var only []stripe.ID
		for _, entry := range page.Stripes {
			if !entry.Has.Has(holder) {
				only = append(only, entry.ID)
			}
		}
		notAlive, err := r.Catalog.Fates(ctx, only, time.Time{})
		if err != nil {
			return false, err
		}
		if len(notAlive) < len(only) && page.Reached.Has(holder) && !found {
			r.Log.Error("keeping a former slot, since its new holder lacks live stripes", "volume", s.Slot.Volume, "position", s.Slot.Position)
			r.Site.Suspect(s.volume, code.Position(s.Slot.Position))
			found = true
		}
		if len(writeOnce) == 0 {
			only = nil // each label would cost a seek
		}
		owners, err := r.owners(ctx, s.node, s.Slot, only)
		if err != nil {
			return false, err
		}
		for id, o := range owners {
			if writeOnce.HasAny(o.Buckets...) {
				r.Reprieves.begin(protocol.QuarantinedStripe{Ref: stripe.Ref{ID: id, Volume: s.Slot.Volume}, Length: o.Length})
				found = true
			}
		}
		q.After = page.Through
	}
	return found, nil
}
