package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A folder that is unmounted or moved makes every file "not exist". That says nothing of the fragments in it: like
// a loose cable, it must not be taken for the loss of everything behind it.
func TestAFolderThatIsAwayForAMomentCostsNoFragment(t *testing.T) {
	bug.Known(t, "folder_away")
	dir := filepath.Join(t.TempDir(), "node")
	f := fragment(1, 1, 1, 5000)
	s := open(t, dir, options(nil, 8<<20))
	must(t, s.Write(0, f))
	x := s.index.Load()
	must(t, x.use(x.flush))
	wantStored(t, s, f) // so that the index has its table open, as in any node that has run for a while

	must(t, os.Rename(dir, dir+".away"))
	if _, err := s.Manifest(f.Slot, f.Stripe); err == nil { // as a client, a repair or the scrub would
		t.Fatal("a fragment was read from a folder that is not there")
	}
	if s.Probe(true); s.Unreadable() == nil {
		t.Error("the store does not know that its disk is away")
	}
	must(t, os.Rename(dir+".away", dir))
	s.Probe(true)
	must(t, s.Unreadable())
	must(t, settle(s))

	if segments, _ := filepath.Glob(filepath.Join(dir, "*.seg")); len(segments) == 0 {
		t.Error("the store has removed the file of a sound fragment")
	}
	wantStored(t, s, f)
}
