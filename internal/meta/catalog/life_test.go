package catalog

import (
	"errors"
	"testing"
	"time"
)

func TestWhatABucketOutlives(t *testing.T) {
	const created = 1_000_000
	before, near := fromMillis(created).Add(-time.Minute), fromMillis(created).Add(-time.Second)
	for title, c := range map[string]struct {
		now     Life
		life    int64
		written time.Time
		want    bool
	}{
		"its own, by a slow clock":          {Life{Created: created, Reused: true}, created, before, false},
		"an earlier bucket's":               {Life{Created: created}, created - 1, near, true},
		"a later one's, which was lost":     {Life{Created: created, Ended: true}, created + 1, near, false},
		"its own, once it is deleted":       {Life{Created: created, Ended: true}, created, near, true},
		"those that a restore found":        {Life{Created: created, Guessed: true, Reused: true}, created - 1, before, false},
		"of 0.1.0, long before":             {Life{Created: created, Reused: true}, 0, before, true},
		"of 0.1.0, at about that time":      {Life{Created: created, Reused: true}, 0, near, false},
		"of 0.1.0, under a name of its own": {Life{Created: created}, 0, before, false},
	} {
		if got := c.now.Outlives(c.life, c.written); got != c.want {
			t.Errorf("%s: %t", title, got)
		}
	}
}

func TestAWriteDoesNotOutliveItsBucket(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	a, err := w.Admit(ctx, bucket, "k", Condition{})
	w.must(err)
	w.must(w.DeleteBucket(ctx, bucket))
	w.must(w.CreateBucket(ctx, bucket, false))
	if err := a.Commit(ctx, &Object{Key: "k"}); !errors.Is(err, ErrAbandoned) {
		t.Fatalf("a write that was admitted to the earlier bucket got %v", err)
	}
}
