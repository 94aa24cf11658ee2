package consensus

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// This is TestAnOldDiskCannotOutvoteTheOnlyOtherCopy with no start. A twin of the world stands for the copy of the machine.
func TestALedgerThatGoesBackWithItsMemoryCannotOutvoteTheOnlyOtherCopy(t *testing.T) {
	bug.Known(t, "restored_memory_forgets_votes")
	w, old := serving(t, 3, 0), serving(t, 3, 0).ledgers[1]
	a, b, c := w.three()
	w.isolate(a, b)
	deafen(true, c)
	w.mustServe(a)

	clear(w.cut)
	w.isolate(a)
	b.Machine, b.disk, b.forgot = old.Machine, old.disk, true
	moveTo(new(history), b, c)
	deafen(false, c)
	w.mustWait(b, c)
}
