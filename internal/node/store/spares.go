package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Spare parities lie in slots of their own (volume.Slot.IsSpare), in room that the store counts as free. So it takes and refuses all
// else as it would without them. A write that needs their room evicts them first, a segment at a time, in its own turn.
//
// Nothing depends on them. So a loss among them flags no volume, their segments are never compacted, and an evicted one is unlinked
// without waiting for the index: after a crash, a missing file costs only its own fragments.

var errSpareSlot = errors.New("spare parities and promised fragments are written by different calls")

// Spares is Slots for those of spare parities.
func (s *Store) Spares() []SlotUsage {
	return slices.DeleteFunc(s.index.Load().tally.slotUsage(), func(u SlotUsage) bool { return !u.Slot.IsSpare() })
}

// AddSpares is Install for spare parities. It refuses them with ErrFull beyond placement.SparePercent of the capacity, or of the real
// disk. It waits behind repair, and so has a lock of its own, and gives up as soon as ctx ends.
func (s *Store) AddSpares(ctx context.Context, frags ...Fragment) error {
	return s.install(ctx, s.sparing, sparer, frags)
}

// DropSpare removes a slot of spare parities, whatever the seals say, and frees its room at once.
func (s *Store) DropSpare(slot volume.Slot) error {
	if !slot.IsSpare() {
		return errSpareSlot
	}
	for id, segment := range s.log.list() {
		if segment.slot != slot {
			continue
		}
		err := s.withIndex(func(x *index) error {
			s.turn.Lock()
			defer s.turn.Unlock()
			return s.unlink(x, id, segment)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// OrderSpares says which to evict first. The others follow those, the second spares before the first.
func (s *Store) OrderSpares(order []volume.Slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.evictionOrder = order
}

// spareRoom is what spares may still take if they are to stay below a percentage. It is negative if they are above it.
func (sp space) spareRoom(percent int64) int64 {
	unit := sp.capacity / 100
	return min(unit*percent-sp.used, sp.free-clientLimit.margins*sp.margin-sp.ledgers-unit*(100-percent)) - sp.spares
}

// admitSpares says why so many bytes of them do not fit.
func (s *Store) admitSpares(size int64) error {
	if err := cmp.Or(s.writable(), s.Unreadable()); err != nil {
		return err
	}
	if room := s.space().spareRoom(placement.SparePercent); size > room {
		return fmt.Errorf("%w: %d bytes of spare parities do not fit in %d", ErrFull, size, max(room, 0))
	}
	return nil
}

// crowded says that spares must go before so many bytes more are written.
func (s *Store) crowded(size int64) bool {
	sp := s.space()
	return sp.spares > 0 && sp.spareRoom(placement.EvictPercent) < size
}

// evict makes room for so many bytes, as far as there are spares to drop. It needs the turn.
func (s *Store) evict(x *index, size int64) error {
	if !s.crowded(size) {
		return nil
	}
	segments := s.log.list()
	for _, id := range s.victims(segments) {
		if !s.crowded(size) {
			break
		} else if err := s.unlink(x, id, segments[id]); isIndexError(err) {
			return err
		} else if err != nil {
			s.logger.Warn("cannot evict spare parities", "err", err) // the write may still fit, and the janitor tries again
			break
		}
	}
	return nil
}

// unlink removes a segment of spares, unless it is being written just now. It needs the turn.
func (s *Store) unlink(x *index, id segmentID, victim segment) error {
	if !s.log.finish(id) {
		return nil
	}
	err := s.editInTurn(x, func(c *change) error {
		return c.removeWhere(victim.slot, func(_ key, p place) bool { return p.segment == id })
	})
	if err != nil {
		return err
	}
	if err := s.log.remove(map[segmentID]segment{id: victim}); err != nil {
		return err
	}
	s.mu.Lock()
	s.free += victim.allocated // a file system may take a while to say so
	s.mu.Unlock()
	return s.editInTurn(x, func(c *change) error { c.segments[id] = segmentTally{}; return nil })
}

// victims gives the spares' segments in the order of eviction. It needs the turn.
func (s *Store) victims(segments map[segmentID]segment) (ids []segmentID) {
	s.mu.Lock()
	order := s.evictionOrder
	s.mu.Unlock()
	tally := &s.index.Load().tally
	rank := func(id segmentID) int {
		slot := segments[id].slot
		if tally.segments[id].live == 0 {
			return -1
		} else if i := slices.Index(order, slot); i >= 0 {
			return i
		}
		_, spare := slot.Spare()
		return math.MaxInt - spare
	}
	ranks := make(map[segmentID]int)
	for id, segment := range segments {
		if segment.slot.IsSpare() {
			ids, ranks[id] = append(ids, id), rank(id)
		}
	}
	slices.SortFunc(ids, func(a, b segmentID) int {
		return cmp.Or(cmp.Compare(ranks[a], ranks[b]), segments[a].slot.Compare(segments[b].slot), cmp.Compare(b, a))
	})
	return ids
}
