package store

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
)

// A limit is how far one kind of write may fill the store.
type limit struct {
	percent float64 // of the capacity
	margins int64   // how many margins of the real disk must stay free
	reserve bool    // whether the reserve file is given up for it
	forLog  bool    // whether it leaves as much room as the ledgers' files have now
}

var (
	clientLimit     = limit{percent: placement.ClientPercent, margins: 2, forLog: true}
	packLimit       = limit{percent: placement.RepairPercent, margins: 1, forLog: true}
	checkpointLimit = limit{percent: 99.5, margins: 1} // which no log can take from it, and which leaves compaction some
	repairLimit     = limit{percent: placement.RepairPercent, margins: 1}
	logLimit        = limit{percent: 99, reserve: true}  // so that deletes go on
	mergeLimit      = limit{percent: 100, reserve: true} // so that their room comes back
	compactionLimit = limit{percent: 100}
)

// limitFor is that of a gateway's write.
func limitFor(frags ...Fragment) limit {
	switch {
	case len(frags) != 1:
		return clientLimit
	case !frags[0].Stripe.Reserved() && frags[0].Recoded:
		return packLimit
	case !frags[0].Stripe.Reserved():
		return clientLimit
	case frags[0].Stripe.Merged():
		return mergeLimit
	case frags[0].Stripe.Tidies():
		return checkpointLimit
	}
	return logLimit
}

const (
	// The index is charged for rather than measured, so that a write is refused before the index has
	// grown. An entry takes about 40 bytes, and more while Pebble rewrites it.
	indexBytesPerFragment = 96
	fixedBytes            = 64 << 10

	maxMargin    = 32 << 20
	usualSegment = 8 << 10 // or less, with its share of the index
	usualWrite   = 1 << 20 // with this much room the store is not full, whatever it has refused
	// Writers come several at a time, so after a refusal the store is full until it has room for this many such.
	roomForWrites = 3
	// A file system that is as large as the capacity may run out beyond this much of it, because of its own books.
	earlyPercent = 90
)

// Usage says how much room the store has.
type Usage struct {
	Used, Capacity int64
	Full           bool   // Write would be refused, perhaps because the real disk is full
	Spent          bool   // so would a file of the ledgers' log
	PackRoom       bool   // a pack's fragment would not
	Shortage       string // why it is Full, if that is well before its capacity
	Room           int64  // what Install could still take; nothing, while the last that it refused would not fit
	WriteRoom      int64  // what Write could still take
	SpareRoom      int64  // what AddSpares could still take
	Failed         error  // why the disk cannot be written, other than for lack of room, or why it withholds a file
}

// Usage does not touch the disk.
func (s *Store) Usage() Usage {
	sp := s.space()
	u := Usage{Used: sp.used, Capacity: s.capacity, Full: true, Spent: true}
	switch err := s.writable(); {
	case err == nil:
		u.WriteRoom, u.SpareRoom = sp.room(clientLimit), max(0, sp.spareRoom(placement.SparePercent))
		u.Full = u.WriteRoom <= min(roomForWrites*s.refused.Load(), usualWrite)
		// Each try of a segment that does not fit here would leave copies on the other nodes, which nothing may delete yet.
		u.Spent = u.Full && sp.with(s.reserve.Load()).room(logLimit) < usualSegment+s.refusedLog.Load()
		u.PackRoom = !u.Spent && sp.room(packLimit) >= placement.LastFragment(s.capacity)
		if room := sp.room(repairLimit); room >= s.refusedRun.Load() {
			u.Room = room
		}
	case !errors.Is(err, ErrFull):
		u.Failed = err
	}
	if u.Full && u.Failed == nil && u.Used < s.capacity/100*earlyPercent {
		u.Shortage = s.shortage(sp)
	}
	return u
}

// shortage says what the file system lacks, if that is known.
func (s *Store) shortage(sp space) string {
	switch {
	case s.noInodes.Load():
		return "its file system has no inodes left"
	case errors.Is(s.writable(), syscall.EDQUOT):
		return "its user has reached a quota of the file system"
	case sp.free-max(clientLimit.margins*sp.margin, sp.ledgers) <= usualWrite:
		return "its file system has no space left"
	}
	return ""
}

// space counts what the spares take as free.
type space struct{ used, capacity, free, margin, ledgers, spares int64 }

