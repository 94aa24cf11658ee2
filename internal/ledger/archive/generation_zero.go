package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Generation zero is all that was stored before cluster format 3. This file keeps the rules by which 0.2.1 read and wrote it.
//
// Its names have the start of an entry's hash in the place of a tag, and vouch for that position: their writer knew that all up
// to there was stored. Entries are believed only as far as some name vouches for them. The latest such position is the anchor,
// and the longest segment that goes on from there is the tail. A fork begins an epoch, so an entry is safe once it is in a
// stored segment that began within its epoch, or in any before that.

// mark is as much of a position as a name has room for.
type mark struct {
	index uint64
	hash  [3]byte
}

func markOf(p consensus.Position) mark { return mark{p.Index, [3]byte(p.Hash[:])} }

func (n name) mark() mark { return mark{n.index(), [3]byte(n[9:])} }

func isUntagged(f file) bool { return !f.tagged }

// findUntaggedEnd is the survey of an archive that has no later generation.
func (s *Survey) findUntaggedEnd(ctx context.Context, r *reader) error {
	r.unsure = 0
	all, anchored := those(slices.Concat(s.files.segments, s.files.checkpoints), isUntagged), false
	for _, f := range slices.Backward(slices.SortedFunc(slices.Values(all), byIndex)) {
		if anchored && f.last() <= s.End().Index {
			continue
		}
		found, read, err := r.get(ctx, f)
		if err != nil {
			return err
		} else if read && !anchored {
			s.Anchor, s.Tail, s.Digest, anchored = found.After, found.Entries, found.Digest, true
		} else if read {
			if rest, joins := found.from(s.Anchor); joins {
				s.Tail, s.Digest = rest.Entries, rest.Digest
			}
		}
	}
	return nil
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

// vouched are the positions that names state.
type vouched map[mark]bool

func (l listing) vouched() vouched {
	marks := make(vouched)
	for _, f := range those(slices.Concat(l.segments, l.checkpoints), isUntagged) {
		marks[f.mark()] = true
	}
	return marks
}

// prefix goes as far as a name vouches.
func (v vouched) prefix(entries []consensus.Entry) []consensus.Entry {
	for i, e := range slices.Backward(entries) {
		if v[markOf(e.Position)] {
			return entries[:i+1]
		}
	}
	return nil
}

// mayLeadOn is false for a first checkpoint that another has replaced before any ledger began.
func (s *Survey) mayLeadOn(c file) bool {
	if c.tagged || c.index() > s.Anchor.Index && !s.Of.isZero() {
		return true
	} else if c.index() >= s.Anchor.Index {
		return c.mark() == markOf(s.Anchor)
	}
	next := those(s.files.segments, func(f file) bool { return !f.tagged && f.index() == c.index() })
	return len(next) == 0 || slices.ContainsFunc(next, func(f file) bool { return f.mark() == c.mark() })
}

// ForgetFork takes the error of a replay of the whole archive, and says whether that has met two histories of generation zero.
// Nodes that were off while a shorter log was opened bring the second. Nothing in the files says which one is live, so the survey
// then forgets both, and ledgers that have kept their disks go on from those. Their first generation supersedes the other history.
func (s *Survey) ForgetFork(replayed error) bool {
	forked := s.Of.isZero() && errors.Is(replayed, consensus.ErrDiverged)
	if forked {
		*s = Survey{Claimed: s.Claimed, archive: s.archive, all: s.all}
	}
	return forked
}
