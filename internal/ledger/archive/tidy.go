package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

const (
	mergedBytes     = 16 << 20
	keptCheckpoints = 2

	// A checkpoint is due when the log since the last has half the store's size, but within these bounds. The most are about
	// 200 million commits.
	leastLogBytes = 256 << 10
	mostLogBytes  = 32 << 30
)

// Log is a ledger's own.
type Log interface {
	// Trimmed is the index after which it begins.
	Trimmed() uint64
	// Position takes an index from there on.
	Position(index uint64) (consensus.Position, error)
	// Stable gives the stable entries after an index, until they have about so many bytes.
	Stable(after uint64, bytes int) ([]consensus.Entry, error)
}

// Tidy keeps the archive bounded. It merges the segments up to an entry that is safe, deletes what the last two checkpoints
// make needless, and says whether another is due. It merges from the ledger's own log, and so reads no segment.
func (a *Archive) Tidy(ctx context.Context, log Log, safe, storeBytes uint64) (checkpointDue bool, _ error) {
	files, err := a.list(ctx)
	whole := those(files.segments, isWhole)
	if err != nil || len(whole) == 0 {
		return false, err
	}
	// The name that vouches for the latest position must stay, or a late segment of a lost history could be the anchor.
	safe = min(safe, whole[len(whole)-1].index())
	mergeErr := a.merge(ctx, log, files.segments, safe)
	sound, pruneErr := a.prune(ctx, files, safe)
	due := !sound || files.needsCheckpoint(safe, min(max(storeBytes/2, leastLogBytes), mostLogBytes))
	return due, errors.Join(mergeErr, pruneErr)
}

// span is the entries after one index, up to another.
type span struct{ after, last uint64 }

func (s span) covers(f file) bool { return s.after <= f.index() && f.last() <= s.last }

// merge also deletes the segments that earlier merges have left, on nodes that were away or because they arrived late.
func (a *Archive) merge(ctx context.Context, log Log, segments []file, through uint64) (err error) {
	long := those(segments, func(f file) bool { return f.Whole && f.kind() == mergedKind })
	var covered []span
	cover := func(s span) {
		if n := len(covered) - 1; n >= 0 && s.after <= covered[n].last {
			covered[n].last = max(covered[n].last, s.last)
		} else {
			covered = append(covered, s)
		}
	}
	from := max(log.Trimmed(), those(segments, isWhole)[0].index())
	for _, f := range long {
		cover(span{f.index(), f.last()})
		from = max(from, f.last())
	}
	for next := from; from < through && err == nil; from = next {
		if next, err = a.putMerged(ctx, log, from, through); err == nil {
			cover(span{from, next})
		}
	}
	needless := those(segments, func(f file) bool {
		covers := func(s span) bool { return s.covers(f) }
		return !(f.Whole && f.kind() == mergedKind) && f.last() <= through && slices.ContainsFunc(covered, covers)
	})
	return errors.Join(err, a.delete(ctx, needless))
}

func (a *Archive) putMerged(ctx context.Context, log Log, from, through uint64) (last uint64, _ error) {
	after, err := log.Position(from)
	if err != nil {
		return 0, err
	}
	entries, err := log.Stable(from, mergedBytes)
	if err != nil {
		return 0, err
	}
	entries = entries[:min(uint64(len(entries)), MostEntries, through-from)]
	return from + uint64(len(entries)), a.putSegment(ctx, mergedKind, segment{After: after, Entries: entries})
}

// prune deletes all but the last two checkpoints, their pieces, and the segments since the older. sound is false if the
// newer cannot be used.
func (a *Archive) prune(ctx context.Context, files listing, safe uint64) (sound bool, _ error) {
	kept := slices.CompactFunc(those(files.checkpoints, isWhole), func(a, b file) bool { return a.index() == b.index() })
	kept = kept[max(0, len(kept)-keptCheckpoints):]
	used, listed := make(map[name]bool), byName(those(files.pieces, func(f file) bool { return f.Sure }))
	for i, f := range slices.Backward(kept) {
		var c checkpoint
		err := a.get(ctx, f, &c)
		for _, p := range c.pieces() {
			if used[p.Name] = true; listed[p.Name] == nil {
				err = fmt.Errorf("%v lacks %v", f, p.Name)
			}
		}
		if err != nil {
			// A checkpoint that was completed during the listing may only seem to lack a piece. Another does no harm.
			return false, fmt.Errorf("nothing is pruned until %d later checkpoints are whole: %w", i+1, err)
		}
	}
	if len(kept) < keptCheckpoints {
		return true, nil
	}
	older := kept[0].index()
	if err := a.delete(ctx, those(files.checkpoints, func(f file) bool { return f.index() < older })); err != nil {
		return true, err
	}
	return true, a.delete(ctx, slices.Concat(
		those(files.segments, func(f file) bool { return f.last() <= min(older, safe) }),
		// A later piece may belong to a checkpoint that is under way.
		those(files.pieces, func(f file) bool { return f.index() < older && !used[f.name] }),
	))
}

// needsCheckpoint says that the log since the last one has so many bytes, or has a gap before an index.
func (l listing) needsCheckpoint(through, mostBytes uint64) bool {
	var reached, bytes uint64
	if whole := those(l.checkpoints, isWhole); len(whole) > 0 {
		reached = whole[len(whole)-1].index()
	}
	for _, f := range l.segments {
		if f.Sure && f.index() <= reached && f.last() > reached {
			reached, bytes = f.last(), bytes+uint64(f.Bytes)
		}
	}
	return reached < through || bytes >= mostBytes
}
