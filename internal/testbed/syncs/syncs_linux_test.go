package syncs

import (
	"os"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/regrow-archive/regrow/internal/base/diskwatch"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

func TestSyncsHangAndAreSlowUntilThePanelSaysOtherwise(t *testing.T) {
	panel, dir := new(disk.Panel), t.TempDir()
	// Only the kernel's own word excuses a hook that does not work.
	action := uint32(unix.SECCOMP_RET_USER_NOTIF)
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_GET_ACTION_AVAIL, 0, uintptr(unsafe.Pointer(&action))); errno != 0 {
		t.Skip(CannotHang, errno)
	}
	panel.SetHung(true)
	Obey(panel)
	for began := time.Now(); panel.ObeyedBy() != os.Getpid(); time.Sleep(poll) {
		if time.Since(began) > time.Minute {
			t.Fatal("the panel is not obeyed")
		}
	}
	synced := make(chan error)
	go func() { synced <- diskwatch.Sync(dir) }()
	select {
	case err := <-synced:
		t.Fatalf("a sync ended on a disk that hangs: %v", err)
	case <-time.After(3 * poll):
	}
	panel.SetFactor(10)
	began := time.Now()
	panel.Resume()
	if err := <-synced; err != nil || time.Since(began) < 160*time.Millisecond {
		t.Errorf("on a disk ten times slower it took %v: %v", time.Since(began), err)
	}
}
