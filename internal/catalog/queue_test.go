package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestAPackThatKeepsLosingObjectsComesDue(t *testing.T) {
	t.Parallel()
	const objects, wait = 4, time.Hour
	w := start(t, 1)
	move, pack := shareClock(w.Catalog), w.written(key, 1)[0]
	for i := range objects {
		run := pack
		run.Offset, run.Sharers = uint32(100*i), objects
		w.must(w.Commit(ctx, bucket, &Object{Key: fmt.Sprint(i), Size: 100, Extents: []stripe.Extent{run}}, Condition{}))
	}
	due := func() []*Queued {
		page, _, err := w.Queue(ctx, 0, nil, w.now().Add(-wait), 10)
		w.must(err)
		thinned, _, err := w.Thinned(ctx, 0, nil, w.now().Add(-wait), 10)
		w.must(err)
		return append(page, thinned...)
	}
	move(2 * wait)
	w.must(w.Dequeue(ctx, 0, due()))
	for i := range objects - 1 {
		w.must(w.Delete(ctx, bucket, fmt.Sprint(i), Condition{}))
		if got := len(due()) > 0; got != (i == 2) {
			t.Errorf("after %d deletes it is due: %t", i+1, got)
		}
		move(wait * 2 / 3)
	}
}

func TestAThinnedPackGoesToItsOwnQueue(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.twoSharers(stripe.NewBlob(0, time.Now()))
	page, _, err := w.Queue(ctx, 0, nil, time.Now().Add(time.Hour), 10)
	w.must(err)
	w.must(w.Dequeue(ctx, 0, page))
	w.must(w.Delete(ctx, bucket, key, Condition{}))
	if w.count(thinnedSpace) != 1 || w.count(queueSpace, thinnedSpace) != 1 {
		t.Errorf("the queues have %d and %d rows", w.count(queueSpace), w.count(thinnedSpace))
	}
}