func (s *Store) space() space {
	s.mu.Lock()
	defer s.mu.Unlock()
	tally, spareFiles := &s.index.Load().tally, s.log.allocatedToSpares()
	fragments, spares := tally.fragments()
	return space{
		used: fixedBytes + s.log.allocated() + indexBytesPerFragment*fragments + s.promised, spares: spareFiles + indexBytesPerFragment*spares,
		capacity: s.capacity, free: s.free - s.promised + spareFiles, margin: s.margin, ledgers: tally.ledgerBytes(),
	}
}

// measureFree asks the file system how much room it has.
func (s *Store) measureFree() {
	free, margin := s.capacity, int64(0)
	if disk, err := s.folder.fs.GetDiskUsage(s.folder.dir); err == nil {
		free, margin = int64(disk.AvailBytes), min(int64(disk.TotalBytes/50), maxMargin)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free, s.margin = free, margin
}

// promise counts size bytes as used until release, or says why they do not fit. It needs the turn.
func (s *Store) promise(size int64, l limit) (release func(), err error) {
	if err := cmp.Or(s.writable(), s.Unreadable()); err != nil {
		return nil, err
	}
	if err := s.evict(s.index.Load(), size); err != nil {
		return nil, err
	}
	if sp := s.space(); l.reserve && size+logSlack > sp.free && size <= sp.with(s.reserve.Load()).room(l) {
		s.spendReserve(size + logSlack - sp.free)
	}
	sp := s.space()
	if room := sp.room(l); size > room {
		s.refused.Store(size)
		if l == repairLimit {
			s.refusedRun.Store(size)
		} else if l == logLimit {
			s.refusedLog.Store(size)
		}
		if size > sp.free-l.margins*sp.margin {
			s.log.rollAll() // which gives back the room that was reserved ahead
		}
		return nil, fmt.Errorf("%w: %d bytes do not fit in %d", ErrFull, size, room)
	}
	add := func(n int64) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.promised += n
	}
	if l == repairLimit {
		s.refusedRun.Store(0)
	} else if l == logLimit {
		s.refusedLog.Store(0)
	}
	add(size)
	return func() { add(-size) }, nil
}

// vacant is what the real disk has free as it is.
func (sp space) vacant() int64 { return sp.free - sp.spares }

// with adds to the real disk's room.
func (sp space) with(bytes int64) space {
	sp.free += bytes
	return sp
}

func (sp space) room(l limit) int64 {
	room := min(int64(float64(sp.capacity/100)*l.percent)-sp.used, sp.free-l.margins*sp.margin)
	if l.forLog { // the next checkpoint, and the log of deletes until then, grow with the catalog as those files do
		room = min(room, min(sp.capacity-sp.used, sp.free)-sp.ledgers)
	}
	return max(0, room)
}

// fail refuses further writes until the janitor has seen the disk work.
func (s *Store) fail(err error) {
	s.mu.Lock()
	first := s.failure == nil
	s.failure = err
	s.mu.Unlock()
	if first {
		s.logger.Error("cannot write to the disk; still serving reads", "err", err)
	}
	s.wakeJanitor()
}

// writable returns why fragments cannot be written now, if they cannot.
func (s *Store) writable() error {
	s.mu.Lock()
	err := s.failure
	s.mu.Unlock()
	if err == nil {
		err = s.index.Load().fs.Err()
	}
	return writeError(err)
}

// NoRoom says whether err is the real disk's lack of room.
func NoRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func writeError(err error) error {
	if NoRoom(err) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// withheld is a place in a file that the disk refuses to read, for a reason that is not rot, such as the file's owner.
type withheld struct {
	name   string
	offset int64
}

// noteRead is given the error of a read that judge has not put down to the file. Its fragments may be sound, so they
// stay. But they are of no use, so the store counts as failed until they can be read, or have been moved away.
func (s *Store) noteRead(w withheld, err error) {
	if err == nil || errors.Is(err, ErrCorrupt) || passing(err) {
		return
	}
	s.mu.Lock()
	s.withheld = w
	s.mu.Unlock()
	s.fail(err)
}

// readWithheld is nil once nothing is withheld.
func (s *Store) readWithheld() error {
	s.mu.Lock()
	w := s.withheld
	s.mu.Unlock()
	if w.name == "" {
		return nil
	}
	err := s.folder.read(w.name, func(f vfs.File) error { return readFull(f, make([]byte, 1), w.offset) })
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.withheld == w {
		s.withheld = withheld{}
	}
	return nil
}
