package kv

import "context"

// Compact gives back the room of all deleted and replaced rows. It rewrites the whole store, a part at a time.
func (s *Store) Compact(ctx context.Context) error {
	if err := s.db.Use(); err != nil {
		return err
	}
	defer s.db.Done()
	if err := s.db.Flush(ctx); err != nil {
		return err
	}
	return s.db.Compact(ctx, []byte{0}, []byte{0xff}, true)
}
