package reclaim

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	// An unusual amount is more than one in a hundred of the site's stripes, within these bounds. The least is a
	// few gateways' writes under way.
	leastUnusual, mostUnusual = 128, 8000

	// What does not fit is left alone, and found again by a later audit. Leftovers get only half of the room, so
	// they cannot keep an unusual amount from being seen.
	mostInVolume = 16 << 10
	mostInSite   = 512 << 10
)

// quarantine is what a site keeps although nothing refers to it. It only keeps the books. Its times are progress.Served.
type quarantine struct {
	volumes map[volume.ID]*record
	changed map[volume.ID]bool // since they were saved
	size    int                // of all the lists of stripes
}

// record is what is saved of one volume.
type record struct {
	Stripes []quarantinedStripe
	Slots   []quarantinedSlot
}

type quarantinedStripe struct {
	_      struct{} `cbor:",toarray"`
	ID     stripe.ID
	Bytes  int64  // in this site
	Length uint32 // of a fragment
	Since  time.Duration
	// Whole says that it is on most nodes although the log has been followed, like an object that the catalog has lost.
	// Any other is a leftover: of a torn write, or of a delete that a node missed.
	Whole bool
	// doubted says that it has a tombstone, and yet most of the site's nodes have it. That is not saved.
	doubted bool
	// onlyStrays says that no holder has it. Nor is that.
	onlyStrays bool
}

type quarantinedSlot struct {
	_              struct{} `cbor:",toarray"`
	Node           topology.NodeID
	Position       uint8
	Stripes, Bytes int64
	Since          time.Duration

	appraisal *appraisal // is not saved
}

// stray is a slot on a node that is not meant to have it.
type stray struct {
	node topology.NodeID
	protocol.SlotUsage
}

func (rec quarantinedSlot) is(s stray) bool {
	return rec.Node == s.node && rec.Position == s.Slot.Position
}

func newQuarantine(saved map[volume.ID]*record) *quarantine {
	q := &quarantine{volumes: saved, changed: make(map[volume.ID]bool)}
	for _, rec := range saved {
		q.size += len(rec.Stripes)
	}
	return q
}

// of is a volume's record, which is about to change.
func (q *quarantine) of(id volume.ID) *record {
	q.changed[id] = true
	if q.volumes[id] == nil {
		q.volumes[id] = new(record)
	}
	return q.volumes[id]
}

// add begins the grace period of the stripes that are not quarantined yet, as far as there is room, and gives those.
func (q *quarantine) add(id volume.ID, stripes []quarantinedStripe, now time.Duration) (added []quarantinedStripe) {
	known, wholeAfterAll := make(map[stripe.ID]bool), make(map[stripe.ID]bool)
	for _, s := range stripes {
		wholeAfterAll[s.ID] = s.doubted && s.Whole // the other sites may have been silent, or been moving it
	}
	if rec := q.volumes[id]; rec != nil {
		for i, s := range rec.Stripes {
			known[s.ID] = true
			if !s.Whole && wholeAfterAll[s.ID] {
				q.of(id).Stripes[i].Whole = true
			}
		}
	}
	for _, s := range stripes {
		share := 2
		if s.Whole {
			share = 1
		}
		if !known[s.ID] && len(known) < mostInVolume/share && q.size < mostInSite/share {
			s.Since, known[s.ID] = now, true
			added, q.size = append(added, s), q.size+1
		}
	}
	if len(added) > 0 {
		q.of(id).Stripes = append(q.of(id).Stripes, added...)
	}
	return added
}

// forget lets go of stripes that are gone, or wanted after all.
func (q *quarantine) forget(refs []stripe.Ref) {
	gone, volumes := make(map[stripe.Ref]bool), make(map[volume.ID]bool)
	for _, ref := range refs {
		gone[ref], volumes[ref.Volume] = true, true
	}
	for id := range volumes {
		rec := q.of(id)
		before := len(rec.Stripes)
		rec.Stripes = slices.DeleteFunc(rec.Stripes, func(s quarantinedStripe) bool { return gone[stripe.Ref{ID: s.ID, Volume: id}] })
		q.size -= before - len(rec.Stripes)
	}
}

// forgetMovedAway lets go of the stripes of volumes whose share another site has taken over, once no node here has a slot of them.
// Nobody here could review or erase those. The site that has them now finds them by its own audit.
func (q *quarantine) forgetMovedAway(volumes map[volume.ID]*volume.Volume, site topology.SiteID, strays []sighting) {
	q.forget(q.stripesSince(math.MaxInt64, mostInSite, func(id volume.ID) bool {
		v := volumes[id]
		return v != nil && v.Index(site) < 0 && !slices.ContainsFunc(strays, func(s sighting) bool { return s.Slot.Volume == id })
	}))
}

