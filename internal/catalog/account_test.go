package catalog

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestALostObjectGetsItsKeyWhateverElseWasDeleted(t *testing.T) {
	w := start(t, 1)
	f, neighbour := w.lose(), "0"
	for n := 0; cellOf(bucket, neighbour) != cellOf(bucket, key); n++ {
		neighbour = fmt.Sprint(n)
	}
	w.put(neighbour, "other")
	w.must(w.Delete(ctx, bucket, neighbour, Condition{}))
	w.wantVacant("after another key's delete", w.Catalog, f, true)
}

// account makes a whole pass, by a clock at which all marks are old. It calls between after each step.
func (w *world) account(between func(Accounting)) {
	var at Accounting
	for done := false; !done; between(at) {
		var err error
		at, _, done, err = w.later(2*keepLog).WithStranded(w.stranded).Account(ctx, at)
		w.must(err)
	}
}

func undisturbed(Accounting) {}

func (w *world) deleteNeighbour() (neighbour string) {
	for n := 0; cellOf(bucket, neighbour) != cellOf(bucket, key); n++ {
		neighbour = fmt.Sprint(n)
	}
	w.must(w.Delete(ctx, bucket, neighbour, Condition{}))
	return neighbour
}

func (w *world) dropRows(keys ...string) {
	for _, key := range keys {
		w.must(w.home().writeAll(ctx, []clientv3.Op{clientv3.OpDelete(key)}))
	}
}

func TestALostObjectGetsItsKeyAfterOtherKeysMarksHaveGone(t *testing.T) {
	w := start(t, 1)
	f, neighbour := w.lose(), w.deleteNeighbour()
	w.account(undisturbed)
	if seen, err := w.home().read(ctx, linearizable, one(markOf(bucket, neighbour))); err != nil || seen.first(0) != nil {
		t.Errorf("the neighbour's mark is kept: %v", err)
	}
	w.wantVacant("after the pass", w.Catalog, f, true)
}

func TestADeleteAfterTheLossOutlivesEveryPass(t *testing.T) {
	w := start(t, 1)
	f := w.lose()
	w.must(w.Delete(ctx, bucket, key, Condition{}))
	for range 3 {
		w.account(undisturbed)
		w.wantVacant("with its reference", w.Catalog, f, false)
	}
	w.dropRows(f.lastReference())
	w.account(undisturbed)
	w.wantVacant("with neither reference nor mark", w.Catalog, f, false)
}

func TestALossAndADeleteBehindAPassKeepTheirMark(t *testing.T) {
	w := start(t, 1)
	w.must(w.later(-time.Minute).Delete(ctx, bucket, key, Condition{}))
	var f Found
	w.account(func(at Accounting) {
		if at.Sweeping {
			f = w.lose()
			w.must(w.Delete(ctx, bucket, key, Condition{}))
		}
	})
	w.wantVacant("after the sweep", w.Catalog, f, false)
}

func TestARecentObjectNeedsNoReferenceToGetItsKey(t *testing.T) {
	w := start(t, 1)
	f := w.lose()
	w.dropRows(f.lastReference())
	w.deleteNeighbour()
	w.wantVacant("after another key's delete", w.Catalog, f, true)
}

func TestADeleteFromBeforeKeysHadMarksIsNotUndone(t *testing.T) {
	w := start(t, 1)
	w.dropRows(exactSinceKey, accountedKey)
	f := w.lose()
	w.must(w.Delete(ctx, bucket, key, Condition{}))
	for range 2 {
		w.account(func(Accounting) { w.wantVacant("during a pass", w.Catalog, f, false) })
	}
}

func TestAnObjectFromBeforeKeysHadMarksGetsItsKeyIfItIsLostLater(t *testing.T) {
	w := start(t, 1)
	w.dropRows(exactSinceKey, accountedKey)
	f := Found{Entry: Entry{Bucket: bucket, Object: w.put(key, "lost")}, Began: w.now()}
	w.deleteNeighbour()
	w.account(undisturbed)
	w.dropRows(objectKey(bucket, key))
	w.wantVacant("after the first pass", w.Catalog, f, true)
}

func TestADeleteOfALostObjectInAFullCatalogIsNotUndone(t *testing.T) {
	w := start(t, 1)
	f := w.lose()
	w.RequireRoom(func(stripe.Group) bool { return true })
	w.must(w.Delete(ctx, bucket, key, Condition{}))
	w.account(undisturbed)
	w.wantVacant("after the delete", w.Catalog, f, false)
}

func (w *world) wantQueued(n int) {
	w.t.Helper()
	if page, _, err := w.Queue(ctx, 0, nil, w.now().Add(3*keepLog), 10); err != nil || len(page) != n {
		w.t.Errorf("%d stripes wait for packing, want %d: %v", len(page), n, err)
	}
}

func TestTheFirstPassQueuesUploadsThatLeftPartsUnused(t *testing.T) {
	w := start(t, 1)
	w.dropRows(exactSinceKey, accountedKey)
	w.image(key)
	w.wantQueued(0)
	w.Catalog = w.WithStranded(func([]stripe.Extent) map[stripe.ID]bool { return map[stripe.ID]bool{{}: true} })
	w.account(undisturbed)
	w.wantQueued(1)
}

func TestASmallObjectThatComesBackIsQueuedForPacking(t *testing.T) {
	w := start(t, 1)
	f := w.lose()
	f.Object.Extents[0].Sharers = 1
	w.wantQueued(0)
	_, err := w.hold().Revive(ctx, f)
	w.must(err)
	w.wantQueued(1)
}
