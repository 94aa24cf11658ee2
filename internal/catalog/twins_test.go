package catalog

import (
	"maps"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Each test here makes two histories that need different answers, and shows that they leave the same rows.

// lasting gives a group's rows, but for those that pruning removes or that have random names or values.
func (w *world) lasting() map[string]string {
	rows := make(map[string]string)
	w.must(w.home().walkLatest(ctx, span{from: "A", to: "z"}, func(kv *keyValue) error {
		switch string(kv.Key[:1]) {
		case markSpace, logSpace, queueSpace, bucketSpace, copySpace:
		default:
			rows[string(kv.Key)] = string(kv.Value)
		}
		return nil
	}))
	return rows
}

func TestAnOldDeleteOfALostObjectLooksLikeItsNeighbours(t *testing.T) {
	t.Parallel()
	now := time.Now()
	history := func(remove func(*world)) map[string]string {
		w := start(t, 1)
		w.now = func() time.Time { return now }
		f := w.lose()
		w.dropRows(f.lastReference())
		remove(w)
		w.now = func() time.Time { return now.Add(2 * keepLog) }
		for at, done := (Accounting{}), false; !done; {
			var err error
			at, _, done, err = w.Account(ctx, at)
			w.must(err)
		}
		return w.lasting()
	}
	own := history(func(w *world) { w.must(w.Delete(ctx, bucket, key, Condition{})) })
	if others := history(func(w *world) { w.deleteNeighbour() }); len(own) == 0 || !maps.Equal(own, others) {
		t.Errorf("the rows tell them apart:\n%q\n%q", own, others)
	}
}

// twoSharers commits two objects in one stripe, and gives the second's run.
func (w *world) twoSharers(b stripe.Blob) (second Run) {
	for i, key := range []string{"stays", key} {
		e := stripe.Extent{Stripe: b.Stripe(0), Volume: 7, PartSize: 9, Offset: uint32(100 * i), Length: 100, Sharers: 2}
		w.must(w.Commit(ctx, bucket, &Object{Key: key, Size: 100, Extents: []stripe.Extent{e}}, Condition{}))
		second = Run{Name: Name{Bucket: bucket, Key: key}, Extent: e, Overdue: true}
	}
	return second
}

// loseMarks leaves a run as the load of a backup does: with no vacancy and no mark, and with a reference only if it has a record.
func (w *world) loseMarks(r Run) {
	w.dropRows(vacancyKey(r.Extent), cellOf(bucket, r.Name.Key), markOf(bucket, r.Name.Key))
	if w.Peek(ctx, bucket, r.Name.Key) == nil {
		w.dropRows(refKey(r.Extent))
	}
	w.must(w.DistrustMarks(ctx))
}

func TestALossAfterABackupLooksLikeADeleteBeforeIt(t *testing.T) {
	t.Parallel()
	deleted, lost, b := start(t, 1), start(t, 1), stripe.NewBlob(0, time.Now())
	shareClock(deleted.Catalog, lost.Catalog)

	r := deleted.twoSharers(b)
	deleted.must(deleted.Delete(ctx, bucket, key, Condition{}))
	deleted.loseMarks(r)

	lost.loseMarks(lost.twoSharers(b))
	lost.dropRows(objectKey(bucket, key), refKey(r.Extent))

	if a, b := deleted.lasting(), lost.lasting(); len(a) == 0 || !maps.Equal(a, b) {
		t.Errorf("the rows tell them apart:\n%q\n%q", a, b)
	}
}
