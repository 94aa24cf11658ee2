package diskcache

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/popularity"
)

const (
	chunkBlocks    = 16
	slotBytes      = stripe.BlockSize + 128 // leaves room for trailers of up to 100 bytes
	tagBytes       = 16
	directoryBytes = 8 << 10
	mostWays       = directoryBytes/tagBytes - 1
	setsPerFile    = 8192 // 69 GB, since file systems limit a file's size

	// A file's name has the format and the cache's size after this. A file with others is removed.
	filePrefix = "regrow-cache-"
	format     = 1
)

// layout is how many sets there are, and how many slots in each.
type layout struct {
	sets int64
	ways int
}

func layoutOf(size int64) layout {
	sets := size/(directoryBytes+mostWays*slotBytes) + 1
	return layout{sets, int(max(0, size/sets-directoryBytes) / slotBytes)}
}

func (l layout) setOf(b popularity.Block) int64 { return int64(b.Hash(chunkBlocks) % uint64(l.sets)) }

func fileOf(set int64) int { return int(set / setsPerFile) }

func (c *Cache) ownPrefix() string { return fmt.Sprintf("%s%d-%d-", filePrefix, format, c.Size) }

func (c *Cache) path(name any) string { return c.FS.PathJoin(c.Dir, fmt.Sprint(c.ownPrefix(), name)) }

// create opens a file for writing. No file stays open, so a disk can be emptied or replaced under a running gateway.
func (c *Cache) create(name any) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(c.path(name), vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if err := c.makeFolder(); err != nil {
		return nil, err
	}
	return c.FS.OpenReadWrite(c.path(name), vfs.WriteCategoryUnspecified)
}

// readAt gives zeros past the file's end, as in a hole.
func readAt(file vfs.File, p []byte, offset int64) error {
	n, err := file.ReadAt(p, offset)
	if errors.Is(err, io.EOF) {
		clear(p[n:])
		return nil
	}
	return err
}

// minute is a time in Unix minutes.
type minute uint32

func minuteOf(t time.Time) minute { return minute(t.Unix() / 60) }

// tag says what a slot holds. It is zero for an empty one.
type tag struct {
	popularity.Block
	until minute
}

func (t tag) held(now minute) bool {
	return now <= t.until && t.until <= now+minute(LongestHold/time.Minute)
}

// set is an open set, with its directory.
type set struct {
	file   vfs.File
	index  int64
	offset int64
	tags   []tag
}

// open takes a directory that is damaged, or was never written, for that of an empty set.
func (c *Cache) open(index int64, mode mode) (_ *set, err error) {
	s := &set{index: index, offset: index % setsPerFile * int64(directoryBytes+c.ways*slotBytes), tags: make([]tag, c.ways)}
	if mode == writing {
		s.file, err = c.create(fileOf(index))
	} else {
		s.file, err = c.FS.Open(c.path(fileOf(index)), vfs.RandomReadsOption)
	}
	if err != nil {
		return nil, err
	}
	stored := buffer.Get(directoryBytes)
	defer buffer.Put(stored)
	if err := readAt(s.file, stored, s.offset); err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	if !sound(stored, index) {
		return s, nil
	}
	for slot := range s.tags {
		b, order := stored[(1+slot)*tagBytes:], binary.BigEndian
		s.tags[slot] = tag{popularity.Block{Extent: order.Uint64(b), Number: order.Uint16(b[8:]), Of: order.Uint16(b[10:])}, minute(order.Uint32(b[12:]))}
	}
	return s, nil
}

func (s *set) save() error {
	stored := buffer.Get(directoryBytes)
	defer buffer.Put(stored)
	clear(stored)
	for slot, t := range s.tags {
		b, order := stored[(1+slot)*tagBytes:], binary.BigEndian
		order.PutUint64(b, t.Extent)
		order.PutUint16(b[8:], t.Number)
		order.PutUint16(b[10:], t.Of)
		order.PutUint32(b[12:], uint32(t.until))
	}
	_, err := s.file.WriteAt(summed(stored, s.index), s.offset)
	return err
}

