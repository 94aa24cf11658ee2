package disk

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const (
	panelVersion = 1
	hangPoll     = 20 * time.Millisecond
)

// A Panel holds a disk's faults and counters. The zero value is that of a sound disk that takes no time.
// It has no pointers, so that processes can share one through a file (see MapPanel).
type Panel struct {
	version atomic.Int64
	factor  atomic.Uint64
	hung    atomic.Bool
	failed  atomic.Bool
	bad     [256]atomic.Uint64 // a hash of the file's name above the number of its block; 0 if unused

	accesses, syncs, skips, read, written, seeking, moving atomic.Int64

	crowded, readOnly atomic.Bool

	probes atomic.Int64

	obeyedBy atomic.Int64
}

// Reference returns the panel of a sound reference disk.
func Reference() *Panel {
	p := new(Panel)
	p.SetFactor(1)
	return p
}

// MapPanel maps the panel in a file, which it makes if need be. A change is in force for all when the call returns.
func MapPanel(path string) (_ *Panel, unmap func() error, _ error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	size := int64(unsafe.Sizeof(Panel{}))
	info, err := f.Stat()
	if err == nil && info.Size() < size {
		_, err = f.WriteAt([]byte{0}, size-1) // takes the one block now, while a full disk can still say so
	}
	if err != nil {
		return nil, nil, err
	}
	memory, err := syscall.Mmap(int(f.Fd()), 0, int(size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, nil, fmt.Errorf("map %s: %w", path, err)
	}
	p, unmap := (*Panel)(unsafe.Pointer(&memory[0])), func() error { return syscall.Munmap(memory) }
	if !p.version.CompareAndSwap(0, panelVersion) && p.version.Load() != panelVersion {
		return nil, nil, errors.Join(fmt.Errorf("%s was written by another version of regrow; remove it", path), unmap())
	}
	return p, unmap, nil
}

// SetFactor makes every call take so many times as long as on the reference disk. At 0 the disk still lays files
// out and counts, but keeps nobody waiting.
func (p *Panel) SetFactor(factor float64) { p.factor.Store(math.Float64bits(factor)) }

// Factor returns what SetFactor set.
func (p *Panel) Factor() float64 { return math.Float64frombits(p.factor.Load()) }

// SetHung makes calls block, those under way too, or lets them go on.
// Under synctest, end a hang before the test ends.
func (p *Panel) SetHung(hung bool) { p.hung.Store(hung) }

// Hung returns what SetHung set.
func (p *Panel) Hung() bool { return p.hung.Load() }

// SetFailed makes every call that reaches the disk fail with EIO, or ends that. What was written stays.
func (p *Panel) SetFailed(failed bool) { p.failed.Store(failed) }

// Failed returns what SetFailed set.
func (p *Panel) Failed() bool { return p.failed.Load() }

// SetCrowded has the file system report no free space, as if other files had taken it. Writes are not refused.
func (p *Panel) SetCrowded(crowded bool) { p.crowded.Store(crowded) }

// SetReadOnly makes every write to a file fail.
func (p *Panel) SetReadOnly(readOnly bool) { p.readOnly.Store(readOnly) }

// SetObeyedBy notes the id of a process that has no model of a disk, and has begun to hold its syncs by this panel.
func (p *Panel) SetObeyedBy(pid int) { p.obeyedBy.Store(int64(pid)) }

// ObeyedBy returns what SetObeyedBy set.
func (p *Panel) ObeyedBy() int { return int(p.obeyedBy.Load()) }

// Resume ends a hang and a failure.
func (p *Panel) Resume() {
	p.SetHung(false)
	p.SetFailed(false)
}

// reach begins a call: it waits while the disk hangs, and gives the error of one that has failed.
func (p *Panel) reach() error {
	p.awaitLife()
	if p.Failed() {
		return syscall.EIO
	}
	return nil
}

func (p *Panel) awaitLife() {
	for p.hung.Load() {
		time.Sleep(hangPoll)
	}
}

func fileKey(name string) uint64 { return uint64(crc32.ChecksumIEEE([]byte(name))|1) << 32 }

// Spoil makes a bad sector of the block at an offset of a file, named as in Files. Reads that touch it fail with
// EIO until all of it is written or freed.
func (p *Panel) Spoil(name string, offset int64) error {
	for i := range p.bad {
		if p.bad[i].CompareAndSwap(0, fileKey(name)|uint64(offset/BlockSize)) {
			return nil
		}
	}
	return fmt.Errorf("a disk can have only %d bad sectors", len(p.bad))
}

// eachBad calls f with the offset of each of a file's bad sectors.
func (p *Panel) eachBad(name string, f func(offset int64, entry *atomic.Uint64)) {
	for i := range p.bad {
		if e := p.bad[i].Load(); e != 0 && e&^math.MaxUint32 == fileKey(name) {
			f(int64(e&math.MaxUint32)*BlockSize, &p.bad[i])
		}
	}
}

// Bad gives the offsets of a file's bad sectors.
func (p *Panel) Bad(name string) (offsets []int64) {
	p.eachBad(name, func(offset int64, _ *atomic.Uint64) { offsets = append(offsets, offset) })
	return offsets
}

func (p *Panel) firstBad(name string, from, to int64) (first int64, found bool) {
	first = to
	p.eachBad(name, func(offset int64, _ *atomic.Uint64) {
		if offset+BlockSize > from {
			first = min(first, max(offset, from))
		}
	})
	return first, first < to
}

func (p *Panel) mend(name string, from, to int64) {
	p.eachBad(name, func(offset int64, entry *atomic.Uint64) {
		if from <= offset && offset+BlockSize <= to {
			entry.Store(0)
		}
	})
}

func (p *Panel) rename(from, to string) {
	p.eachBad(from, func(offset int64, entry *atomic.Uint64) { entry.Store(fileKey(to) | uint64(offset/BlockSize)) })
}

// MendAll ends every bad sector.
func (p *Panel) MendAll() {
	for i := range p.bad {
		p.bad[i].Store(0)
	}
}

// Counters is the work that a disk has been given.
type Counters struct {
	Accesses int64         `json:"accesses"` // at the full price, the syncs' included
	Syncs    int64         `json:"syncs"`
	Skips    int64         `json:"skips"` // gaps that were quicker to pass over
	Read     int64         `json:"read_bytes"`
	Written  int64         `json:"written_bytes"`
	Seeking  time.Duration `json:"seeking_ns"` // accesses and skips
	Moving   time.Duration `json:"moving_ns"`  // the bytes asked for
	Probes   int64         `json:"-"`          // of the accesses and skips, those by which a node tests its disk
}

// Busy is the time for which the arm was at work.
func (c Counters) Busy() time.Duration { return c.Seeking + c.Moving }

// Plus adds two sets of counters.
func (c Counters) Plus(d Counters) Counters {
	return Counters{
		c.Accesses + d.Accesses, c.Syncs + d.Syncs, c.Skips + d.Skips, c.Read + d.Read, c.Written + d.Written,
		c.Seeking + d.Seeking, c.Moving + d.Moving, c.Probes + d.Probes,
	}
}

// Since gives the work done after an earlier reading.
func (c Counters) Since(d Counters) Counters {
	return c.Plus(Counters{-d.Accesses, -d.Syncs, -d.Skips, -d.Read, -d.Written, -d.Seeking, -d.Moving, -d.Probes})
}

// Counters returns the totals over the panel's life.
func (p *Panel) Counters() Counters {
	return Counters{
		p.accesses.Load(), p.syncs.Load(), p.skips.Load(), p.read.Load(), p.written.Load(),
		time.Duration(p.seeking.Load()), time.Duration(p.moving.Load()), p.probes.Load(),
	}
}

func (p *Panel) count(c Counters) {
	p.accesses.Add(c.Accesses)
	p.syncs.Add(c.Syncs)
	p.skips.Add(c.Skips)
	p.read.Add(c.Read)
	p.written.Add(c.Written)
	p.seeking.Add(int64(c.Seeking))
	p.moving.Add(int64(c.Moving))
	p.probes.Add(c.Probes)
}
