package catalog

import (
	"fmt"
	"slices"
	"testing"
)

// Every ledger keeps the busiest spaces in memory, so they must not grow with the number of deleted keys.
func TestDeletedKeysLeaveOnlyTheirCellsInMemory(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	others := slices.DeleteFunc(BusiestSpaces(), func(s string) bool { return s == cellSpace || s == secondSpace })
	before := w.count(others...)
	const keys = 20
	for i := range keys {
		w.must(w.Delete(ctx, bucket, w.put(fmt.Sprint(i), "x").Key, Condition{}))
	}
	if marks := w.count(goneSpace); marks != keys {
		t.Fatalf("%d deletes left %d marks", keys, marks)
	}
	if after := w.count(others...); after != before {
		t.Errorf("%d deletes took the rows in memory from %d to %d", keys, before, after)
	}
}
