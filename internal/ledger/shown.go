package ledger

import (
	"context"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// mostRecalledBytes bounds what a start reads of the log. It is reached only if the archive could not be surveyed.
const mostRecalledBytes = 64 << 20

// AwaitSafe returns once an entry that a read has met is in the archive. Until then the loss of the ledgers would undo it,
// so no client may see it. The entry's writer has it stored, or else that happens unasked. So readers do not offer to
// store it, which would draw the segments away from the writers' sites, and they hold up no write.
func (l *Ledger) AwaitSafe(ctx context.Context, entry uint64) error {
	if l.config.Archive == nil {
		return nil
	}
	return l.awaitScribe(ctx, func() (bool, <-chan struct{}) { return l.scribe.seek(entry) })
}

// deposit lets readers see the entries of a segment that could not be stored. Without it, the keys that were being changed when one of
// three sites went out could not be read or listed until it returned.
func (l *Ledger) deposit(ctx context.Context, after consensus.Position, entries []consensus.Entry) {
	if entries[len(entries)-1].Epoch != after.Epoch { // which only a later segment could make safe
		entries = entries[:len(entries)-1]
	}
	if len(entries) == 0 || !l.scribe.seeks(entries[len(entries)-1].Index) {
		return
	}
	end := entries[len(entries)-1].Index
	ctx, cancel := context.WithTimeout(ctx, segmentLimit)
	defer cancel()
	if l.config.Archive.Deposit(ctx, after, entries, l.digests.at(end)) == nil && l.confirmHistory(ctx) == nil {
		l.scribe.deposited(end)
	}
}

// seek notes that a reader waits for an entry, unless that may be shown already.
func (s *scribe) seek(entry uint64) (safe bool, advanced <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sought = max(s.sought, entry)
	return entry <= max(s.archived.Index, s.deposit), s.advanced
}

// seeks says whether a deposit that ends with an entry would be of use to a reader.
func (s *scribe) seeks(end uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return min(s.sought, end) > max(s.archived.Index, s.deposit)
}

func (s *scribe) deposited(end uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.advanced)
	s.deposit, s.advanced = end, make(chan struct{})
}

// recall lets a ledger that has just started answer for the keys which have not changed since a safe position, even if it
// cannot store a segment.
func (l *Ledger) recall(safe consensus.Position) error {
	l.store.Settle(l.log.Trimmed())
	if l.log.Trimmed() < safe.Index && safe.Index <= l.log.End().Index {
		own, err := l.log.Position(safe.Index)
		if err != nil {
			return err
		} else if own == safe {
			l.store.Settle(safe.Index)
		}
	}
	room := mostRecalledBytes
	return l.store.Recall(func(after uint64) ([]consensus.Entry, error) {
		if room <= 0 {
			return nil, nil
		}
		entries, err := l.log.Stable(after, readAtOnce)
		room -= readAtOnce
		l.scribe.remember(entries)
		return entries, err
	})
}