// stripesSince gives up to limit of those that have been quarantined since through or earlier, in the volumes that pass the test.
func (q *quarantine) stripesSince(through time.Duration, limit int, test func(volume.ID) bool) []stripe.Ref {
	return q.stripesSinceBut(through, limit, test, func(stripe.ID) bool { return false })
}

// stripesSinceBut leaves out those that are held, if they could be objects.
func (q *quarantine) stripesSinceBut(through time.Duration, limit int, test func(volume.ID) bool, held func(stripe.ID) bool) (refs []stripe.Ref) {
	for id, rec := range q.volumes {
		if len(rec.Stripes) == 0 || rec.Stripes[0].Since > through || !test(id) {
			continue
		}
		for _, s := range rec.Stripes {
			if s.Since <= through && len(refs) < limit && !(s.Whole && held(s.ID)) {
				refs = append(refs, stripe.Ref{ID: s.ID, Volume: id})
			}
		}
	}
	return refs
}

// whole gives up to limit of the stripes that could be objects, and that no operator has accepted.
func (q *quarantine) whole(accepted time.Duration, limit int) (some []protocol.QuarantinedStripe) {
	for _, id := range slices.Sorted(maps.Keys(q.volumes)) {
		for _, s := range q.volumes[id].Stripes {
			if s.Whole && s.Since >= accepted && len(some) < limit {
				some = append(some, protocol.QuarantinedStripe{Ref: stripe.Ref{ID: s.ID, Volume: id}, Length: s.Length})
			}
		}
	}
	return some
}

// setSlots makes these the slots that are quarantined on the nodes that were heard from, and gives those whose grace
// period begins. It begins again for one that has grown.
func (q *quarantine) setSlots(strays []stray, heard func(topology.NodeID) bool, now time.Duration) (added []stray) {
	byVolume := make(map[volume.ID][]stray)
	for _, s := range strays {
		byVolume[s.Slot.Volume] = append(byVolume[s.Slot.Volume], s)
	}
	for id, rec := range q.volumes {
		outdated := func(old quarantinedSlot) bool {
			return heard(old.Node) && !slices.ContainsFunc(byVolume[id], func(s stray) bool { return old.is(s) && s.Stripes <= old.Stripes })
		}
		if slices.ContainsFunc(rec.Slots, outdated) {
			q.of(id).Slots = slices.DeleteFunc(rec.Slots, outdated)
		}
	}
	for _, s := range strays {
		if id := s.Slot.Volume; !q.hasSince(s, now) {
			rec := quarantinedSlot{Node: s.node, Position: s.Slot.Position, Stripes: s.Stripes, Bytes: s.Bytes, Since: now}
			q.of(id).Slots, added = append(q.of(id).Slots, rec), append(added, s)
		}
	}
	return added
}

// hasSince says whether a slot has been quarantined since through or earlier.
func (q *quarantine) hasSince(s stray, through time.Duration) bool {
	rec := q.volumes[s.Slot.Volume]
	return rec != nil && slices.ContainsFunc(rec.Slots, func(old quarantinedSlot) bool { return old.is(s) && old.Since <= through })
}

// changes gives the records to save. An empty one is to be deleted.
func (q *quarantine) changes() map[volume.ID]*record {
	maps.DeleteFunc(q.volumes, func(_ volume.ID, rec *record) bool { return len(rec.Stripes)+len(rec.Slots) == 0 })
	records := make(map[volume.ID]*record, len(q.changed))
	for id := range q.changed {
		records[id] = q.volumes[id]
	}
	return records
}

// tally is how much is quarantined.
type tally struct {
	stripes, bytes int64
	slots          int
	alarming       int64 // stripes that could be of lost objects, and that no operator has accepted
	unappraised    int64 // those in slots that may yet add to them
}

func (q *quarantine) tally(accepted time.Duration) (t tally) {
	for _, rec := range q.volumes {
		for _, s := range rec.Stripes {
			t.stripes, t.bytes = t.stripes+1, t.bytes+s.Bytes
			if s.Whole && s.Since >= accepted {
				t.alarming++
			}
		}
		for _, s := range rec.Slots {
			t.stripes, t.bytes = t.stripes+s.Stripes, t.bytes+s.Bytes
			if s.Since >= accepted {
				t.alarming, t.unappraised = t.alarming+s.alarming(), t.unappraised+s.unappraised()
			}
		}
		t.slots += len(rec.Slots)
	}
	return t
}

// unusual says whether erasing must stop, in a site with this many stripes. Once it has, the site's growth does not start it again.
func (t tally) unusual(stripes int64, stopped bool) bool {
	if stopped {
		return t.alarming > leastUnusual
	}
	return t.alarming > min(max(stripes/100, leastUnusual), mostUnusual)
}

// atWorst is the tally if all that is yet to be appraised alarms.
func (t tally) atWorst() tally {
	t.alarming, t.unappraised = t.alarming+t.unappraised, 0
	return t
}
