package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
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
	// Root is as in consensus.Prefix.
	Root() consensus.Epoch
	// Trimmed is the index after which it begins.
	Trimmed() uint64
	// Position takes an index from there on.
	Position(index uint64) (consensus.Position, error)
	// Stable gives the stable entries after an index, until they have about so many bytes.
	Stable(after uint64, bytes int) ([]consensus.Entry, error)
}

// Tidy keeps the archive whole and bounded, up to an entry that is safe. It stores again what is missing, merges the segments,
// deletes what the last two checkpoints make needless, and says whether another is due. All that it stores is from the
// ledger's own log. One Tidy may run at a time.
func (a *Archive) Tidy(ctx context.Context, log Log, safe, storeBytes uint64) (checkpointDue bool, _ error) {
	found, err := a.tidy(ctx, log, safe)
	return found.lacking || found.crowded || found.bytes >= min(max(storeBytes/2, leastLogBytes), mostLogBytes), err
}

// Mend is Tidy for a caller who doubts the archive. It says that something was lacking, which may take a checkpoint. One that is due
// only because the log has grown does not count, since it may take hours, and a busy cluster is seldom without one.
func (a *Archive) Mend(ctx context.Context, log Log, safe uint64) (lacking bool, _ error) {
	found, err := a.tidy(ctx, log, safe)
	return found.lacking, err
}

// findings are the reasons for a checkpoint.
type findings struct {
	lacking bool   // a kept checkpoint is not sound, or the log since the last has a gap
	crowded bool   // the archive has no room, and no merge helps
	bytes   uint64 // of that log
}

func (a *Archive) tidy(ctx context.Context, log Log, safe uint64) (findings, error) {
	reached, err := log.Position(max(safe, log.Trimmed()))
	if err != nil {
		return findings{}, err
	}
	own := GenerationOf(reached.Epoch, log.Root())
	listed, err := a.listFor(ctx, own, reached.Index)
	if err != nil || safe == 0 {
		return findings{}, err
	} else if err := listed.overtaken(); err != nil {
		return findings{}, err
	}
	a.findUndone(ctx, log, listed, reached)
	files := listed.listing
	a.audit.findUndeleted(files)
	a.readBack(ctx, files, safe)
	files = a.audit.discount(files)
	through, err := a.keepEnd(ctx, log, files, safe)
	if err != nil {
		return findings{}, err
	}
	mergeErr := a.merge(ctx, log, files, through)
	sound, pruneErr := a.prune(ctx, files, through)
	pruneErr = errors.Join(pruneErr, a.deleteVoid(ctx, listed, own, reached.Index))
	joined, bytes := files.sinceCheckpoint()
	var gapErr error
	if joined < min(through, log.Trimmed()) {
		gapErr = fmt.Errorf("%w after entry %d, until the next checkpoint is stored", ErrGap, joined)
	}
	crowded := a.Room() <= 0 && slices.ContainsFunc(files.segments, func(f file) bool { return f.Whole && f.last() <= log.Trimmed() })
	return findings{lacking: !sound || joined < through, crowded: crowded, bytes: bytes}, errors.Join(gapErr, mergeErr, pruneErr)
}

// keepEnd stores the safe entry again if no whole file has it, so that a lost end of the log becomes a gap like any other.
// It gives the index after which the last segment begins. That one must stay, since it has the log's digest and its generation.
func (a *Archive) keepEnd(ctx context.Context, log Log, files listing, safe uint64) (begins uint64, _ error) {
	var end uint64
	for _, f := range those(slices.Concat(files.segments, files.checkpoints), isWhole) {
		if end = max(end, f.last()); f.kind() != checkpointKind {
			begins = max(begins, f.index())
		}
	}
	if end >= safe {
		return min(begins, safe), nil
	} else if safe <= log.Trimmed() {
		return safe, nil // it takes a checkpoint
	}
	last, err := read(log, safe-1, safe)
	if err != nil {
		return 0, err
	}
	return safe - 1, a.putSafe(ctx, segmentKind, last, log.Root())
}

// span is the entries after one index, up to another.
type span struct{ after, last uint64 }

func (s span) covers(f file) bool { return s.after <= f.index() && f.last() <= s.last }

// joined gives the longest spans that some make up, in order.
func joined(some []span) (all []span) {
	for _, s := range slices.SortedFunc(slices.Values(some), func(a, b span) int { return cmp.Compare(a.after, b.after) }) {
		if n := len(all) - 1; n >= 0 && s.after <= all[n].last {
			all[n].last = max(all[n].last, s.last)
		} else {
			all = append(all, s)
		}
	}
	return all
}

// without gives what is left of a span beside some others.
func (s span) without(others []span) (left []span) {
	for _, other := range append(joined(others), span{s.last, s.last}) {
		if last := min(other.after, s.last); s.after < last {
			left = append(left, span{s.after, last})
		}
		s.after = max(s.after, other.last)
	}
	return left
}

func isLong(f file) bool { return f.Whole && f.kind() == mergedKind }

