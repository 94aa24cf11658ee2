package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

const (
	// MostEntries may be put in one segment.
	MostEntries = 1 << 15
	// Merge stops once it has that many, or so many bytes of data.
	mergedBytes = 16 << 20
)

// ErrGap means that the archive speaks of later entries, but has no readable segment with the next one.
var ErrGap = errors.New("the archive's log has a gap")

type segment struct {
	After   consensus.Position `cbor:"1,keyasint"`
	Entries []consensus.Entry  `cbor:"2,keyasint"` // at least one
	Digest  uint64             `cbor:"3,keyasint"`
}

func (s segment) end() consensus.Position { return s.Entries[len(s.Entries)-1].Position }

func (s segment) name() name {
	return name{segmentKind, s.After.Index + 1, s.end().Index, s.end().Hash}
}

// Append stores the stable entries that follow a position, and the digest of a store that has applied them.
// All entries up to that position must be stored already, or a crash would leave a gap. To have several under way, overlap them.
func (a *Archive) Append(ctx context.Context, after consensus.Position, entries []consensus.Entry, digest uint64) error {
	if len(entries) == 0 || len(entries) > MostEntries {
		return fmt.Errorf("a segment takes 1 to %d entries, not %d", MostEntries, len(entries))
	}
	s := segment{after, entries, digest}
	for _, e := range entries {
		if !e.Follows(after) {
			return fmt.Errorf("%v is damaged, or does not follow %v", e.Position, after)
		}
		after = e.Position
	}
	return a.put(ctx, s.name(), s)
}

// walk goes along the log, through whichever segments can be read.
type walk struct {
	archive *Archive
	at      consensus.Position
	ahead   []name            // the segments that begin after the next entry
	current []name            // those that have it
	ending  map[uint64][]name // all segments and checkpoints, by their last index
}

func (a *Archive) walk(files map[string][]name, from consensus.Position) (*walk, error) {
	w := &walk{archive: a, at: from, ahead: files[segmentKind], ending: make(map[uint64][]name)}
	for _, n := range slices.Concat(files[segmentKind], files[checkpointKind]) {
		w.ending[n.last] = append(w.ending[n.last], n)
	}
	return w, w.check(from)
}

// check finds a second history without reading it, since each name has the hash of its last entry.
func (w *walk) check(p consensus.Position) error {
	for _, n := range w.ending[p.Index] {
		if n.hash != p.Hash {
			return fmt.Errorf("%w: the archive has both %v and %v", consensus.ErrDiverged, p, n)
		}
	}
	return nil
}

// next gives the rest of the segment that leads furthest.
func (w *walk) next(ctx context.Context) (segment, error) {
	for len(w.ahead) > 0 && w.ahead[0].first <= w.at.Index+1 {
		w.current, w.ahead = append(w.current, w.ahead[0]), w.ahead[1:]
	}
	w.current = slices.DeleteFunc(w.current, func(n name) bool { return n.last <= w.at.Index })
	slices.SortFunc(w.current, func(a, b name) int { return cmp.Compare(b.last, a.last) })
	failures := fmt.Errorf("%w after %v", ErrGap, w.at)
	for _, n := range w.current {
		var s segment
		if err := w.archive.get(ctx, n, &s); err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		s.After, s.Entries = w.at, s.Entries[w.at.Index-s.After.Index:]
		return s, w.pass(n, s.Entries)
	}
	return segment{}, failures
}

func (w *walk) pass(from name, entries []consensus.Entry) error {
	if !entries[0].Follows(w.at) {
		return fmt.Errorf("%w: %v does not follow %v", consensus.ErrDiverged, from, w.at)
	}
	for _, e := range entries {
		if err := w.check(e.Position); err != nil {
			return err
		}
		w.at = e.Position
	}
	return nil
}

// Merge replaces the segments after a position with one. It stops when that is long, or has reached an index, and gives its end.
func (a *Archive) Merge(ctx context.Context, after consensus.Position, until uint64) (consensus.Position, error) {
	files, err := a.list(ctx)
	if err != nil || until <= after.Index {
		return after, err
	}
	w, err := a.walk(files, after)
	if err != nil {
		return after, err
	}
	merged := segment{After: after}
	for bytes := 0; w.at.Index < until && bytes < mergedBytes && len(merged.Entries) < MostEntries; {
		s, err := w.next(ctx)
		if err != nil {
			return after, err
		}
		merged.Entries, merged.Digest = append(merged.Entries, s.Entries...), s.Digest
		for _, e := range s.Entries {
			bytes += len(e.Data)
		}
	}
	long := merged.name()
	if err := a.put(ctx, long, merged); err != nil {
		return after, err
	}
	needed := func(n name) bool { return n == long || n.first < long.first || n.last > long.last }
	return w.at, a.delete(ctx, slices.DeleteFunc(files[segmentKind], needed))
}
