package catalog

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const day = 24 * time.Hour

func (w *world) laterLock(e stripe.Extent) Lock {
	locks, err := w.LaterLocks(ctx, []stripe.Labelled{{Label: stripe.Label{Bucket: bucket, Key: key}, Extent: e}})
	w.must(err)
	return locks[0]
}

func TestALaterLockOutlastsItsRecordUntilItsDate(t *testing.T) {
	t.Parallel()
	w := startLocked(t, Term{})
	o, other, longest := w.put(key, "a"), w.put(key, "b"), retained(Governance, 3*day)
	for _, r := range []Retention{retained(Governance, day), longest, retained(Governance, time.Hour)} {
		w.must(failure(w.SetRetention(ctx, named(o), r, true)))
	}
	w.must(erase(w.Catalog, o, true))
	w.must(w.later(2 * day).Prune(ctx))
	if got := w.laterLock(o.Extents[0]); got.Until != longest.Until || w.count(laterLockSpace, lockExpirySpace) != 2 {
		t.Errorf("it has %+v, in %d rows", got, w.count(laterLockSpace, lockExpirySpace))
	} else if got := w.laterLock(other.Extents[0]); got != (Lock{}) {
		t.Errorf("another version has %+v", got)
	}
	w.must(w.later(4 * day).Prune(ctx))
	if n := w.count(laterLockSpace, lockExpirySpace); n != 0 {
		t.Errorf("%d rows outlast it", n)
	}
}

func TestACopyGetsTheLocksThatItsLabelLacks(t *testing.T) {
	t.Parallel()
	w := startLocked(t, Term{})
	move := func(read *Object) stripe.Extent {
		copied := read.Extents[0]
		copied.Stripe = stripe.NewBlob(0, w.now()).Stripe(0)
		w.must(w.Relocate(ctx, bucket, read, Write{Extents: read.Extents}, []stripe.Extent{copied}))
		return copied
	}
	lookUp := func() *Object {
		o, err := w.Lookup(ctx, bucket, key)
		w.must(err)
		return o
	}
	o, until := w.put(key, "a"), retained(Compliance, day)
	unlocked := lookUp()
	w.must(failure(w.SetRetention(ctx, named(o), until, false)))
	if got := w.laterLock(move(unlocked)); got.Until != until.Until {
		t.Errorf("a copy that was made while it was being locked has %+v", got)
	}
	w.must(failure(w.SetLegalHold(ctx, named(o), HoldOn)))
	w.must(failure(w.SetLegalHold(ctx, named(o), HoldOff)))
	if got := w.laterLock(move(lookUp())); got != (Lock{Hold: HoldOn}) {
		t.Errorf("a copy that was made after a hold was lifted has %+v", got)
	}
}
