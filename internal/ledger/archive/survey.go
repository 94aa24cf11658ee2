package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// mostUnsure bounds the reads that are spent, at one place in the log, on files that a node may have made up.
const mostUnsure = 32

// firstRelist is the number of failed reads after which a survey takes a new list. Nodes drop what has rotted, so the old one
// may have thousands of files that are gone, and each read of one is slow to fail.
const firstRelist = 8

var errListIsOld = errors.New("many of the listed files cannot be read")

// ErrGap means that the archive speaks of later entries, but has no readable segment with the next one.
var ErrGap = errors.New("the archive's log has a gap")

// Survey is how far the archive had come at one moment.
type Survey struct {
	// Anchor is the latest position up to which all is known to be stored.
	Anchor consensus.Position
	// Tail goes on from there. Its writer may not have finished storing it.
	Tail []consensus.Entry
	// Durable is the index after which the log must be stored again before anything rests on it. It is at most the anchor's.
	Durable uint64
	// Digest is that of a store after the tail, or zero.
	Digest uint64
	// NewCluster says that an empty archive has lost nothing.
	NewCluster bool
	// Doubt says why entries after the End may have been acknowledged. It is an ErrGap, or a *stripe.Erasure.
	Doubt error
	// Reach is the last index of which a Sure file speaks, even one that cannot be read.
	Reach uint64

	archive *Archive
	files   listing
}

// End is that of the tail. It is zero if the archive is empty.
func (s *Survey) End() consensus.Position {
	if len(s.Tail) == 0 {
		return s.Anchor
	}
	return s.Tail[len(s.Tail)-1].Position
}

// Survey finds the end of the log, and fails if there is a Doubt. It usually reads one small segment.
func (a *Archive) Survey(ctx context.Context) (*Survey, error) {
	s, err := a.Remains(ctx)
	if err != nil {
		return nil, err
	} else if s.Doubt != nil {
		return nil, s.Doubt
	}
	return s, nil
}

// Remains is Survey for a caller who may have the end of the log from elsewhere, or may give it up.
func (a *Archive) Remains(ctx context.Context) (*Survey, error) {
	failed := make(map[file]error)
	for most := firstRelist; ; most *= 2 {
		if s, err := a.surveyList(ctx, failed, most); !errors.Is(err, errListIsOld) {
			return s, err
		}
	}
}

// surveyList goes by one list. It adds to the Sure files whose reads have failed, reads none of those again, and gives up at so many.
func (a *Archive) surveyList(ctx context.Context, failed map[file]error, most int) (*Survey, error) {
	files, err := a.list(ctx)
	if err != nil {
		return nil, err
	}
	s := &Survey{NewCluster: files.newCluster, archive: a, files: files}
	all, anchored, unsure := slices.SortedFunc(slices.Values(slices.Concat(files.segments, files.checkpoints)), byIndex), false, 0
	unread := make(map[file]error)
	for _, f := range slices.Backward(all) {
		if anchored && f.last() <= s.End().Index || !f.Sure && unsure == mostUnsure {
			continue
		} else if failed[f] != nil {
			unread[f] = failed[f]
			continue
		} else if len(failed) >= most {
			return nil, errListIsOld
		}
		found, err := a.getPlace(ctx, f)
		if err != nil && f.Sure {
			unread[f], failed[f] = err, err
		} else if err != nil {
			unsure++
		} else if !anchored {
			s.Anchor, s.Tail, s.Digest, anchored = found.After, found.Entries, found.Digest, true
		} else if rest, joins := found.from(s.Anchor); joins {
			s.Tail, s.Digest = rest.Entries, rest.Digest
		}
	}
	s.Reach, s.Durable = s.End().Index, files.beforeDeposits(s.Anchor.Index)
	for f, err := range unread {
		if f.last() <= s.End().Index {
			continue
		}
		s.Doubt, s.Reach = fmt.Errorf("%w after %v: %w", ErrGap, s.End(), err), max(s.Reach, f.last())
		if f.name != a.signed(f.name) { // so the secret is wrong, and nothing is lost
			return nil, s.Doubt
		}
	}
	if files.erased != nil && !s.madeUpFor(ctx) {
		s.Doubt = files.erased
	}
	return s, ctx.Err()
}

