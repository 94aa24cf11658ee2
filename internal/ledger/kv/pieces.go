package kv

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// inPieces cuts all keys into spans where the tables begin, and works on some at once.
func (s *Store) inPieces(ctx context.Context, atOnce int, work func(context.Context, span) error) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	var cuts []string
	for _, table := range slices.Concat(levels...) {
		if key, isRow := strings.CutPrefix(string(table.Smallest.UserKey), keySpace); isRow && key > endless {
			cuts = append(cuts, key)
		}
	}
	slices.Sort(cuts)
	cuts = slices.Concat([]string{everything.from}, slices.Compact(cuts), []string{everything.end})
	pieces, ctx := errgroup.WithContext(ctx)
	pieces.SetLimit(atOnce)
	for i, end := range cuts[1:] {
		pieces.Go(func() error { return work(ctx, span{cuts[i], end}) })
	}
	return pieces.Wait()
}
