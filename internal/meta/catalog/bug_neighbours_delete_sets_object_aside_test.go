package catalog

import (
	"fmt"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestALostObjectGetsItsKeyWhateverElseWasDeleted(t *testing.T) {
	bug.Known(t, "neighbours_delete_sets_object_aside")
	w := start(t, 1)
	f, neighbour := w.lose(), "0"
	for n := 0; cellOf(bucket, neighbour) != cellOf(bucket, key); n++ {
		neighbour = fmt.Sprint(n)
	}
	w.put(neighbour, "other")
	w.must(w.Delete(ctx, bucket, neighbour, Condition{}))
	w.wantVacant("after another key's delete", w.Catalog, f, true)
}
