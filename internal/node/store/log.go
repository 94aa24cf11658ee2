package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	minSegment = 256 << 10
	maxSegment = 1 << 30
	maxTails   = 64 // a node takes writes in a few slots at a time
)

// A segmentID is a sequence number above 32 random bits. With those, no record is valid in another
// segment, not even in one that an old copy of the folder gave the same number.
type segmentID uint64

func (id segmentID) name(slot volume.Slot) string {
	return fmt.Sprintf("%d-%d-%016x.seg", slot.Volume, slot.Position, uint64(id))
}

func parseSegment(name string) (id segmentID, slot volume.Slot, ok bool) {
	_, err := fmt.Sscanf(name, "%d-%d-%16x.seg", &slot.Volume, &slot.Position, &id)
	return id, slot, err == nil && id != 0 && id.name(slot) == name
}

// segment is one file of the log. It holds records of one slot.
type segment struct {
	slot      volume.Slot
	allocated int64 // so without holes
}

// A stream is one writer's records of one slot. Each has segments of its own, so that a run that
// repair or compaction writes is not broken up by the others.
type stream struct {
	slot   volume.Slot
	writer writer
}

type writer uint8

const (
	clients writer = iota
	repair
	compaction
	sparer
)

// log is the segments, and the disk space that they take.
type log struct {
	folder      folder
	segmentSize int64
	reserveStep int64

	mu       sync.Mutex
	segments map[segmentID]segment
	total    allocation
	newest   segmentID
	tails    []*tail // the longest unused first
}

// allocation is the disk space of some segments.
type allocation struct{ promised, spares int64 }

func (a *allocation) add(slot volume.Slot, bytes int64) {
	if slot.IsSpare() {
		a.spares += bytes
	} else {
		a.promised += bytes
	}
}

func newLog(f folder, capacity int64) *log {
	return &log{folder: f, segmentSize: min(max(capacity/32, minSegment), maxSegment), reserveStep: min(capacity/64, maxReserve)}
}

// survey finds the segments on the disk, and returns their lengths. No tail may be open.
func (l *log) survey() (map[segmentID]int64, error) {
	names, err := l.folder.names("")
	if err != nil {
		return nil, err
	}
	lengths, segments, total := map[segmentID]int64{}, map[segmentID]segment{}, allocation{}
	var newest segmentID
	for _, name := range names {
		id, slot, ok := parseSegment(name)
		if !ok {
			continue
		}
		newest = max(newest, id)
		var info fs.FileInfo
		err := l.folder.judge(func() (err error) { info, err = l.folder.fs.Stat(l.folder.path(name)); return err })
		if errors.Is(err, ErrCorrupt) {
			continue // a bad inode costs its own fragments, and not the disk
		} else if err != nil {
			return nil, err
		}
		if reservesAhead(info) { // it was a tail when its process died
			if file, err := l.folder.fs.OpenReadWrite(l.folder.path(name), anyWrite); err == nil {
				_ = errors.Join(truncate(file, info.Size()), file.Close()) // at worst the room stays reserved
			}
		}
		lengths[id], segments[id] = info.Size(), segment{slot, allocatedSize(info)}
		total.add(slot, segments[id].allocated)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments, l.total, l.newest = segments, total, max(l.newest, newest)
	return lengths, nil
}

// allocated is the disk space of the promised fragments.
func (l *log) allocated() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.total.promised
}

func (l *log) allocatedToSpares() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.total.spares
}

func (l *log) list() map[segmentID]segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.segments)
}

// measure notes what a segment takes now.
func (l *log) measure(id segmentID, slot volume.Slot, file vfs.File) {
	info, err := file.Stat()
	l.mu.Lock()
	defer l.mu.Unlock()
	size := l.segments[id].allocated
	if err == nil {
		size = allocatedSize(info)
		if t := l.tailOf(id); t != nil { // the room reserved ahead would hide its holes
			size = min(size, roundUp(info.Size())-t.punched)
		}
	}
	l.total.add(slot, size-l.segments[id].allocated)
	l.segments[id] = segment{slot, size}
}

func (l *log) tailOf(id segmentID) *tail {
	if i := slices.IndexFunc(l.tails, func(t *tail) bool { return t.id == id }); i >= 0 {
		return l.tails[i]
	}
	return nil
}

