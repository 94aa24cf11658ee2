package ledger

import (
	"context"
	"errors"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

var errEpochEnded = errors.New("the log has gone on in a later epoch")

// confirmEpoch is confirmHistory for a file that was stored in some epoch. If the majority are in a later generation, an opening
// may have missed the file and claimed one between the two. So it counts for nothing, and its entries are stored again.
func (l *Ledger) confirmEpoch(ctx context.Context, e consensus.Epoch) error {
	err := l.confirmHistory(ctx)
	if now := l.log.End().Epoch; err == nil && now != e && now.IsGeneration() {
		return errEpochEnded
	}
	return err
}

// confirmHistory is nil if no majority can go on from the archive without the segment that has just been stored. That takes a
// majority who vouch for this log now: any of them that loses its disk later finds the segment. No earlier word will do, however
// recent it seems, since a machine's clock may stand still while it is suspended.
//
// They vouch in answer to a poll, or for a new entry. The poll needs no etcd, but only a voter may count its answers.
func (l *Ledger) confirmHistory(ctx context.Context) error {
	var polled <-chan struct{}
	if err := l.ask(ctx, func(d *driver) error { polled = d.reaffirm(); return nil }); err != nil {
		return err
	}
	entry := l.queue.barrier()
	select {
	case <-polled:
		return nil
	case <-entry.done:
		return entry.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// reaffirm gives a channel that is closed at the next Output.Reaffirmed.
func (d *driver) reaffirm() <-chan struct{} {
	d.machine.Reaffirm()
	if d.reaffirmed == nil {
		d.reaffirmed = make(chan struct{})
	}
	return d.reaffirmed
}
