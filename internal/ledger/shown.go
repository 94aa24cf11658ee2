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
	defer l.archiver.read()()
	return l.awaitArchiver(ctx, func() (bool, <-chan struct{}) { return l.archiver.shows(entry) })
}

// recall lets a ledger that has just started answer for the keys which have not changed since a durable entry, even if it
// cannot store a segment. The later ones wait until it has, since nothing tells whether all holders have the log's end.
func (l *Ledger) recall(durable uint64) error {
	l.store.Settle(durable)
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
