package kv

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Snapshot says what a copy of a store holds.
type Snapshot struct {
	At     consensus.Position `cbor:"1,keyasint"`
	Digest uint64             `cbor:"2,keyasint"`
}

// Snapshot is Checkpoint without the reading of every row, for a caller who has the copy verified elsewhere.
func (s *Store) Snapshot(ctx context.Context, dir string) (Snapshot, error) {
	if err := s.db.Checkpoint(ctx, dir); err != nil {
		return Snapshot{}, err
	}
	return ReadSnapshot(ctx, s.fs, dir, s.log, 0)
}

// ReadSnapshot says what the copy in a folder holds, and changes none of its files. Unless verifiers is zero it also does what
// Verify does, on so many goroutines.
func ReadSnapshot(ctx context.Context, fs vfs.FS, dir string, log *slog.Logger, verifiers int) (Snapshot, error) {
	copied, err := Open(fs, dir, log, Options{CacheBytes: 16 << 20, readOnly: true})
	if err != nil {
		return Snapshot{}, err
	}
	if verifiers > 0 {
		err = copied.verify(ctx, verifiers)
	}
	return Snapshot{copied.Applied().Position, copied.Digest()}, errors.Join(err, copied.close())
}

// IsTable says that a store's file never changes, and that no other file has its name for as long as the store stays open.
func IsTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// CheckTable compares each block of a table with its checksum.
func CheckTable(ctx context.Context, fs vfs.FS, path string) error {
	file, err := fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := Options{}.pebble()
	options.EnsureDefaults()
	table, err := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if err != nil {
		err = errors.Join(err, readable.Close())
	} else {
		err = errors.Join(table.ValidateBlockChecksums(), table.Close())
	}
	if err != nil {
		return fmt.Errorf("check %s: %w", path, err)
	}
	return nil
}
