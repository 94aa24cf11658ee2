package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Replay gives the entries from a position to the anchor, in order. The error is consensus.ErrDiverged if the position is of another history.
func (s *Survey) Replay(ctx context.Context, from consensus.Position, take func([]consensus.Entry) error) error {
	w := s.walkFrom(ctx, from)
	defer w.stop()
	for w.at.Index < s.Anchor.Index {
		// No name vouches for the end of generation zero.
		entries, err := w.next(ctx, !s.Of.isZero())
		if err == nil {
			err = take(entries)
		}
		if err != nil {
			return err
		}
		w.at = entries[len(entries)-1].Position
	}
	if w.at != s.Anchor {
		return fmt.Errorf("%w: the archive has %v in the place of %v", consensus.ErrDiverged, s.Anchor, w.at)
	}
	return nil
}

// walk goes along the log, through whichever segments can be read.
type walk struct {
	*Survey
	at      consensus.Position
	ahead   []file // the segments that begin after the next entry
	current []file // those that have it
	vouched vouched
	traced  []step
	*readAhead
}

func (s *Survey) walkFrom(ctx context.Context, p consensus.Position) *walk {
	traced, _ := s.trace(ctx, p.Index)
	w := &walk{Survey: s, at: p, ahead: s.files.segments, vouched: s.files.vouched(), traced: traced}
	w.readAhead = newReadAhead(ctx, walk{Survey: s, at: p, ahead: w.ahead})
	return w
}

// rank decides between segments that have the same index. A merged one has only entries that were safe.
func (s *Survey) rank(f file) consensus.Epoch {
	if f.kind() == mergedKind && !s.Of.isZero() {
		return math.MaxUint64
	}
	return f.of.Epoch
}

// next gives the entries that follow: from the segment that a trace has found, or else from the one of the highest rank that leads
// furthest. If no name vouches for any of generation zero, it may take them all the same.
func (w *walk) next(ctx context.Context, orUnvouched bool) ([]consensus.Entry, error) {
	w.findCurrent()
	w.moveTo(w.at.Index)
	for len(w.traced) > 0 && w.traced[0].through <= w.at.Index {
		w.traced = w.traced[1:]
	}
	if len(w.traced) > 0 && w.traced[0].index() <= w.at.Index {
		return w.readStep(ctx, w.traced[0])
	}
	entries, err := w.read(ctx, false)
	if orUnvouched && errors.Is(err, ErrGap) && slices.ContainsFunc(w.current, func(f file) bool { return w.rank(f) == 0 }) {
		return w.read(ctx, true)
	}
	return entries, err
}

// findCurrent puts the best first.
func (w *walk) findCurrent() {
	for len(w.ahead) > 0 && w.ahead[0].index() <= w.at.Index {
		w.current, w.ahead = append(w.current, w.ahead[0]), w.ahead[1:]
	}
	w.current = slices.DeleteFunc(w.current, func(f file) bool { return f.last() <= w.at.Index })
	slices.SortFunc(w.current, func(a, b file) int {
		return cmp.Or(cmp.Compare(w.rank(b), w.rank(a)), order(b.Sure, a.Sure), cmp.Compare(b.last(), a.last()))
	})
}

func (w *walk) readStep(ctx context.Context, next step) ([]consensus.Entry, error) {
	s, err := w.segment(ctx, next.file)
	if err != nil {
		return nil, fmt.Errorf("%w after %v: %w", ErrGap, w.at, err)
	}
	return w.joining(next.file, s.Entries[w.at.Index-s.After.Index:next.through-s.After.Index])
}

// joining gives some entries of a segment, if they go on from where the walk is.
func (w *walk) joining(f file, entries []consensus.Entry) ([]consensus.Entry, error) {
	if !entries[0].Follows(w.at) {
		return nil, fmt.Errorf("%w: %v does not go on from %v", consensus.ErrDiverged, f, w.at)
	}
	return entries, nil
}

func (w *walk) read(ctx context.Context, unvouched bool) ([]consensus.Entry, error) {
	failures, unsure := fmt.Errorf("%w after %v", ErrGap, w.at), 0
	var least consensus.Epoch // a generation that has this entry, although it cannot be read
	for _, f := range w.current {
		if w.rank(f) < least || !f.Sure && unsure == mostUnsure {
			continue
		}
		s, err := w.segment(ctx, f)
		if err != nil {
			if failures = errors.Join(failures, err); !f.Sure {
				unsure++
			} else if f.kind() == segmentKind {
				least = f.of.Epoch
			}
			continue
		}
		entries := s.Entries[w.at.Index-s.After.Index : w.through(f)-s.After.Index]
		if w.rank(f) == 0 && !unvouched {
			entries = w.vouched.prefix(entries)
		}
		if len(entries) > 0 {
			return w.joining(f, entries)
		}
	}
	return nil, failures
}

// through is how far a segment counts: up to the anchor, or to where one of a higher rank begins.
func (w *walk) through(f file) uint64 {
	last := min(f.last(), w.Anchor.Index)
	for _, later := range w.ahead {
		if later.index() >= last {
			break
		} else if w.rank(later) > w.rank(f) {
			return later.index()
		}
	}
	return last
}
