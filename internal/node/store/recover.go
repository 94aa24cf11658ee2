package store

import (
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

var errStale = errors.New("it lists fragments that have since been erased")

// withIndex runs fn. If the index fails under it, that is mended and fn runs once more.
func (s *Store) withIndex(fn func(*index) error) error {
	x := s.index.Load()
	if err := fn(x); !isIndexError(err) {
		return err
	}
	s.upkeep.Lock()
	err := s.replace(x)
	s.upkeep.Unlock()
	if err != nil {
		s.wakeJanitor()
		return err
	}
	return fn(s.index.Load())
}

// replace closes x and recovers a new index, unless someone already has. It needs the upkeep lock.
func (s *Store) replace(x *index) error {
	if s.closed() {
		return ErrClosed
	}
	if s.index.Load() != x {
		return nil
	}
	defer s.takeTurn()()
	x.close()
	s.log.roll()
	s.compacting = position{}
	defer s.wakeJanitor()
	if fault := x.fault.Load(); fault != nil && !scarce(fault) {
		return s.recover(fault)
	}
	return s.recover(nil)
}

// recover brings the index on the disk up to date. If that is beyond use, or fault says so, it
// builds a new one.
func (s *Store) recover(fault error) error {
	if fault == nil {
		if fault = s.catchUp(false); !isIndexError(fault) || scarce(fault) {
			return fault
		}
	}
	s.logger.Warn("rebuilding the index from the segments", "err", fault)
	if err := s.folder.fs.RemoveAll(s.folder.path(indexFolder)); err != nil {
		return err
	}
	return s.catchUp(true)
}

func (s *Store) catchUp(fresh bool) error {
	lengths, err := s.log.survey()
	if err != nil {
		return err
	}
	x, err := openIndex(s.folder, s.wakeJanitor)
	if err != nil {
		return err
	}
	unsure := fresh
	err = x.edit(func(c *change) error {
		if fresh {
			c.progress.firstGarbage, c.progress.nextGarbage = s.erased, s.erased
		} else if c.progress.nextGarbage < s.erased {
			return indexError{errStale}
		}
		s.log.newest = max(s.log.newest, c.progress.indexed.segment)
		if err := s.dropCutOff(c, lengths); err != nil {
			return err
		}
		junk, err := s.replay(c, lengths)
		unsure = unsure || junk
		return err
	})
	if err != nil {
		x.close()
		return err
	}
	if old := s.index.Swap(x); unsure {
		s.suspectAll(old, x)
	}
	return nil
}

// dropCutOff drops the fragments of segments that are missing or have been cut short.
func (s *Store) dropCutOff(c *change, lengths map[segmentID]int64) error {
	for id, t := range c.x.tally.segments {
		if t.end > lengths[id] {
			err := s.dropWhere(c, func(p place) bool { return p.end() > lengths[p.segment] })
			c.shorten(lengths)
			return err
		}
	}
	return nil
}

// dropWhere walks the whole index, so it is kept for damage that nothing else can trace.
func (s *Store) dropWhere(c *change, lost func(place) bool) (err error) {
	last := keyOf(volume.Slot{Volume: ^volume.ID(0), Position: 0xff}, lastStripe)
	for k, p := range c.x.fragments(key{}, last, &err) {
		if lost(p) {
			c.remove(k, p)
			s.markDamaged(k.slot().Volume)
		}
	}
	return err
}

// replay indexes the log from where the index ends, and says whether any of it was unreadable.
func (s *Store) replay(c *change, lengths map[segmentID]int64) (junk bool, err error) {
	from := c.progress.indexed
	for _, id := range slices.Sorted(maps.Keys(lengths)) {
		scan := scanner{folder: s.folder, at: position{segment: id}, size: lengths[id]}
		if id == from.segment {
			scan.at = from
		}
		if id < from.segment || scan.at.offset >= scan.size {
			continue
		}
		// A killed process leaves records in the page cache that it never made durable.
		if err := s.folder.try(id.name(), vfs.File.SyncData); err != nil {
			s.fail(err)
		}
		r, err := scan.next()
		for ; err == nil && c.err == nil; r, err = scan.next() {
			c.put(r.head.key(), r.place())
		}
		if !errors.Is(err, io.EOF) {
			return false, err
		}
		junk = junk || scan.junk
	}
	return junk, nil
}

// suspectAll reports every volume that the store has heard of.
func (s *Store) suspectAll(indexes ...*index) {
	for _, x := range indexes {
		if x != nil {
			for slot := range x.tally.slots {
				s.markDamaged(slot.Volume)
			}
		}
	}
	for _, seal := range s.seals.rows {
		s.markDamaged(seal.volume)
	}
}