// merge stores in long segments all that is in none, and so fills any gap that the ledger's log can. It also deletes the segments
// that earlier merges have left, on nodes that were away or because they arrived late.
func (a *Archive) merge(ctx context.Context, log Log, files listing, through uint64) (err error) {
	var covered []span
	for _, f := range those(files.segments, isLong) {
		covered = append(covered, span{f.index(), f.last()})
	}
	// On full disks the next long segment needs the room of those that the last has replaced.
	short := those(files.segments, func(f file) bool { return !isLong(f) && f.last() <= through })
	var undeleted error
	sweep := func() {
		covered = joined(covered)
		needless := func(f file) bool { return slices.ContainsFunc(covered, func(s span) bool { return s.covers(f) }) }
		undeleted = cmp.Or(undeleted, a.delete(ctx, those(short, needless)))
		short = slices.DeleteFunc(short, needless)
	}
	sweep()
	kept := files.keptCheckpoints()
	for _, lacking := range (span{files.mergeFrom(log.Trimmed(), through), through}).without(covered) {
		if len(kept) == keptCheckpoints && lacking.last <= kept[0].index() {
			continue
		}
		for from, next := lacking.after, uint64(0); from < lacking.last && err == nil; from = next {
			if next, err = a.putMerged(ctx, log, from, lacking.last); err == nil {
				covered = append(covered, span{from, next})
				sweep()
			} else if errors.Is(err, stripe.ErrMergeTooLong) { // one entry is, so it keeps its segment until checkpoints make that needless
				err = nil
			}
		}
	}
	return errors.Join(err, undeleted)
}

// mergeFrom is where the whole segments begin, or where they should, if a ledger's log reaches back that far.
func (l listing) mergeFrom(trimmed, through uint64) uint64 {
	first, needed := through, uint64(0)
	if i := slices.IndexFunc(l.segments, isWhole); i >= 0 {
		first = l.segments[i].index()
	}
	for _, f := range those(l.checkpoints, isSure) {
		needed = f.index()
	}
	if needed >= trimmed {
		first = min(first, needed)
	}
	return max(first, trimmed)
}

func (a *Archive) putMerged(ctx context.Context, log Log, from, through uint64) (last uint64, _ error) {
	s, err := read(log, from, through)
	if err != nil {
		return 0, err
	}
	for ; ; s.Entries = s.Entries[:len(s.Entries)/2] {
		if err := a.putSafe(ctx, mergedKind, s, log.Root()); !errors.Is(err, stripe.ErrMergeTooLong) || len(s.Entries) == 1 {
			return from + uint64(len(s.Entries)), err
		}
	}
}

// read gives as many of the entries between two indexes as suit one segment.
func read(log Log, from, through uint64) (s Segment, err error) {
	if s.After, err = log.Position(from); err != nil {
		return s, err
	}
	s.Entries, err = log.Stable(from, mergedBytes)
	s.Entries = s.Entries[:min(uint64(len(s.Entries)), MostEntries, through-from)]
	return s, err
}

func (l listing) keptCheckpoints() []file {
	kept := slices.CompactFunc(those(l.checkpoints, isWhole), func(a, b file) bool { return a.index() == b.index() })
	return kept[max(0, len(kept)-keptCheckpoints):]
}

// prune deletes all but the last two checkpoints, their pieces, and the segments since the older. sound is false if
// either cannot be used, or both need one piece.
func (a *Archive) prune(ctx context.Context, files listing, safe uint64) (sound bool, _ error) {
	kept := files.keptCheckpoints()
	used, listed := make(map[name]bool), byName(those(files.pieces, isSure))
	sound = true
	for i, f := range slices.Backward(kept) {
		c, err := a.getCheckpoint(ctx, f, listed)
		sound = sound && !slices.ContainsFunc(c.pieces(), func(p piece) bool { return used[p.Name] })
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
	// Two that were under way at once may both use a piece that another ledger is about to prune.
	if len(kept) < keptCheckpoints || !sound {
		return sound, nil
	}
	older := kept[0].index()
	if err := a.delete(ctx, those(files.checkpoints, func(f file) bool { return f.index() < older })); err != nil {
		return sound, err
	}
	return sound, a.delete(ctx, slices.Concat(
		those(files.segments, func(f file) bool { return f.last() <= min(older, safe) }),
		// A later piece may belong to a checkpoint that is under way.
		those(files.pieces, func(f file) bool { return f.index() < older && !used[f.name] }),
	))
}

// sinceCheckpoint says how far the log goes on from the last one without a gap, and in how many bytes.
func (l listing) sinceCheckpoint() (reached, bytes uint64) {
	if whole := those(l.checkpoints, isWhole); len(whole) > 0 {
		reached = whole[len(whole)-1].index()
	}
	return l.since(reached)
}

// since says how far the log goes on from an index without a gap, and in how many bytes.
func (l listing) since(index uint64) (reached, bytes uint64) {
	reached = index
	for _, f := range l.segments {
		if f.Sure && f.index() <= reached && f.last() > reached {
			reached, bytes = f.last(), bytes+uint64(f.Bytes)
		}
	}
	return reached, bytes
}