// borrow gives a stream's tail, until giveBack. Each writer borrows a slot's once at a time.
func (l *log) borrow(s stream) (*tail, error) {
	l.mu.Lock()
	var t *tail
	if i := slices.IndexFunc(l.tails, func(t *tail) bool { return t.stream == s }); i >= 0 {
		t = l.tails[i]
		l.tails = slices.Delete(l.tails, i, i+1)
	} else {
		l.newest = (l.newest>>32+1)<<32 | segmentID(rand.Uint32())
		t = &tail{log: l, stream: s, id: l.newest}
	}
	t.borrowed, l.tails = true, append(l.tails, t)
	l.mu.Unlock()
	if t.file != nil {
		return t, nil
	}
	if err := t.create(); err != nil {
		t.broken = true
		l.giveBack(t)
		return nil, err
	}
	return t, nil
}

// giveBack is called once the index has what was appended, so that a segment that is not borrowed and
// has nothing live is empty.
func (l *log) giveBack(t *tail) {
	l.mu.Lock()
	ended, oldest := t.broken || t.end >= l.segmentSize, l.tails[0]
	t.borrowed = false
	crowded := len(l.tails) > maxTails
	l.mu.Unlock()
	l.roll(func(other *tail) bool { return ended && other == t || crowded && other == oldest })
}

// roll ends some of the tails that are not borrowed.
func (l *log) roll(which func(*tail) bool) {
	var ended []*tail
	l.mu.Lock()
	l.tails = slices.DeleteFunc(l.tails, func(t *tail) bool {
		if t.borrowed || !which(t) {
			return false
		}
		ended = append(ended, t)
		return true
	})
	l.mu.Unlock()
	for _, t := range ended {
		t.close()
	}
}

func (l *log) rollAll() { l.roll(func(*tail) bool { return true }) }

// finish sees to it that nothing more is appended to a segment, unless that is being done right now.
func (l *log) finish(id segmentID) (finished bool) {
	l.roll(func(t *tail) bool { return t.id == id })
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tailOf(id) == nil
}

// tailEnds gives, for each segment that may still grow, an offset before which it will not change.
func (l *log) tailEnds(indexed map[segmentID]segmentTally) map[segmentID]int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	ends := make(map[segmentID]int64, len(l.tails))
	for _, t := range l.tails {
		ends[t.id] = indexed[t.id].end
	}
	return ends
}

// An extent is a range of a segment.
type extent struct {
	position
	size int64
}

// erase zeroes an extent, and frees each page below settled that this leaves all zero. The pages from
// there on may be appended to.
func (l *log) erase(slot volume.Slot, e extent, settled int64) error {
	path := l.folder.path(e.segment.name(slot))
	if _, err := l.folder.fs.Stat(path); err != nil { // or opening would make it anew
		return err
	}
	file, err := l.folder.fs.OpenReadWrite(path, anyWrite, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	defer l.measure(e.segment, slot, file)
	page := make([]byte, pageSize)
	blank := func(from, to int64) bool {
		return to <= settled && readFull(file, page[:to-from], from) == nil && allZero(page[:to-from])
	}
	from, to := e.offset, e.offset+e.size
	if blank(roundDown(from), from) {
		from = roundDown(from)
	}
	if blank(to, roundUp(to)) {
		to = roundUp(to)
	}
	punched, err := zero(file, from, to-from)
	l.mu.Lock()
	defer l.mu.Unlock()
	if t := l.tailOf(e.segment); t != nil && punched {
		t.punched += max(0, roundDown(to)-roundUp(from))
	}
	return err
}

func roundDown(n int64) int64 { return n &^ (pageSize - 1) }
func roundUp(n int64) int64   { return roundDown(n + pageSize - 1) }

// remove takes away finished segments.
func (l *log) remove(segments map[segmentID]segment) error {
	for id, s := range segments {
		if err := l.folder.despiteRot(func() error { return l.folder.remove(id.name(s.slot)) }); err != nil {
			return err
		}
		l.mu.Lock()
		l.total.add(s.slot, -l.segments[id].allocated)
		delete(l.segments, id)
		l.mu.Unlock()
	}
	return l.folder.sync()
}

// zero punches a hole. Where the file system cannot, it writes zeros, and compaction frees the space.
func zero(file vfs.File, offset, length int64) (punched bool, err error) {
	if err := punchHole(file, offset, length); !errors.Is(err, errors.ErrUnsupported) {
		return err == nil, err
	}
	zeros := make([]byte, min(length, 128<<10))
	for end := offset + length; offset < end && err == nil; offset += int64(len(zeros)) {
		_, err = file.WriteAt(zeros[:min(end-offset, int64(len(zeros)))], offset)
	}
	return false, err
}
