package ledger

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

const (
	batchEvery = 5 * time.Millisecond
	// mostUnapplied entries stop a ledger's proposals. Without it the log would grow for as long as nothing became stable.
	mostUnapplied = 4096
)

// propose turns waiting calls into proposals.
func (l *Ledger) propose(ctx context.Context) error {
	packer := kv.NewPacker()
	var joined []byte
	for ctx.Err() == nil {
		var b *batch
		if l.mayPropose() {
			b = l.queue.take()
		}
		if b == nil {
			select {
			case <-l.queue.work:
			case <-time.After(consensus.TickEvery):
			case <-ctx.Done():
			}
			continue
		}
		joined = joined[:0]
		for _, c := range b.calls {
			joined = append(joined, c.command...)
		}
		data := packer.Pack(joined)
		l.tell(ctx, func(d *driver) { l.queue.await(b, d.machine.Propose(data)) })
		_ = pace.Sleep(ctx, time.Until(b.taken.Add(batchEvery)))
	}
	return nil
}

func (l *Ledger) mayPropose() bool {
	status := l.consensus.Load()
	return status.Open && status.End.Index < l.store.Applied().Index+mostUnapplied
}
