package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	minSegment = 256 << 10
	maxSegment = 256 << 20
	gatherSize = 128 << 10 // pieces of up to a quarter of this are copied together, to save system calls
)

// A segmentID is a sequence number above 32 random bits. With those, no record is valid in another
// segment, not even in one that an old copy of the folder gave the same number.
type segmentID uint64

func (id segmentID) name() string { return fmt.Sprintf("%016x.seg", uint64(id)) }

func parseSegment(name string) (segmentID, bool) {
	n, err := strconv.ParseUint(strings.TrimSuffix(name, ".seg"), 16, 64)
	return segmentID(n), err == nil && n != 0 && segmentID(n).name() == name
}

// log is the segments, and the disk space that they take. Appending and rolling need the turn.
type log struct {
	folder      folder
	segmentSize int64

	file   vfs.File // the active segment; nil until there is something to append
	end    position // of the active segment; zero if there is none
	newest segmentID

	mu    sync.Mutex
	sizes map[segmentID]int64 // allocated, so without holes
	total int64
}

func newLog(f folder, capacity int64) *log {
	return &log{folder: f, segmentSize: min(max(capacity/32, minSegment), maxSegment)}
}

// survey finds the segments on the disk, and returns their lengths.
func (l *log) survey() (map[segmentID]int64, error) {
	names, err := l.folder.names("")
	if err != nil {
		return nil, err
	}
	lengths, sizes, total := map[segmentID]int64{}, map[segmentID]int64{}, int64(0)
	for _, name := range names {
		id, ok := parseSegment(name)
		if !ok {
			continue
		}
		info, err := l.folder.fs.Stat(l.folder.path(name))
		if err != nil {
			return nil, err
		}
		lengths[id], sizes[id] = info.Size(), allocatedSize(info)
		total += sizes[id]
		l.newest = max(l.newest, id)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sizes, l.total = sizes, total
	return lengths, nil
}

func (l *log) allocated() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.total
}

// measure notes what a segment takes now.
func (l *log) measure(id segmentID, file vfs.File) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if info, err := file.Stat(); err == nil {
		l.total += allocatedSize(info) - l.sizes[id]
		l.sizes[id] = allocatedSize(info)
	}
}

// roll ends the active segment.
func (l *log) roll() {
	if l.file != nil {
		_ = l.file.Close() // all that counts was synced
	}
	l.file, l.end = nil, position{}
}

// append makes the records durable, and sets their positions.
func (l *log) append(records []record) error {
	if l.file == nil || l.end.offset >= l.segmentSize {
		if err := l.begin(); err != nil {
			return err
		}
	}
	end := l.end
	for i := range records {
		records[i].at = end
		records[i].head.bind(end)
		end.offset = records[i].place().end()
	}
	w := gatherer{file: l.file, offset: l.end.offset, buffer: gatherBuffers.Get().(*[gatherSize]byte)}
	defer gatherBuffers.Put(w.buffer)
	for _, r := range records {
		w.write(r.head)
		w.write(r.data)
	}
	err := w.flush()
	if err == nil {
		err = l.file.SyncData()
	}
	if err != nil {
		// After a failed sync the page cache may show records that the disk lacks, and that a replay
		// would put in the place of good ones.
		_ = zero(l.file, l.end.offset, end.offset-l.end.offset)
		l.measure(end.segment, l.file)
		l.roll()
		return err
	}
	l.measure(end.segment, l.file)
	l.end = end
	return nil
}

func (l *log) begin() error {
	l.roll()
	l.newest = (l.newest>>32+1)<<32 | segmentID(rand.Uint32())
	file, err := l.folder.fs.Create(l.folder.path(l.newest.name()), anyWrite)
	if err != nil {
		return err
	}
	l.measure(l.newest, file)
	if err := l.folder.sync(); err != nil {
		return errors.Join(err, file.Close())
	}
	l.file, l.end = file, position{segment: l.newest}
	return nil
}

// An extent is a range of a segment.
type extent struct {
	position
	size int64
}

// erase zeroes extents of one segment, and frees each page below settled that this leaves all zero.
// The pages from there on may be appended to.
func (l *log) erase(id segmentID, extents []extent, settled int64) error {
	path := l.folder.path(id.name())
	if _, err := l.folder.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	file, err := l.folder.fs.OpenReadWrite(path, anyWrite)
	if err != nil {
		return err
	}
	defer file.Close()
	defer l.measure(id, file)
	page := make([]byte, pageSize)
	blank := func(from, to int64) bool {
		return to <= settled && readFull(file, page[:to-from], from) == nil && allZero(page[:to-from])
	}
	for _, e := range extents {
		from, to := e.offset, e.offset+e.size
		if down := from &^ (pageSize - 1); blank(down, from) {
			from = down
		}
		if up := (to + pageSize - 1) &^ (pageSize - 1); blank(to, up) {
			to = up
		}
		if err := zero(file, from, to-from); err != nil {
			return err
		}
	}
	return nil
}

func (l *log) remove(id segmentID) error {
	if err := l.folder.remove(id.name()); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.total -= l.sizes[id]
	delete(l.sizes, id)
	return nil
}

// zero punches a hole. Where the file system cannot, it writes zeros, and compaction frees the space.
func zero(file vfs.File, offset, length int64) error {
	err := punchHole(file, offset, length)
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	zeros := make([]byte, min(length, gatherSize))
	for end := offset + length; offset < end; offset += gatherSize {
		if _, err := file.WriteAt(zeros[:min(end-offset, gatherSize)], offset); err != nil {
			return err
		}
	}
	return nil
}

var gatherBuffers = sync.Pool{New: func() any { return new([gatherSize]byte) }}

// A gatherer writes pieces one after another, the large ones without copying them.
type gatherer struct {
	file   vfs.File
	offset int64
	buffer *[gatherSize]byte
	filled int
	err    error
}

func (g *gatherer) write(p []byte) {
	large := len(p) > gatherSize/4
	if large || g.filled+len(p) > gatherSize {
		_ = g.flush() // the error is kept
	}
	if large {
		g.put(p)
	} else {
		g.filled += copy(g.buffer[g.filled:], p)
	}
}

func (g *gatherer) flush() error {
	g.put(g.buffer[:g.filled])
	g.filled = 0
	return g.err
}

func (g *gatherer) put(p []byte) {
	if g.err == nil && len(p) > 0 {
		_, g.err = g.file.WriteAt(p, g.offset)
		g.offset += int64(len(p))
	}
}