// madeUpFor says that a checkpoint was stored despite the erasure, however far the log has gone on since.
func (s *Survey) madeUpFor(ctx context.Context) bool {
	reached := those(s.files.checkpoints, func(f file) bool { return f.index() <= s.Anchor.Index })
	return slices.ContainsFunc(reached[max(0, len(reached)-mostUnsure):], func(f file) bool {
		var c checkpoint
		return s.archive.get(ctx, f, &c) == nil && c.Despite == s.files.erased.ID
	})
}

// beforeDeposits goes back from an index past the segments that some holders lack. Release 0.2.1 stored such deposits while a
// site was out, and named later ones after their ends.
func (l listing) beforeDeposits(index uint64) uint64 {
	whole := those(slices.Concat(l.segments, l.checkpoints), isWhole)
	for _, f := range slices.Backward(l.segments) {
		if f.index() >= index || f.last() < index {
			continue
		} else if slices.ContainsFunc(whole, func(w file) bool { return w.last() == index || w.index() < index && index < w.last() }) {
			break
		}
		index = f.index()
	}
	return index
}

// getPlace reads a checkpoint as a segment with no entries.
func (a *Archive) getPlace(ctx context.Context, f file) (segment, error) {
	if f.kind() != checkpointKind {
		return a.getSegment(ctx, f)
	}
	var c checkpoint
	err := a.get(ctx, f, &c)
	return segment{After: c.At}, err
}

// Replay gives the entries from a position to the anchor, in order. The error is consensus.ErrDiverged if the position is of another history.
func (s *Survey) Replay(ctx context.Context, from consensus.Position, take func([]consensus.Entry) error) error {
	w := s.walkFrom(from)
	for w.at.Index < s.Anchor.Index {
		entries, err := w.next(ctx, w.believed)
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
	vouched map[mark]bool
}

func (s *Survey) walkFrom(p consensus.Position) *walk {
	w := &walk{Survey: s, at: p, ahead: s.files.segments, vouched: make(map[mark]bool)}
	for _, f := range slices.Concat(s.files.segments, s.files.checkpoints) {
		w.vouched[f.mark()] = true
	}
	return w
}

// next reads the segment that leads furthest, as far as it is to be believed.
func (w *walk) next(ctx context.Context, believe func([]consensus.Entry) []consensus.Entry) ([]consensus.Entry, error) {
	for len(w.ahead) > 0 && w.ahead[0].index() <= w.at.Index {
		w.current, w.ahead = append(w.current, w.ahead[0]), w.ahead[1:]
	}
	w.current = slices.DeleteFunc(w.current, func(f file) bool { return f.last() <= w.at.Index })
	slices.SortFunc(w.current, func(a, b file) int { return cmp.Compare(b.last(), a.last()) })
	sure, unsure := those(w.current, func(f file) bool { return f.Sure }), those(w.current, func(f file) bool { return !f.Sure })
	failures := fmt.Errorf("%w after %v", ErrGap, w.at)
	for _, f := range append(sure, unsure[:min(len(unsure), mostUnsure)]...) {
		s, err := w.archive.getSegment(ctx, f)
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		believed := believe(s.Entries[w.at.Index-s.After.Index:])
		if len(believed) > 0 && !believed[0].Follows(w.at) {
			return nil, fmt.Errorf("%w: %v does not go on from %v", consensus.ErrDiverged, f, w.at)
		} else if len(believed) > 0 {
			return believed, nil
		}
	}
	return nil, failures
}

// believed goes as far as a name vouches.
func (w *walk) believed(entries []consensus.Entry) []consensus.Entry {
	for i, e := range slices.Backward(entries) {
		if e.Index <= w.Anchor.Index && w.vouched[markOf(e.Position)] {
			return entries[:i+1]
		}
	}
	return nil
}
