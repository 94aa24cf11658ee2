package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"

	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

var format = versioned.Format{Version: 1}

// Options trade memory for speed. They may differ between ledgers.
type Options struct {
	// CacheBytes hold blocks of the disk, and the changes that have not reached it yet. The default is 256 MiB.
	CacheBytes int64
	// HistoryBytes hold recent changes. The default is 64 MiB.
	HistoryBytes int64
	// Resident are the prefixes of keys to keep in memory, all of them. Name the few that nearly every transaction touches.
	Resident []string

	readOnly bool
}

func (o Options) pebble() *pebble.Options {
	cache := cmp.Or(o.CacheBytes, 256<<20)
	p := &pebble.Options{
		ReadOnly:                    o.readOnly,
		DisableWAL:                  true,
		CacheSize:                   cache,
		MemTableSize:                uint64(min(cache/8, 128<<20)),
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       40,
		LBaseMaxBytes:               min(cache/2, 512<<20),
		MaxOpenFiles:                16 << 10,
		CompactionConcurrencyRange:  func() (int, int) { return 1, max(1, runtime.GOMAXPROCS(0)/3) },
	}
	for i := range p.Levels {
		p.Levels[i] = pebble.LevelOptions{BlockSize: 8 << 10, IndexBlockSize: 32 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	}
	// The last level has nine tenths of the rows, so its filters would not fit in memory. Each lookup of a scattered key unpacks one of
	// its blocks. zstd would save a fifth of the disk, and take several times as long: see journal/ledger-cpu.md.
	last, packing := &p.Levels[len(p.Levels)-1], *sstable.MinLZCompression
	packing.DataBlocks.Level = minlz.LevelBalanced
	last.FilterPolicy, last.Compression = pebble.NoFilterPolicy, func() *sstable.CompressionProfile { return &packing }
	return p
}

// state is saved with every Apply.
type state struct {
	Applied  consensus.Prefix `cbor:"1,keyasint"`
	Revision int64            `cbor:"2,keyasint"`
	Rows     uint64           `cbor:"3,keyasint"` // the sum of their hashes
}

func (s state) digest() uint64 { return s.Rows + uint64(s.Revision) }

// Store is safe for concurrent use, but for Apply, of which only one may run at a time.
// The caller must not change a request that it has passed in, nor any answer.
type Store struct {
	db       *lsm.DB
	fs       vfs.FS
	dir      string
	loads    atomic.Int64
	settled  atomic.Uint64
	log      *slog.Logger
	unpacker *zstd.Decoder

	mu      sync.Mutex // never held across I/O
	current *view
	history history
}

// Open opens the store in a folder, or makes an empty one.
func Open(fs vfs.FS, dir string, log *slog.Logger, options Options) (*Store, error) {
	db, err := lsm.Open(fs, dir, log, options.pebble())
	if err != nil {
		return nil, err
	}
	v := &view{state: state{Revision: 1}, disk: db.NewSnapshot(), resident: newTree(), superseded: make(chan struct{})}
	v.users.Add(1)
	if err := v.load(options.Resident); err != nil {
		v.drop()
		return nil, errors.Join(fmt.Errorf("open %s: %w", dir, err), db.Close())
	}
	v.pending = pending{unknown: v.Applied.Index}
	past := history{oldest: v.Revision, room: cmp.Or(options.HistoryBytes, 64<<20)}
	return &Store{db: db, fs: fs, dir: dir, log: log, unpacker: newUnpacker(), current: v, history: past}, nil
}

func (v *view) load(resident []string) error {
	for key, into := range map[string]any{stateKey: &v.state, leasesKey: &v.leases} {
		stored, err := lsm.Get(v.disk, []byte(key))
		if stored != nil && err == nil {
			err = format.Decode(stored, into)
		}
		if err != nil {
			return err
		}
	}
	for _, prefix := range slices.Sorted(slices.Values(resident)) {
		if v.isResident(under(prefix)) {
			continue
		}
		v.residentSpans = append(v.residentSpans, under(prefix))
		err := v.scanDisk(under(prefix), func(r *row) bool {
			v.resident.ReplaceOrInsert(string(r.Key), r)
			return true
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Close flushes the store, and waits for the calls that are under way.
func (s *Store) Close() error {
	_, err := s.Flush(context.Background())
	return errors.Join(err, s.close())
}

func (s *Store) close() error {
	s.db.Drain()
	s.current.drop()
	close(s.current.superseded)
	return s.db.Close()
}

func (s *Store) acquire() (*view, error) {
	if err := s.db.Use(); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current.users.Add(1)
	return s.current, nil
}

func (s *Store) release(v *view) {
	v.drop()
	s.db.Done()
}

// latest is for what a view has in memory.
func (s *Store) latest() *view {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current
}

// Applied gives the part of the log that the store reflects.
func (s *Store) Applied() consensus.Prefix { return s.latest().Applied }

// Revision is that of the last change. An empty store has 1.
func (s *Store) Revision() int64 { return s.latest().Revision }

// Digest is the same in all stores that have applied the same commands.
func (s *Store) Digest() uint64 { return s.latest().digest() }

// DiskBytes is the size of the store's files.
func (s *Store) DiskBytes() (uint64, error) {
	if err := s.db.Use(); err != nil {
		return 0, err
	}
	defer s.db.Done()
	return s.db.Metrics().DiskSpaceUsage(), nil
}

// Flush makes durable all that has been applied. The log up to the position that it gives is not needed again.
func (s *Store) Flush(ctx context.Context) (consensus.Position, error) {
	applied := s.Applied().Position
	return applied, s.db.Flush(ctx)
}
