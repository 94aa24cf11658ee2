package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/base/detach"
)

// The first byte of an index key says what it holds. Values are runs of unsigned varints.
const (
	damageRow   = 'd' // volume → the number of its flag, and then the key of its latest lost segment of the log, or zeros
	fragmentRow = 'f' // key → segment, offset, size of the head, length of the data, part size, serial
	garbageRow  = 'g' // number → segment, offset and size of each of some extents to erase
	segmentRow  = 's' // segment → bytes of live records, offset up to which it is indexed
	slotRow     = 't' // volume and position → fragments, bytes of data, digest; and if there are verdicts among them, their number and bytes
	progressRow = 'z' // → highest serial, first and next garbage number
)

// An indexError means that the index cannot be used until it is reopened or rebuilt.
type indexError struct{ error }

func (e indexError) Error() string { return "the index failed: " + e.error.Error() }
func (e indexError) Unwrap() error { return e.error }

func isIndexError(err error) bool { return errors.As(err, new(indexError)) }

var errMalformed = errors.New("a row is malformed")

// index maps keys to places. Changes need the turn.
type index struct {
	db       *pebble.DB
	fs       *detach.FS
	resident *residentFS
	tally    tally

	progress   progress
	damage     Damage
	lostAtOpen []key // that its flags named then
	unflushed  int64 // bytes of log that a crash would replay

	// The index on the disk has all the removals before garbage number saved, and may lack those in unsaved.
	// They are few, except while it is detached. Then they grow no faster than the tables in memory.
	saved   uint64
	unsaved []removal

	life   sync.RWMutex // read-held while db is in use
	closed bool
	fault  atomic.Pointer[indexError]
}

// A removal is a record that has become garbage: it was deleted, replaced or copied, or was itself a copy that came too late.
type removal struct {
	key   key
	place place
}

type progress struct {
	serial                    serial
	firstGarbage, nextGarbage uint64
}

// unlockedFS needs no file to lock, since the store's own lock covers the index.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// openIndex calls alert when the index has detached or failed in the background, and changed when it has new tables.
func openIndex(f folder, memory int64, alert, changed func()) (*index, error) {
	resident := &residentFS{FS: f.fs, room: memory, tables: map[string][]byte{}, coming: map[string]bool{}}
	x := &index{fs: detach.New(unlockedFS{resident}, alert), resident: resident, tally: newTally()}
	files := pebble.NewFileCache(1, 256)
	defer files.Unref()
	o := &pebble.Options{
		FS:                    x.fs,
		FormatMajorVersion:    pebble.FormatTableFormatV6, // the first to checksum a table's footer
		DisableWAL:            true,
		DisableTableStats:     true,
		FileCache:             files,
		CacheSize:             3 << 20, // with cgo, malloc keeps several times this resident
		MemTableSize:          1 << 20,
		LBaseMaxBytes:         8 << 20,
		MaxManifestFileSize:   16 << 10,
		L0StopWritesThreshold: 1 << 20, // deletions must go on while a detached index cannot compact
		Logger:                indexLogger{f},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, detach.ErrDetached) {
					_ = x.failed(err)
					alert()
				}
			},
			DataCorruption: func(pebble.DataCorruptionInfo) {}, // the reader gets the error too
			FlushEnd:       func(pebble.FlushInfo) { changed() },
			CompactionEnd:  func(pebble.CompactionInfo) { changed() },
		},
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings {
		return pebble.UniformDBCompressionSettings(sstable.NoCompression)
	})
	// The default scheduler wakes ten times a second, to notice a change of limits that we never make.
	compactions := &scheduler{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
	o.Experimental.CompactionScheduler = compactions
	var err error
	if x.db, err = pebble.Open(f.path(indexFolder), o); err != nil {
		return nil, indexError{err}
	}
	compactions.begin()
	if err := x.load(); err != nil {
		x.close()
		return nil, err
	}
	return x, nil
}

// scheduler lets no compaction begin while Pebble opens. That holds a mutex across its syncs, and a compaction which
// waits for the mutex would stop a virtual clock.
type scheduler struct {
	*pebble.ConcurrencyLimitScheduler
	begun atomic.Bool
}

func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.begun.Load() {
		return false, nil
	}
	return s.ConcurrencyLimitScheduler.TrySchedule()
}

// begin starts the compaction that has waited, as the end of an earlier one would.
func (s *scheduler) begin() {
	s.begun.Store(true)
	if ok, grant := s.TrySchedule(); ok {
		grant.Done()
	}
}

// noIndex stands in until a store's first index is ready. It knows of no removal that the disk may lack.
func noIndex() *index {
	return &index{fs: detach.New(nil, nil), resident: new(residentFS), tally: newTally(), saved: math.MaxUint64, closed: true}
}

func (x *index) load() error {
	var p [3]uint64
	if _, err := x.get(x.db, []byte{progressRow}, p[:]); err != nil {
		return err
	}
	x.progress = progress{serial(p[0]), p[1], p[2]}
	x.saved = x.progress.nextGarbage
	return errors.Join(x.tally.load(x), x.loadDamage())
}

