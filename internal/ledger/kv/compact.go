package kv

import "context"

// Compact gives back the room of all deleted and replaced rows. It rewrites the store in slices of about so many bytes,
// and needs only a slice's room at a time.
func (s *Store) Compact(ctx context.Context, sliceBytes uint64) error {
	if err := s.db.Flush(ctx); err != nil {
		return err
	}
	return s.db.CompactAll(ctx, sliceBytes)
}

// Purge is Compact for the keys from one to another.
func (s *Store) Purge(ctx context.Context, from, to []byte) error {
	return s.db.Purge(ctx, append([]byte(keySpace), from...), append([]byte(keySpace), to...))
}
