package syncs

import (
	"os"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/base/diskwatch"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

func TestSyncsHangAndAreSlowUntilThePanelSaysOtherwise(t *testing.T) {
	panel, dir := new(disk.Panel), t.TempDir()
	panel.SetHung(true)
	Obey(panel)
	for began := time.Now(); panel.ObeyedBy() != os.Getpid(); time.Sleep(poll) {
		if time.Since(began) > time.Minute {
			t.Skip(CannotHang)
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