// failed records that the index must be reopened, at least.
func (x *index) failed(err error) error {
	if err == nil {
		return nil
	}
	x.fault.CompareAndSwap(nil, &indexError{err})
	return indexError{err}
}

// use runs fn while the index is open and sound.
func (x *index) use(fn func() error) error {
	x.life.RLock()
	defer x.life.RUnlock()
	if fault := x.fault.Load(); fault != nil {
		return *fault
	}
	if x.closed {
		return indexError{ErrClosed}
	}
	return fn()
}

func (x *index) close() {
	x.life.Lock()
	defer x.life.Unlock()
	if !x.closed {
		x.closed = true
		x.fs.Closing()
		_ = x.db.Close() // whatever it fails to save is replayed
	}
}

// flush makes all changes so far durable, unless the index is detached.
func (x *index) flush() error { return x.failed(x.db.Flush()) }

func row(kind byte, n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{kind}, n) }

func (k key) row() []byte { return append([]byte{fragmentRow}, k[:]...) }

func encodeValue(fields ...uint64) []byte {
	value := make([]byte, 0, 32)
	for _, n := range fields {
		value = binary.AppendUvarint(value, n)
	}
	return value
}

// decodeValue fills fields from the front of value, and returns the rest.
func decodeValue(value []byte, fields []uint64) ([]byte, error) {
	for i := range fields {
		n, size := binary.Uvarint(value)
		if size <= 0 {
			return nil, errMalformed
		}
		fields[i], value = n, value[size:]
	}
	return value, nil
}

func (x *index) get(from pebble.Reader, row []byte, fields []uint64) (found bool, err error) {
	value, closer, err := from.Get(row)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, x.failed(err)
	}
	defer closer.Close()
	_, err = decodeValue(value, fields)
	return err == nil, x.failed(err)
}

type placeFields [6]uint64

func (f placeFields) place() place {
	return place{position{segmentID(f[0]), int64(f[1])}, int(f[2]), int(f[3]), int(f[4]), serial(f[5])}
}

func (p place) value() []byte {
	return encodeValue(uint64(p.segment), uint64(p.offset), uint64(p.headSize), uint64(p.length), uint64(p.partSize), uint64(p.serial))
}

func (x *index) find(from pebble.Reader, k key) (p place, found bool, err error) {
	var fields placeFields
	found, err = x.get(from, k.row(), fields[:])
	return fields.place(), found, err
}

// locate gives a fragment's place, or ErrNotFound.
func (x *index) locate(k key) (p place, err error) {
	err = x.use(func() (err error) {
		var found bool
		if p, found, err = x.find(x.db, k); err == nil && !found {
			return ErrNotFound
		}
		return err
	})
	return p, err
}

// rows yields the rows from low up to high, and sets *err if it cannot.
func (x *index) rows(low, high []byte, err *error) iter.Seq2[[]byte, []byte] {
	return func(yield func(row, value []byte) bool) {
		it, openErr := x.db.NewIter(&pebble.IterOptions{LowerBound: low, UpperBound: high})
		if openErr != nil {
			*err = x.failed(openErr)
			return
		}
		for it.First(); it.Valid() && yield(it.Key(), it.Value()); {
			it.Next()
		}
		if closeErr := it.Close(); closeErr != nil {
			*err = x.failed(closeErr)
		}
	}
}

// fragments yields those from first to last inclusive, and sets *err if it cannot.
func (x *index) fragments(first, last key, err *error) iter.Seq2[key, place] {
	return func(yield func(key, place) bool) {
		for row, value := range x.rows(first.row(), append(last.row(), 0), err) {
			var fields placeFields
			if _, bad := decodeValue(value, fields[:]); bad != nil || len(row) != 1+keySize {
				*err = x.failed(errMalformed)
				return
			}
			if !yield(key(row[1:]), fields.place()) {
				return
			}
		}
	}
}

// garbage returns about limit extents from the front of the queue p, and the number after theirs.
func (x *index) garbage(p progress, limit int) (extents []extent, next uint64, err error) {
	for number, value := range x.rows(row(garbageRow, p.firstGarbage), row(garbageRow, p.nextGarbage), &err) {
		if len(extents) >= limit {
			return extents, binary.BigEndian.Uint64(number[1:]), nil
		}
		for len(value) > 0 {
			var f [3]uint64
			if value, err = decodeValue(value, f[:]); err != nil {
				return nil, 0, x.failed(err)
			}
			extents = append(extents, extent{position{segmentID(f[0]), int64(f[1])}, int64(f[2])})
		}
	}
	return extents, p.nextGarbage, err
}

// indexLogger drops Pebble's chatter. Its errors reach us by other ways.
type indexLogger struct{ folder folder }

func (indexLogger) Infof(string, ...any)  {}
func (indexLogger) Errorf(string, ...any) {}

// Fatalf must not return. It takes the index along, so that the next start cannot end the same way.
func (l indexLogger) Fatalf(format string, args ...any) {
	panic(errors.Join(fmt.Errorf(format, args...), l.folder.fs.RemoveAll(l.folder.path(indexFolder))))
}
