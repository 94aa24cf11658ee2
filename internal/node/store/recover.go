package store

import (
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/queue"
)

var errStale = errors.New("it lists fragments that have since been erased")

// withIndex runs fn. If the index fails under it, that is mended and fn runs once more.
func (s *Store) withIndex(fn func(*index) error) error {
	x := s.index.Load()
	if !s.Recovering() {
		if err := fn(x); !isIndexError(err) {
			return err
		}
	}
	if err := s.mend(x); err != nil {
		return err
	}
	return fn(s.index.Load())
}

// A mending is one attempt to replace the index.
type mending struct {
	done chan struct{}
	err  error
}

// mend has x replaced. That may take hours, so it goes on in the background if the caller cannot wait.
func (s *Store) mend(x *index) error {
	s.mu.Lock()
	m := s.mending
	if m == nil {
		m = &mending{done: make(chan struct{})}
		s.mending = m
		go func() {
			defer close(m.done)
			s.upkeep.Lock()
			defer s.upkeep.Unlock()
			m.err = s.replace(x)
			if m.err != nil {
				s.wakeJanitor()
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.mending = nil
		}()
	}
	s.mu.Unlock()
	var impatient <-chan time.Time
	if s.patience > 0 {
		impatient = time.After(s.patience)
	}
	select {
	case <-m.done:
		return m.err
	case <-impatient:
		return ErrRecovering
	}
}

// Recovering says that the store has no index just now. Slots may then be out of date, or empty.
func (s *Store) Recovering() bool { return s.recovering.Load() }

// Recoveries counts the times that the index was recovered, each of which may have brought back deleted fragments.
func (s *Store) Recoveries() int64 { return s.recoveries.Load() }

// replace closes x and recovers a new index, unless someone already has. It needs the upkeep lock.
func (s *Store) replace(x *index) error {
	if s.closed() {
		return ErrClosed
	}
	if s.index.Load() != x {
		return nil
	}
	s.recovering.Store(true)
	s.sparing.Lock()
	defer s.sparing.Unlock()
	s.installing.Lock()
	defer s.installing.Unlock()
	s.turn.Lock()
	defer s.turn.Unlock()
	x.close()
	s.log.rollAll()
	s.compacting = position{}
	defer s.wakeJanitor()
	var fault error
	if f := x.fault.Load(); f != nil {
		fault = *f
	}
	err := s.recover(fault)
	s.recovering.Store(err != nil)
	return err
}

// recover brings the index on the disk up to date. It builds a new one only if that is corrupt,
// going by the fault that ended its last use, if any, or by the attempt.
func (s *Store) recover(fault error) error {
	if fault == nil || !s.corrupt(fault) {
		fault = s.catchUp(false)
		if !isIndexError(fault) || !s.corrupt(fault) {
			return fault
		}
	}
	s.logger.Warn("rebuilding the index from the segments; the node serves nothing until that is done", "err", fault)
	if err := s.folder.fs.RemoveAll(s.folder.path(indexFolder)); err != nil {
		return err
	}
	err := s.catchUp(true)
	if err == nil {
		s.logger.Info("the index is whole again")
	}
	return err
}

// corrupt says whether an error of the index lies in its files, and would be met again. An error of the
// machine may pass. A read error stays only if the disk otherwise works, and still cannot read one of the files.
func (s *Store) corrupt(fault error) bool {
	if !unreadable(fault) {
		return !passing(fault)
	}
	names, _ := s.folder.fs.List(s.folder.path(indexFolder)) // if not even that works, a new index would not either
	return slices.ContainsFunc(names, func(name string) bool {
		err := s.folder.read(s.folder.fs.PathJoin(indexFolder, name), func(f vfs.File) error {
			_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, f, make([]byte, queue.SliceBytes))
			return err
		})
		return errors.Is(err, ErrCorrupt)
	})
}

