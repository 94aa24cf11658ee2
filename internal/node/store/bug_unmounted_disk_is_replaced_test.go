package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A disk that is unmounted under a running node leaves its mount point behind: an empty folder on the system's disk.
// That is not the store's folder. It has neither its lock nor its owner's mark, and whatever is written there is hidden
// when the disk is mounted again. So the store must say that its disk has failed, and acknowledge nothing.
func TestAStoreDoesNotMoveToTheMountPointOfItsDisk(t *testing.T) {
	bug.Known(t, "unmounted_disk_is_replaced")
	dir := filepath.Join(t.TempDir(), "node")
	s := open(t, dir, options(nil, 8<<20))
	old, later := fragment(1, 1, 1, 5000), fragment(2, 2, 1, 5000)
	must(t, s.Write(0, old))
	must(t, settle(s))

	must(t, os.Rename(dir, dir+".unmounted"))
	must(t, os.Mkdir(dir, 0o700))
	s.Probe(true) // as the node does every second
	if s.Unreadable() == nil && s.Usage().Failed == nil {
		t.Error("the disk is gone, and the store reports no failure")
	}
	acknowledged := s.Write(0, later) == nil
	if stray, _ := filepath.Glob(filepath.Join(dir, "*.seg")); acknowledged && len(stray) > 0 {
		t.Errorf("a fragment was acknowledged, and lies on the disk under the mount point: %s", filepath.Base(stray[0]))
	}
}
