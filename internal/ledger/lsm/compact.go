package lsm

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// CompactAll compacts one slice of the keys after another. Pebble frees a compaction's tables only once it has written all
// the new ones, so a single one would need room for a second copy of the database.
func (db *DB) CompactAll(ctx context.Context, sliceBytes uint64) error {
	if err := db.Use(); err != nil {
		return err
	}
	defer db.Done()
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	cuts := cutsOf(slices.Concat(levels...), sliceBytes)
	for i, end := range cuts[1:] {
		if err := db.Compact(ctx, cuts[i], end, false); err != nil {
			return err
		}
	}
	return db.Err()
}

// Purge has the files keep nothing between two keys that has been replaced or deleted.
func (db *DB) Purge(ctx context.Context, from, to []byte) error {
	if err := db.Use(); err != nil {
		return err
	}
	defer db.Done()
	if err := db.Flush(ctx); err != nil {
		return err
	}
	return cmp.Or(db.Compact(ctx, from, to, false), db.Err())
}

// cutsOf gives rising keys from before all tables to after them, with about so many bytes beginning between each two.
func cutsOf(tables []pebble.SSTableInfo, sliceBytes uint64) [][]byte {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	cuts, size := [][]byte{{0}}, uint64(0)
	for _, t := range tables {
		if size >= sliceBytes && bytes.Compare(t.Smallest.UserKey, cuts[len(cuts)-1]) > 0 {
			cuts, size = append(cuts, t.Smallest.UserKey), 0
		}
		size += t.Size
	}
	return append(cuts, []byte{0xff})
}
