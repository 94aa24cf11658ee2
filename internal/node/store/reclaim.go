package store

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/node/queue"
)

const (
	upkeepPause = 500 * time.Millisecond // lets deletions share a flush, and spaces the probes of a failed disk
	maxErase    = 1 << 10                // extents in a round, which takes minutes behind repair
	maxMove     = 16 << 20               // bytes that a compaction moves in a round

	// A segment is compacted if it takes a quarter more room than its records need, or if a sweep would
	// spend a sixteenth of its time passing over holes, unless there is too little of either to matter.
	wasteShare, minWaste = 4, 16 * pageSize
	holesShare, minHoles = 16, 1 << 20
)

var upkeep = queue.Priority{Class: queue.Upkeep}

func (s *Store) wakeJanitor() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// keepUp is the janitor. It sleeps while there is nothing to do.
func (s *Store) keepUp() {
	for {
		select {
		case <-s.wake:
		case <-s.life.Done():
			return
		}
		select {
		case <-time.After(upkeepPause):
		case <-s.life.Done():
			return
		}
		for more := true; more && !s.closed(); {
			var err error
			if more, err = s.tidy(); err != nil {
				s.logger.Debug("upkeep will be tried again", "err", err)
				s.wakeJanitor()
			}
		}
	}
}

// tidy does one bounded round of upkeep, and says whether another is due at once.
func (s *Store) tidy() (more bool, err error) {
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	if s.crowded(0) { // first, since a disk that is full takes writes again only once they have gone
		s.turn.Lock()
		_ = s.evict(s.index.Load(), 0) // an index that has failed does so again below
		s.turn.Unlock()
	}
	var unwritable error
	if s.writable() != nil {
		unwritable = s.resume(s.index.Load())
	}
	x := s.index.Load()
	if err = s.editIndex(x, noChange); err == nil {
		more, err = s.collect(x)
	}
	if isIndexError(err) {
		err = s.replace(x)
		return err == nil, err
	}
	if more {
		return true, nil
	}
	if err := cmp.Or(unwritable, err, s.writable()); err != nil {
		return false, err
	}
	return s.compact(x)
}

// resume takes writes again if the disk does.
func (s *Store) resume(x *index) error {
	if NoRoom(s.writable()) && s.space().free < resumeRoom { // until it resumes, it takes no file of the ledgers' log
		s.spendReserve(resumeRoom)
	}
	err := s.folder.probe()
	if err == nil {
		err = s.readWithheld()
	}
	if err != nil {
		s.fail(err)
		return err
	}
	s.mu.Lock()
	s.failure = nil
	s.mu.Unlock()
	s.logger.Info("the disk takes writes again")
	s.wakeJanitor()
	if x.fs.Err() != nil {
		return s.replace(x)
	}
	return nil
}

// collect erases some garbage, removes empty segments, and says whether it did anything.
func (s *Store) collect(x *index) (bool, error) {
	s.turn.Lock()
	pending, removals, segments := x.progress, len(x.unsaved), s.log.list()
	empty, settled := map[segmentID]segment{}, s.log.tailEnds(x.tally.segments)
	for id, segment := range segments {
		if x.tally.segments[id].live == 0 && s.log.finish(id) {
			empty[id] = segment
		}
	}
	s.turn.Unlock()
	var extents []extent
	var next uint64
	err := x.use(func() (err error) {
		extents, next, err = x.garbage(pending, maxErase)
		return err
	})
	if err != nil || len(extents)+len(empty) == 0 {
		return false, err
	}
	turn, err := s.queue.Take(s.life, upkeep)
	if err != nil {
		return false, err
	}
	defer turn.End()
	if err := turn.Slice(0, func() error { return s.markErased(x, pending.nextGarbage, removals) }); err != nil {
		return false, err
	}
	if len(empty) > 0 {
		s.unmark(empty)
		if err := turn.Slice(0, func() error { return s.log.remove(empty) }); err != nil {
			return false, err
		}
	}
	for _, e := range joined(extents) {
		segment, exists := segments[e.segment]
		if _, removed := empty[e.segment]; removed || !exists {
			continue
		}
		erase := func() error { return s.log.erase(segment.slot, e, cmp.Or(settled[e.segment], math.MaxInt64)) }
		if err := turn.Slice(0, func() error { return s.folder.despiteRot(erase) }); err != nil {
			return false, err
		}
	}
	turn.End()
	err = s.editIndex(x, func(c *change) error {
		c.collected(next)
		for id := range empty {
			c.segments[id] = segmentTally{}
		}
		return nil
	})
	return err == nil, err
}

