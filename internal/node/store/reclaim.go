package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"slices"
	"time"
)

const (
	upkeepPause = 500 * time.Millisecond // lets deletions share a flush, and spaces the probes of a failed disk
	maxErase    = 16 << 10               // extents in a round
	maxMove     = 4 << 20                // bytes that a compaction moves in a round
	minWaste    = 16 * pageSize          // is not worth a compaction
)

func (s *Store) wakeJanitor() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// keepUp is the janitor, and the store's only goroutine. It sleeps while there is nothing to do.
func (s *Store) keepUp() {
	for {
		select {
		case <-s.wake:
		case <-s.closing:
			return
		}
		select {
		case <-time.After(upkeepPause):
		case <-s.closing:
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
	x := s.index.Load()
	more, err = s.collect(x)
	if isIndexError(err) {
		err = s.replace(x)
		return err == nil, err
	}
	if more {
		return true, nil
	}
	if s.writable() != nil {
		err := s.resume(x)
		return false, err
	}
	if err != nil {
		return false, err
	}
	return s.compact(x)
}

// resume takes writes again if the disk does.
func (s *Store) resume(x *index) error {
	if err := s.folder.probe(); err != nil {
		s.fail(err)
		return err
	}
	s.mu.Lock()
	s.failure = nil
	s.mu.Unlock()
	s.logger.Info("the disk takes writes again")
	s.wakeJanitor()
	if x.fs.detached() != nil {
		return s.replace(x)
	}
	return nil
}

// collect erases some garbage, removes empty segments, and says whether it did anything.
func (s *Store) collect(x *index) (bool, error) {
	endTurn := s.takeTurn()
	queue, active, empty := x.progress, s.log.end, s.emptySegments(x)
	endTurn()
	var extents []extent
	var next uint64
	err := x.use(func() (err error) {
		extents, next, err = x.garbage(queue, maxErase)
		return err
	})
	if err != nil || len(extents)+len(empty) == 0 {
		return false, err
	}
	if queue.nextGarbage > s.erased {
		// A detached index flushes to memory. Then the mark shows that the one on the disk is stale.
		if err := x.use(x.flush); err != nil {
			return false, err
		}
		if err := s.folder.setErased(s.erased, queue.nextGarbage); err != nil {
			return false, err
		}
		s.erased = queue.nextGarbage
	}
	for _, id := range empty {
		if err := s.log.remove(id); err != nil {
			return false, err
		}
	}
	if err := s.erase(extents, active); err != nil {
		return false, err
	}
	err = s.editIndex(x, func(c *change) error { c.collected(next); return nil })
	return err == nil, err
}

func (s *Store) emptySegments(x *index) (empty []segmentID) {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	for id := range s.log.sizes {
		if id != s.log.end.segment && x.tally.segments[id].live == 0 {
			empty = append(empty, id)
		}
	}
	return empty
}

// erase joins neighbouring extents, and erases them a segment at a time.
func (s *Store) erase(extents []extent, active position) error {
	slices.SortFunc(extents, func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
	runs := map[segmentID][]extent{}
	for _, e := range extents {
		if r := runs[e.segment]; len(r) > 0 && r[len(r)-1].offset+r[len(r)-1].size == e.offset {
			r[len(r)-1].size += e.size
		} else {
			runs[e.segment] = append(r, e)
		}
	}
	for id, extents := range runs {
		settled := int64(math.MaxInt64)
		if id == active.segment {
			settled = active.offset
		}
		if err := s.log.erase(id, extents, settled); err != nil {
			return err
		}
	}
	return nil
}

// compact frees what holes cannot: pages that dead records share with live ones. Each round copies
// a few live records to the end of the log. Their old pages are freed before the next round, so that
// this needs hardly any room.
func (s *Store) compact(x *index) (more bool, err error) {
	if s.compacting.segment == 0 {
		if s.compacting.segment = s.mostWasteful(x); s.compacting.segment == 0 {
			return false, nil
		}
	}
	endTurn := s.takeTurn()
	scan := scanner{folder: s.folder, at: s.compacting, size: x.tally.segments[s.compacting.segment].end}
	endTurn()
	var records []record
	for size := int64(0); size < min(maxMove, s.capacity/200+1); {
		r, err := scan.next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return false, err
		}
		records = append(records, record{bytes.Clone(r.head), bytes.Clone(r.data), r.at})
		size += r.place().size()
	}
	if len(records) == 0 {
		err = s.dropUnmoved(x, s.compacting.segment)
		scan.at = position{}
	} else {
		err = s.move(x, records)
	}
	if err == nil {
		s.compacting = scan.at
	}
	return err == nil, err
}

// mostWasteful returns the segment that wastes most among those that waste over a quarter, or 0.
func (s *Store) mostWasteful(x *index) (worst segmentID) {
	defer s.takeTurn()()
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	most := int64(minWaste)
	for id, size := range s.log.sizes {
		if waste := size - x.tally.segments[id].live; waste > most && waste > size/4 {
			worst, most = id, waste
		}
	}
	if worst != 0 && worst == s.log.end.segment {
		s.log.roll()
	}
	return worst
}

// move copies those of the records that the index still points to.
func (s *Store) move(x *index, records []record) error {
	defer s.takeTurn()()
	err := x.edit(func(c *change) error {
		records = slices.DeleteFunc(records, func(r record) bool {
			p, _ := c.find(r.head.key())
			return p != r.place()
		})
		return nil
	})
	if err != nil {
		return err
	}
	r, space := request{records: records, epoch: anyEpoch, limit: compactionLimit}, s.space()
	if err := s.admit(&r, &space, s.writable()); err != nil {
		return err
	}
	return s.commit(x, records)
}

// dropUnmoved drops what a compaction left behind in a segment: the records that it could not read.
func (s *Store) dropUnmoved(x *index, id segmentID) error {
	return s.editIndex(x, func(c *change) error {
		if x.tally.segments[id].live == 0 {
			return nil
		}
		return s.dropWhere(c, func(p place) bool { return p.segment == id })
	})
}
