package catalog

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestAnOldObjectNeedsNoReferenceToGetItsKey(t *testing.T) {
	bug.Known(t, "object_without_reference_is_set_aside")
	w := start(t, 1)
	f := w.lose()
	w.dropRows(f.lastReference())
	w.deleteNeighbour()
	w.account(undisturbed)
	w.wantVacant("after another key's mark has gone", w.Catalog, f, true)
}
