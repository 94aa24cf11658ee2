package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// docs/metadata.md: a delete leaves a small record for six hours. docs/reclaim.md: a PUT may take seven days.
func TestOneSlowWriteDoesNotKeepEveryonesRecordsForAWeek(t *testing.T) {
	bug.Known(t, "slow_put_stops_pruning")
	t.Parallel()
	const deletes, age = 200, 6 * 24 * time.Hour
	for name, renewed := range map[string]bool{"with no slow write": false, "beside a slow write": true} {
		t.Run(name, func(t *testing.T) {
			w := start(t, 1)
			slow := w.object("slow", "", 1)
			others := w.later(time.Second)
			for i := range deletes {
				o := w.object(fmt.Sprint("other", i), "", 1)
				o.Extents[0].Stripe = stripe.NewBlob(0, others.now()).Stripe(0)
				w.must(others.Commit(ctx, bucket, o, Condition{}))
				w.must(others.Delete(ctx, bucket, o.Key, Condition{}))
				w.wantDead(others, ids(o.Extents), ids(o.Extents))
			}
			if renewed {
				w.must(w.later(age).Renew(ctx, slow.Extents[0].Stripe.Blob()))
			}
			w.must(w.later(age + time.Minute).Prune(ctx))
			if left := w.count(markSpace, refSpace, bundleSpace); left > 10 {
				t.Errorf("six days after %d objects were deleted and freed, %d of their records are left", deletes, left)
			}
			if renewed {
				w.must(w.Commit(ctx, bucket, slow, Condition{}))
			}
		})
	}
}
