package ledger

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

const (
	segmentOverhead = 1 << 10  // on a node, where each change may have a segment of its own
	leastGrowth     = 32 << 10 // for which any archive has room
	weighEvery      = time.Second / 2
)

func (t *tidying) grow(entries []consensus.Entry) {
	for _, e := range entries {
		if len(e.Data) > 0 {
			t.grown.Add(int64(len(e.Data)) + segmentOverhead)
		}
	}
}

// awaitRound waits until tidying is due. In a full archive that goes by the log's growth, since deletes wait for the room that it gives back.
func (l *Ledger) awaitRound(ctx context.Context) error {
	defer l.tidying.grown.Store(0)
	usual, cancel := context.WithTimeout(ctx, tidyEvery)
	defer cancel()
	for pace.Sleep(usual, weighEvery) == nil && !l.outgrowsRoom(usual) {
	}
	return ctx.Err()
}

func (l *Ledger) outgrowsRoom(ctx context.Context) bool {
	if l.config.TidyAfter == nil || l.tidying.grown.Load() < leastGrowth || !l.Connected() || !l.archiver.tidies() {
		return false
	}
	most := l.config.TidyAfter(ctx)
	return most > 0 && l.tidying.grown.Load() >= most
}
