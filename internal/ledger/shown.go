package ledger

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// mostRecalledBytes bounds what a start reads of the log. It is reached only if the archive could not be surveyed.
const mostRecalledBytes = 64 << 20

// foundPatience is enough for the two deposits that a new epoch takes, and less than a gateway waits for a read.
const foundPatience = takeOverAfter + 2*time.Second

// AwaitSafe returns once an entry that a read has met is in the archive. Until then the loss of the ledgers would undo it,
// so no client may see it. The entry's writer has it stored, or else that happens unasked. So readers do not offer to
// store it, which would draw the segments away from the writers' sites, and they hold up no write.
func (l *Ledger) AwaitSafe(ctx context.Context, entry uint64) error {
	if l.config.Archive == nil {
		return nil
	}
	defer l.archiver.seek(entry)()
	return l.awaitArchiver(ctx, func() (bool, <-chan struct{}) { return l.archiver.shows(entry) })
}

// recall lets a ledger that has just started answer for the keys which have not changed since the archive's anchor, even if it
// cannot store a segment.
func (l *Ledger) recall(survey *archive.Survey) error {
	anchor, err := l.ownIndex(survey.Anchor)
	if err != nil {
		return err
	}
	found, err := l.ownIndex(survey.Safe)
	if err != nil {
		return err
	}
	l.store.Settle(max(l.log.Trimmed(), anchor))
	l.archiver.deposits.found = found
	room := mostRecalledBytes
	return l.store.Recall(func(after uint64) ([]consensus.Entry, error) {
		if room <= 0 {
			return nil, nil
		}
		entries, err := l.log.Stable(after, readAtOnce)
		room -= readAtOnce
		l.archiver.remember(entries)
		return entries, err
	})
}

// ownIndex is zero unless the position is in this ledger's log.
func (l *Ledger) ownIndex(p consensus.Position) (uint64, error) {
	if p.Index <= l.log.Trimmed() || p.Index > l.log.End().Index {
		return 0, nil
	}
	own, err := l.log.Position(p.Index)
	if err != nil || own != p {
		return 0, err
	}
	return p.Index, nil
}

// showFound deals with the last segment from before the start, once a reader wants it. If a site is out, nothing tells whether that
// was acknowledged, or has only reached the other sites' few holders. So it is first stored again, or deposited. If that cannot be
// done, it is shown all the same, since acknowledged changes must be readable while nothing can be written.
func (l *Ledger) showFound(ctx context.Context) error {
	select {
	case <-l.archiver.deposits.foundSought:
	case <-ctx.Done():
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, foundPatience)
	defer cancel()
	// It waits as a reader of its own, because the others may leave too soon.
	if found := l.archiver.deposits.found; l.AwaitSafe(limited, found) != nil && ctx.Err() == nil {
		l.archiver.show(found)
	}
	return nil
}
