package recovery

import (
	"context"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// reopened says that an open upload may have been completed all the same: it has a trace from before the catalog lost changes.
func (s *salvage) reopened(ctx context.Context, e catalog.Entry, writes []*write) (bool, error) {
	for _, w := range writes {
		if e.Upload == nil || w.label.Upload != e.Upload.ID || w.label.Part != catalog.TracePart {
			continue
		}
		if lost, err := s.Catalog.LostChangesSince(ctx, s.group, w.time()); lost || err != nil {
			return lost, err
		}
	}
	return false, nil
}

// readParts gives the writes in the stripes that an open upload keeps alive.
func (s *salvage) readParts(ctx context.Context, e catalog.Entry) (writes []*write) {
	read := make(map[stripe.Blob]bool)
	for _, p := range e.Parts {
		if len(p.Extents) > 0 && !read[p.Extents[0].Stripe.Blob()] {
			read[p.Extents[0].Stripe.Blob()] = true
			writes = append(writes, s.readBlob(ctx, s.sourcesOf(p.Extents))...)
		}
	}
	return writes
}