func (s *Store) catchUp(fresh bool) error {
	lengths, err := s.log.survey()
	if err != nil {
		return err
	}
	x, err := openIndex(s.folder, s.indexMemory, s.wakeJanitor, s.tablesChanged)
	if err != nil {
		return err
	}
	old := s.index.Load()
	var needless []string
	err = x.edit(func(c *change) error {
		s.adoptDamage(c)
		dead := map[position]bool{}
		switch {
		case fresh:
			c.progress.firstGarbage, c.progress.nextGarbage = s.erased, s.erased
			s.flagAll(c, old)
		case c.progress.nextGarbage < min(s.erased, old.saved):
			return indexError{errStale}
		default:
			c.redo(old.unsaved, s.erased)
			for _, r := range old.unsaved {
				dead[r.place.position] = true
			}
		}
		if err := s.dropCutOff(c, lengths); err != nil {
			return err
		}
		if err := s.replay(c, lengths, dead); err != nil {
			return err
		}
		marks, marksErr := s.checkSynced(c)
		rotten, rottenErr := s.convertRotten(c)
		needless = append(marks, rotten...)
		return errors.Join(marksErr, rottenErr)
	})
	if err == nil && x.saved < s.erased { // or a crash would find it stale
		err = x.use(x.flush)
	}
	if err != nil {
		x.close()
		return err
	}
	s.dropNames(x, needless)
	defer s.tablesChanged()
	s.serial.Store(max(s.serial.Load(), uint64(x.progress.serial)))
	s.recoveries.Add(1)
	s.index.Store(x)
	s.reportChanged(old, x)
	return nil
}

// dropCutOff drops the fragments of segments that are missing or have been cut short. A file that is
// gone no longer names its slot, so this walks the whole index.
func (s *Store) dropCutOff(c *change, lengths map[segmentID]int64) error {
	lost := false
	for id, t := range c.x.tally.segments {
		lost = lost || t.live > 0 && t.end > lengths[id]
	}
	if lost {
		for _, u := range c.x.tally.slotUsage() {
			if err := s.dropLost(c, u.Slot, func(p place) bool { return p.end() > lengths[p.segment] }); err != nil {
				return err
			}
		}
	}
	c.shorten(lengths)
	return nil
}

func (s *Store) dropLost(c *change, slot volume.Slot, lost func(place) bool) error {
	return c.removeWhere(slot, func(k key, p place) bool {
		if lost(p) {
			s.flagLoss(c, k)
		}
		return lost(p)
	})
}

// replay indexes each segment from where the index ends. The dead records are those that the last index had made garbage.
// To index one and remove it afterwards would not do: meanwhile it would have displaced a compaction's copy of it.
func (s *Store) replay(c *change, lengths map[segmentID]int64, dead map[position]bool) error {
	segments := s.log.list()
	for _, id := range slices.Sorted(maps.Keys(lengths)) {
		slot := segments[id].slot
		scan := scanner{folder: s.folder, name: id.name(slot), via: s.unlessClosed, at: position{id, c.segment(id).end}, size: lengths[id]}
		if scan.at.offset >= scan.size {
			continue
		}
		// A killed process leaves records in the page cache that it never made durable. After a failed
		// sync, its or ours, they stay there and look clean. So only what the disk itself gives counts.
		if err := s.folder.try(scan.name, func(f vfs.File) error { defer uncache(f, 0, scan.size); return f.SyncData() }); err != nil {
			s.fail(err)
		}
		// Zeros count as a loss too. The store erases only what a durable index has passed.
		end := scan.at.offset
		r, p, err := scan.next()
		for ; err == nil && c.err == nil; r, p, err = scan.next() {
			if p.offset != end {
				s.flag(c, slot)
			}
			end = p.end()
			if dead[p.position] {
				c.skip(r.key(), p)
			} else if r.key().slot() == slot {
				c.put(r.key(), p)
			}
		}
		if !errors.Is(err, io.EOF) {
			return err
		}
		if end != scan.size {
			s.flag(c, slot)
		}
		c.passed(id, scan.size)
	}
	return nil
}

// unlessClosed is the via of a replay, which has the disk to itself.
func (s *Store) unlessClosed(_ int, call func() error) error {
	if s.closed() {
		return ErrClosed
	}
	return call()
}

// reportChanged reports the slots that are not as they were, since the folder may have become an old copy of itself.
func (s *Store) reportChanged(old, x *index) {
	for slot, was := range old.tally.slots {
		if x.tally.slots[slot] != was {
			s.markLoss(slot)
		}
	}
}

// flagAll flags every volume that the store has heard of.
func (s *Store) flagAll(c *change, old *index) {
	for slot := range old.tally.slots {
		s.markLoss(slot)
	}
	for _, segment := range s.log.list() {
		s.markLoss(segment.slot)
	}
	for _, seal := range s.seals.rows {
		s.MarkDamaged(seal.volume)
	}
	s.saveDamage(c)
}
