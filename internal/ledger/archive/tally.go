package archive

import (
	"context"
	"sync/atomic"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A ledger holds the whole list in memory, and a restore reads the segments one by one. Ledgers do not see each other's until
// they list them. With these bounds, five that cannot do so stay below a million.
//
// Checkpoints and their pieces do not count. Their number follows the catalog's size, and holding changes back cannot lower it.
const (
	mostFiles    = 300_000
	mostUnlisted = 100_000
	recountAfter = mostUnlisted / 5
)

// tally counts the segments that this process knows of.
type tally struct {
	listed  atomic.Int64 // only Sure ones, or a node could stop all writes
	added   atomic.Int64 // or tried
	counted atomic.Int64 // how many were, when that list was begun
}

func isSegment(n name) bool { return n.kind() == segmentKind || n.kind() == mergedKind }

func (t *tally) add(n name) {
	if isSegment(n) {
		t.added.Add(1)
	}
}

func (t *tally) recount(files []stripe.File, addedBefore int64) {
	var sure int64
	for _, f := range files {
		if f.Sure && isSegment(name(f.Ref.ID.Blob())) {
			sure++
		}
	}
	t.listed.Store(sure)
	t.counted.Store(addedBefore)
}

func (t *tally) unlisted() int64 { return t.added.Load() - t.counted.Load() }

// Room is how many more segments may be stored at full speed. It may be negative.
func (a *Archive) Room() int64 {
	return min(mostFiles-a.tally.listed.Load(), mostUnlisted) - a.tally.unlisted()
}

// Recount lists the files if Room needs that. It is for a ledger that does not tidy.
func (a *Archive) Recount(ctx context.Context) (err error) {
	if a.tally.unlisted() >= recountAfter || a.Room() <= 0 {
		_, err = a.list(ctx, stripe.ForTidying)
	}
	return err
}