// markErased makes the first so many unsaved removals durable, which are those before a garbage number.
func (s *Store) markErased(x *index, next uint64, removals int) error {
	if next <= s.erased {
		return nil
	}
	// A detached index flushes to memory. Then the mark shows that the one on the disk is stale.
	if err := x.use(x.flush); err != nil {
		return err
	}
	if x.fs.Err() == nil {
		s.turn.Lock()
		x.saved, x.unsaved = next, slices.Clone(x.unsaved[removals:])
		s.turn.Unlock()
	}
	if err := s.folder.setErased(s.erased, next); err != nil {
		return err
	}
	s.erased = next
	return nil
}

// joined sorts extents, and joins those that touch.
func joined(extents []extent) (runs []extent) {
	slices.SortFunc(extents, func(a, b extent) int {
		return cmp.Or(cmp.Compare(a.segment, b.segment), cmp.Compare(a.offset, b.offset))
	})
	for _, e := range extents {
		if last := len(runs) - 1; last >= 0 && (position{runs[last].segment, runs[last].offset + runs[last].size}) == e.position {
			runs[last].size += e.size
		} else {
			runs = append(runs, e)
		}
	}
	return runs
}

// compact closes up a segment's live records, so that they stream again and share no pages with dead
// ones. Each round copies a run of them, in order, to a new segment. Their old pages are freed before
// the next round, so that this needs hardly any room.
func (s *Store) compact(x *index) (more bool, err error) {
	if s.compacting.segment == 0 {
		s.compacting.segment = s.mostWasteful(x)
		if s.compacting.segment == 0 {
			s.passedOver = nil
			return false, nil
		}
	}
	id := s.compacting.segment
	s.turn.Lock()
	slot, tally := s.log.list()[id].slot, x.tally.segments[id]
	s.turn.Unlock()
	scan := scanner{folder: s.folder, name: id.name(slot), at: s.compacting, size: tally.end}
	b, from, err := s.readLive(&scan)
	defer func() { buffer.Put(b.bytes) }()
	switch {
	case err != nil:
		s.compacting, s.passedOver = position{}, append(s.passedOver, id)
	case len(from) > 0:
		err = s.appendRun(x, compaction, b, func(c *change, i int) { c.move(b.records[i].key(), from[i], b.places[i]) })
	default: // what is left could not be read
		err = s.editIndex(x, func(c *change) error {
			if c.segment(id).live == 0 {
				return nil
			}
			return s.dropLost(c, slot, func(p place) bool { return p.segment == id })
		})
		s.log.roll(func(t *tail) bool { return t.stream.writer == compaction })
		scan.at = position{}
	}
	if err == nil {
		s.compacting = scan.at
	}
	return err == nil, err
}

// readLive gives the next records that the index points to, and where they lie. It gives none only at the end.
func (s *Store) readLive(scan *scanner) (b *batch, from []place, err error) {
	most := int(min(maxMove, s.capacity/200+1))
	b, scan.step = &batch{bytes: buffer.Get(most)[:0]}, int64(min(most, s.folder.slice()))
	turn, err := s.queue.Take(s.life, upkeep)
	if err != nil {
		return b, nil, err
	}
	defer turn.End()
	for scan.via = turn.Slice; ; {
		r, p, err := scan.next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return b, nil, err
		}
		if len(from) > 0 && len(b.bytes)+len(r) > most {
			scan.at = p.position
			break
		}
		if now, err := s.index.Load().locate(r.key()); err != nil && !errors.Is(err, ErrNotFound) {
			return b, nil, err
		} else if now == p {
			b.bytes, from = append(b.bytes, r...), append(from, p)
		}
	}
	rest := b.bytes
	for _, p := range from {
		b.records, rest = append(b.records, rest[:p.size()]), rest[p.size():]
	}
	return b, from, nil
}

// mostWasteful returns the segment that most needs compacting, or 0.
func (s *Store) mostWasteful(x *index) (worst segmentID) {
	s.turn.Lock()
	defer s.turn.Unlock()
	var most int64
	for id, segment := range s.log.list() {
		if slices.Contains(s.passedOver, id) || segment.slot.IsSpare() {
			continue
		}
		t := x.tally.segments[id]
		waste, holes := segment.allocated-t.live, t.end-t.live
		// A segment that is being written takes room that is not indexed yet, so only its holes count as waste.
		wasteful := min(waste, holes) > max(minWaste, segment.allocated/wasteShare)
		if (wasteful || holes > max(minHoles, t.end/holesShare)) && holes > most {
			worst, most = id, holes
		}
	}
	if worst != 0 && !s.log.finish(worst) {
		s.wakeJanitor()
		return 0
	}
	return worst
}
