package catalog

import "testing"

func TestASettingWhoseCallerDiedHoldsOnceItIsListed(t *testing.T) {
	t.Parallel()
	w := start(t, 3)
	versioned := func() (groups int) {
		for _, g := range w.groups {
			seen, err := g.read(ctx, linearizable, one(copySpace+bucket))
			w.must(err)
			if copied, _ := decodeBucket(seen.first(0)); copied.Versioning == Enabled {
				groups++
			}
		}
		return groups
	}
	b, err := w.readBucket(ctx, bucket)
	w.must(err)
	_, err = w.advance(ctx, bucket, b, func(b *bucketRecord) { b.Versioning = Enabled })
	if w.must(err); versioned() != 1 {
		t.Errorf("the record has changed, and %d copies with it", versioned())
	}
	listed, err := w.Buckets(ctx)
	if w.must(err); listed[0].Versioning != Enabled || versioned() != 3 {
		t.Errorf("the list has %q, which holds in %d of 3 groups", listed[0].Versioning, versioned())
	}
}
