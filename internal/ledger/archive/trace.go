package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// The files of generation zero do not say which history they are of, and an abandoned history has names that vouch for it too.
// A reader who goes forward from the fork cannot tell the two apart. But each entry's hash covers the entry before it, so from a
// position that a later generation states, only one chain leads back.

// step is a segment that is of the live history up to an index.
type step struct {
	file
	through uint64
}

// trace follows the hashes back through all that files of generation zero cover, down to an index. It gives the segments on the
// way, the earliest first, and the position at which it has stopped. That is after the index if a segment could not be read.
// It gives nothing for an archive that has only generation zero, or has none of it from the index on.
func (s *Survey) trace(ctx context.Context, downTo uint64) (steps []step, reached consensus.Position) {
	untagged := those(slices.Concat(s.files.segments, s.files.checkpoints), isUntagged)
	if s.Of.isZero() || len(untagged) == 0 {
		return nil, reached
	}
	top := min(slices.MaxFunc(untagged, byLast).last(), s.Anchor.Index)
	if top < downTo {
		return nil, reached
	}
	reached, found := s.Anchor, top == s.Anchor.Index
	if !found {
		_, reached, found = s.findSegment(ctx, top+1, top, func(Segment) bool { return true })
	}
	for found && reached.Index > downTo {
		end := reached
		f, begin, read := s.findSegment(ctx, end.Index, downTo, func(segment Segment) bool { return segment.at(end.Index) == end })
		if found = read; found {
			steps, reached = append(steps, step{f, end.Index}), begin
		}
	}
	slices.Reverse(steps)
	return steps, reached
}

// findSegment reads the segments that have an entry, by rank, until one fits. It gives that segment's earliest position from downTo on.
func (s *Survey) findSegment(ctx context.Context, entry, downTo uint64, fits func(Segment) bool) (_ file, _ consensus.Position, found bool) {
	var candidates []file
	for _, f := range s.files.segments {
		if f.index() < entry && entry <= f.last() {
			candidates = append(candidates, f)
		}
	}
	slices.SortStableFunc(candidates, func(a, b file) int { return cmp.Or(cmp.Compare(s.rank(b), s.rank(a)), order(b.Sure, a.Sure)) })
	unsure := 0
	for _, f := range candidates {
		if !f.Sure && unsure == mostUnsure {
			continue
		}
		if segment, err := s.archive.getSegment(ctx, f); err == nil && fits(segment) {
			return f, segment.at(max(f.index(), downTo)), true
		} else if !f.Sure {
			unsure++
		}
	}
	return file{}, consensus.Position{}, false
}

// abandoned says that a checkpoint of generation zero is of another history than the one which a later generation has continued.
func (s *Survey) abandoned(ctx context.Context, checkpoint file) bool {
	if checkpoint.tagged {
		return false
	}
	_, live := s.trace(ctx, checkpoint.index())
	return live.Index == checkpoint.index() && markOf(live) != checkpoint.mark()
}
