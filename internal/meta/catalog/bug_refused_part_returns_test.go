package catalog

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// Without one, a restore takes it for the latest part of its number.
func TestARefusedPartHasAVerdict(t *testing.T) {
	bug.Known(t, "refused_part_returns")
	w := start(t, 1)
	c, n := w.witnessed((*call).send)
	w.must(c.Refuse(ctx, stripe.Label{Bucket: bucket, Key: key, Upload: w.upload(key).ID, Part: 1}, w.written(key, 1)[0]))
	if len(n.stored) == 0 {
		t.Error("it has none")
	}
}