const sumBytes = 8

// summed puts the checksum of a page with this number at its start.
func summed(page []byte, number int64) []byte {
	binary.BigEndian.PutUint64(page, xxh3.HashSeed(page[sumBytes:], uint64(number)))
	return page
}

func sound(page []byte, number int64) bool {
	return binary.BigEndian.Uint64(page) == xxh3.HashSeed(page[sumBytes:], uint64(number))
}

// taken counts the slots that are not empty.
func (s *set) taken() (slots int64) {
	for _, t := range s.tags {
		if t != (tag{}) {
			slots++
		}
	}
	return slots
}

func (s *set) slotAt(slot int) int64 { return s.offset + int64(directoryBytes+slot*slotBytes) }

// seat is the slot of one of a call's blocks.
type seat struct{ block, slot int }

func (s *set) slotOf(b popularity.Block) int {
	return slices.IndexFunc(s.tags, func(t tag) bool { return t.Block == b })
}

func (s *set) find(b Blocks, chunk []int) (seats []seat) {
	for _, i := range chunk {
		if slot := s.slotOf(b.name(i)); slot >= 0 {
			seats = append(seats, seat{i, slot})
		}
	}
	return seats
}

// runsOf groups seats whose slots are neighbours.
func runsOf(seats []seat) (runs [][]seat) {
	slices.SortFunc(seats, func(a, b seat) int { return cmp.Compare(a.slot, b.slot) })
	first := 0
	for i := range seats {
		if i+1 == len(seats) || seats[i+1].slot != seats[i].slot+1 {
			runs, first = append(runs, seats[first:i+1]), i+1
		}
	}
	return runs
}

// terms are those on which blocks are admitted.
type terms struct {
	worth      func(popularity.Block) float64
	now, until minute // until is zero unless they are to be held
	grow       bool   // empty slots may be taken
}

// admit changes the tags, and gives the slots to write. A block that has a slot keeps it: it is offered again because that was damaged.
func (s *set) admit(b Blocks, chunk []int, t terms) (seats []seat) {
	// The read that brings a block says nothing for it, since every newcomer has one. So a scan pushes out only what has faded.
	worth := t.worth(b.name(chunk[0])) - 1
	if t.until != 0 {
		worth = math.Inf(1)
	}
	victims := s.worthLess(worth, b.name(chunk[0]), t)
	for _, i := range chunk {
		slot := s.slotOf(b.name(i))
		if slot < 0 && len(victims) > 0 {
			slot, victims = victims[0], victims[1:]
		}
		if slot < 0 {
			continue
		}
		if old := s.tags[slot]; !old.held(t.now) || old.until < t.until {
			s.tags[slot] = tag{b.name(i), t.until}
		}
		seats = append(seats, seat{i, slot})
	}
	return seats
}

func sameChunk(a, b popularity.Block) bool {
	return a.Extent == b.Extent && a.Number/chunkBlocks == b.Number/chunkBlocks
}

// worthLess gives the slots that a newcomer's chunk may take: the empty ones, and then the least popular.
func (s *set) worthLess(than float64, newcomer popularity.Block, t terms) (slots []int) {
	worths := make([]float64, len(s.tags))
	for slot, old := range s.tags {
		empty := old == tag{}
		switch {
		case empty:
			worths[slot] = math.Inf(-1)
		case slot > 0 && sameChunk(old.Block, s.tags[slot-1].Block):
			worths[slot] = worths[slot-1]
		default:
			worths[slot] = t.worth(old.Block)
		}
		spared := old.held(t.now) || sameChunk(old.Block, newcomer) || empty && !t.grow
		if worths[slot] < than && !spared {
			slots = append(slots, slot)
		}
	}
	slices.SortStableFunc(slots, func(a, b int) int { return cmp.Compare(worths[a], worths[b]) })
	return slots
}
