package store

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestASegmentThatRotsKeepsItsNameAlthoughItsMarkFoundNoRoom(t *testing.T) {
	bug.Known(t, "unmarked_segment_rots_unnamed")
	full := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && !strings.Contains(op.Path, indexFolder) {
			return syscall.ENOSPC
		}
		return nil
	})}
	disk, f := vfs.NewCrashableMem(), logSegment(2)
	s := open(t, memDir, options(errorfs.Wrap(disk, full), 1<<30))
	must(t, s.Write(1, logSegment(1)))
	full.On()
	must(t, s.Write(1, f))
	full.Off()
	if got := namedAfter(t, s, disk.CrashClone(vfs.CrashCloneCfg{}), f); got != f.Stripe {
		t.Errorf("it names %v, want %v", got, f.Stripe)
	}
}
