package reclaim

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// compareLimit is for one call. Those wait behind clients and repair, and one that fails wastes all before it.
const compareLimit = 10 * time.Minute

// mostBurials is far more than the writes that a node can have been left with when it lost its slots. Older ones need no tombstone.
const mostBurials = protocol.ListPage

// lonePages is how many pages one of the two nodes may fill by itself before a comparison lets the others finish, since its list may never end.
const lonePages = 8

// place is one node's copy of a slot.
type place struct {
	node topology.NodeID
	slot volume.Slot
}

// comparison is what was found when a stray was last compared with its slot's holder.
type comparison struct {
	at       time.Time
	lacks    bool // the holder lacks live or write-once stripes that the stray has, as after a mistaken or forged swap
	replaced bool // it has other bytes under the id of a write-once one, which only a forger brings about
	inDoubt  bool // see handOver. That sets lacks too

	entrusted bool      // it has write-once stripes, and its holder is in another site: see inGrace
	first     time.Time // when this leader first compared it

	of sighting

	// If it is not finished: how far it has come, and whether the holder lacks live stripes up to there.
	after     stripe.ID
	lacksLive bool
}

func (c comparison) unfinished() bool { return c.after != stripe.ID{} }

// spareLastCopies gives the strays that may be dropped. Any other stays until the holder has its stripes, or they are
// dead and their reprieves are over.
func (r *Reclaimer) spareLastCopies(ctx context.Context, strays []sighting) (drop []sighting, _ error) {
	if _, known := r.writeOnceBuckets(); !known {
		return nil, nil
	}
	before, spared := r.sparedStrays(), make(map[place]comparison)
	var mu sync.Mutex
	var checks errgroup.Group
	checks.SetLimit(listsAtOnce)
	for _, s := range strays {
		checks.Go(func() (err error) {
			id := place{s.node, s.Slot}
			found := before[id]
			stale := time.Since(found.at) > r.Cluster().Timing.AuditEvery || found.inDoubt && found.of.Digest != s.Digest
			due := !r.mayBeNeeded(s) && (!found.lacks || found.unfinished() || stale)
			if due && found.unfinished() && found.of == s {
				found, err = r.compareOn(ctx, s, found)
			} else if due {
				found, err = r.compare(ctx, s)
			}
			if err != nil {
				found = before[id]
			}
			found.first = cmp.Or(before[id].first, time.Now())
			found.lacks = found.lacks || r.inGrace(found)
			mu.Lock()
			defer mu.Unlock()
			if found.lacks || found.unfinished() {
				spared[id] = found
			} else if due && err == nil {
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

// sparedStrays gives a result that is shared.
func (r *Reclaimer) sparedStrays() map[place]comparison {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.spared
}

// compare goes through a stray and its slot's holder. For ordinary stripes it is enough that the holder lists them.
func (r *Reclaimer) compare(ctx context.Context, s sighting) (comparison, error) {
	return r.compareOn(ctx, s, comparison{})
}

// compareOn goes on from where the last call left off.
func (r *Reclaimer) compareOn(ctx context.Context, s sighting, last comparison) (comparison, error) {
	found, lacksLive := comparison{lacks: last.lacks, replaced: last.replaced, inDoubt: last.inDoubt, entrusted: last.entrusted, of: s}, last.lacksLive
	writeOnce, err := r.writeOnceAt(ctx, s.node)
	if err != nil {
		return found, err
	}
	const stray, holder = 0, 1
	q := listing.Query{
		Volume: s.Slot.Volume, After: last.after, Needed: code.SetOf(stray, holder), Holders: []protocol.Holder{{Position: stray, Node: s.node}},
	}
	if s.ours(r.Self.Site) {
		node := s.volume.Nodes[s.Slot.Position]
		q.Holders = append(q.Holders, protocol.Holder{Position: holder, Node: node})
		// An order to drop it may be on its way to the holder itself, from before a forged swap back. From now on it refuses that.
		if _, err := r.fingerprints(ctx, node, protocol.VouchRequest{Slot: s.Slot, Epoch: s.volume.Epoch}); err != nil {
			return found, err
		}
	}
	departed, handOver := s.departed(r.Self.Site), r.handOver
	if departed {
		handOver = r.stillKept
	}
	for lone := 0; q.After != listing.End; {
		if lone >= lonePages {
			found.after, found.lacksLive = q.After, lacksLive
			return found, nil
		}
		page := r.list.OfSlot(s.Slot).Take(ctx, q)
		lone += page.Lone.Len()
		if page.Reached.Len() < len(q.Holders) {
			return found, errors.New("a stray slot cannot be compared with its holder's")
		}
		var heldThere map[stripe.ID]bool
		if departed {
			if heldThere, err = r.heldThere(ctx, s, page.Stripes); err != nil {
				return found, err
			}
		}
		var all, only []stripe.ID
		var unlisted []stripe.Entry
		for _, entry := range page.Stripes {
			all = append(all, entry.ID) // even if the page says that the stray lacks it: it may have another length there
			if !entry.Has.Has(holder) && !heldThere[entry.ID] {
				only, unlisted = append(only, entry.ID), append(unlisted, entry.Entry)
			}
		}
		// A stripe that nothing refers to may be of a write that is under way. Only its burial keeps that from being acknowledged.
		dead, open, err := r.Catalog.Appraise(ctx, withoutFiles(only))
		if err != nil {
			return found, err
		}
		if !r.mayBury(s.node, len(open)) {
			r.Log.Warn("keeping a former slot, whose node lists too many stripes that nothing refers to",
				"node", r.Cluster().NodeName(s.node), "volume", s.Slot.Volume, "position", s.Slot.Position)
			found.lacks = true
			break
		}
		buried, err := r.Catalog.Settle(ctx, open, time.Time{})
		if err != nil {
			return found, err
		}
		dead = withVerdicts(append(dead, buried...), only) // and files, which handOver judges
		lacksLive = lacksLive || len(dead) < len(only)
		inDoubt, err := handOver(ctx, s, slices.DeleteFunc(unlisted, func(e stripe.Entry) bool {
			_, isDead := slices.BinarySearchFunc(dead, e.ID, stripe.ID.Compare)
			return !isDead
		}))
		if err != nil {
			return found, err
		}
		found.lacks, found.inDoubt = found.lacks || inDoubt, found.inDoubt || inDoubt
		if len(writeOnce) > 0 {
			if err := r.compareBytes(ctx, s, all, writeOnce, &found); err != nil {
				return found, err
			}
		}
		q.After = page.Through
	}
	if lacksLive && !s.ours(r.Self.Site) {
		r.Log.Error("keeping a slot with live stripes, though its volume's record has no place for it in this site; the record may be forged",
			"volume", s.Slot.Volume, "position", s.Slot.Position)
	} else if lacksLive {
		r.Log.Error("keeping a former slot, since its new holder lacks live stripes", "volume", s.Slot.Volume, "position", s.Slot.Position)
		r.Site.Salvage(s.Slot, s.node)
	}
	found.at, found.lacks = time.Now(), found.lacks || lacksLive
	return found, nil
}

// burials counts the tombstones that a node's word has made since some time.
type burials struct {
	since time.Time
	count int
}

// mayBury allows each node mostBurials in a grace period. Only its own list says what a stray has, and that may be made up.
func (r *Reclaimer) mayBury(node topology.NodeID, stripes int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.burials[node]
	if time.Since(b.since) > r.Cluster().Timing.Grace {
		b = burials{since: time.Now()}
	}
	if b.count += stripes; b.count > mostBurials {
		return false
	}
	r.burials[node] = b
	return true
}

// ours says whether the site has a holder for the stray's position at all.
func (s sighting) ours(site topology.SiteID) bool {
	return s.volume.Positions(site).Has(code.Position(s.Slot.Position))
}

// compareBytes has both nodes read those of the stray's fragments that are write-once, and begins the reprieves of those
// that the holder cannot match. Ids and digests would not do, since a gateway can write junk that has the right ones.
func (r *Reclaimer) compareBytes(ctx context.Context, s sighting, ids []stripe.ID, writeOnce stripe.Buckets, found *comparison) error {
	owners, err := r.owners(ctx, place{s.node, s.Slot}, ids, compareLimit)
	if err != nil {
		return err
	}
	maps.DeleteFunc(owners, func(_ stripe.ID, o protocol.Owned) bool { return !writeOnce.HasAny(o.Buckets...) })
	longest := uint32(1)
	for _, o := range owners {
		longest = max(longest, o.Length)
	}
	ids = slices.SortedFunc(maps.Keys(owners), stripe.ID.Compare)
	for some := range slices.Chunk(ids, min(max(protocol.MaxPieceBytes/int(longest), 1), ownersAtOnce)) {
		strays, err := r.fingerprints(ctx, s.node, protocol.VouchRequest{Slot: s.Slot, Stripes: some})
		var holders map[stripe.ID]protocol.Fingerprint
		q := protocol.VouchRequest{Slot: s.Slot, Epoch: s.volume.Epoch, Stripes: some}
		if err == nil && s.ours(r.Self.Site) {
			holders, err = r.fingerprints(ctx, s.volume.Nodes[s.Slot.Position], q)
		} else if err == nil && s.departed(r.Self.Site) {
			holders, err = r.fingerprintsThere(ctx, s, q)
			found.entrusted = true
		}
		if err != nil {
			return err
		}
		for id, want := range strays {
			if got, has := holders[id]; !has || got != want {
				ref := stripe.Ref{ID: id, Volume: s.Slot.Volume}
				_ = r.Reprieves.begin(protocol.QuarantinedStripe{Ref: ref, Length: owners[id].Length}, bySilence) // or by the next comparison
				found.lacks, found.replaced = true, found.replaced || has
			}
		}
	}
	return nil
}

func (r *Reclaimer) fingerprints(ctx context.Context, node topology.NodeID, q protocol.VouchRequest) (map[stripe.ID]protocol.Fingerprint, error) {
	ctx, cancel := context.WithTimeout(ctx, compareLimit)
	defer cancel()
	all, err := r.vouch(ctx, node, &q)
	if err != nil {
		return nil, err
	}
	return *all, nil
}
