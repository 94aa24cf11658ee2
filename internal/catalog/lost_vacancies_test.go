package catalog

import (
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestASmallObjectFromABackupNeedsNoReferenceToBeNamed(t *testing.T) {
	t.Parallel()
	heldBack := func(w *world, at time.Duration) {
		rows, err := HoldBack(func(prefix string) (rows []*mvccpb.KeyValue, _ error) {
			err := w.home().walk(ctx, 0, under(prefix), func(kv *keyValue) error { rows = append(rows, kv); return nil })
			return rows, err
		}, time.Now().Add(at))
		w.must(err)
		w.must(w.home().writeAll(ctx, puts(rows)))
	}
	oldBackup := func(w *world) { w.must(w.home().writeAll(ctx, puts(HeadRows(0, 1, nil, nil, time.Now(), time.Now())))) }
	for name, c := range map[string]struct {
		age   time.Duration // of its stripe, at the last change that was kept
		lose  func(*world)
		named bool
	}{
		"a backup":                    {day, func(w *world) { heldBack(w, 0) }, true},
		"two, and a loss of the map":  {day, func(w *world) { heldBack(w, 0); heldBack(w, day); w.must(w.later(2 * day).DistrustMarks(ctx)) }, true},
		"one while it was packed":     {time.Hour, func(w *world) { heldBack(w, 0) }, false},
		"one with no vacancies":       {day, oldBackup, false},
		"that, and then one with all": {day, func(w *world) { oldBackup(w); heldBack(w, day) }, false},
	} {
		w := start(t, 1)
		r := w.twoSharers(stripe.NewBlob(0, w.now().Add(-c.age)))
		c.lose(w)
		w.dropRows(objectKey(bucket, key), refKey(r.Extent))
		var short []stripe.Extent
		for at, done := (Accounting{}), false; !done; {
			var more []stripe.Extent
			var err error
			at, more, done, err = w.Account(ctx, at)
			w.must(err)
			short = append(short, more...)
		}
		lost, err := w.LostAmong(ctx, []Run{r})
		if w.must(err); (len(short) == 1) != c.named || (len(lost) == 1) != c.named {
			t.Errorf("after %s, %d stripes are short of an owner, and %d objects are named", name, len(short), len(lost))
		}
	}
}
