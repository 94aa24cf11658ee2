package catalog

import "context"

// MayRestamp says that a copy of the admitted key onto itself needs no bytes of its own. With versioning it would be a second owner
// of the same stripes, and a stripe has only one.
func (a *Admission) MayRestamp() bool {
	return a.VersionID == "" && a.Condition.Still != nil
}

// Restamp is such a copy. It gives the version in Condition.Still other properties and a new date, and leaves it its stripes.
// It gives ErrReplaced if the key no longer has that version, or the bucket has versioning now.
func (a *Admission) Restamp(ctx context.Context, p Properties) (next *Object, _ error) {
	s := replacement{c: a.c, bucket: a.bucket, key: a.Condition.Still.Key, cond: a.Condition, lock: p.Lock, creates: EventCopy, keepsStripes: true}
	ch := s.change(func(ctx context.Context, b bucketRecord, seen snapshot) (t txn, err error) {
		if next, err = decodeObject(s.key, seen.first(seenRecord)); err != nil {
			return t, err
		} else if next == nil || b.Versioning != Unversioned {
			return t, ErrReplaced
		}
		next.Headers, next.Tags = p.Headers, p.Tags
		t, err = s.to(ctx, next, b, seen)
		// The labels keep the former headers. So if this record is ever lost, a restore must set the object aside.
		t.then = append(t.then, a.c.markRefused(s.bucket, s.key))
		return t, err
	})
	ch.release = nil
	err := a.c.apply(ctx, ch)
	return next, err
}
