package catalog

import "testing"

// This is a stated limit. The same rows are left if its own key was deleted: see TestAnOldDeleteOfALostObjectLooksLikeItsNeighbours.
func TestAnOldObjectWithoutItsReferenceIsSetAsideAfterANeighboursDelete(t *testing.T) {
	w := start(t, 1)
	f := w.lose()
	w.dropRows(f.lastReference())
	w.wantVacant("before any delete", w.Catalog, f, true)
	w.deleteNeighbour()
	w.account(undisturbed)
	w.wantVacant("after another key's mark has gone", w.Catalog, f, false)
}
