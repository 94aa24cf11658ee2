package ledger

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestAllLedgersReloadWithNoRoomForTwoStores(t *testing.T) {
	bug.Known(t, "damaged_ledgers_have_no_room_to_reload")
	simulateVault(t, func(t *testing.T, v *vault) {
		v.checkpointed()
		v.halt(v.machines...)
		for _, m := range v.machines {
			must(t, condemn(m.config))
			disk := ledgertest.NewSmallDisk(m.config.FS, 0)
			disk.Size.Store(disk.Used() + 200<<10)
			m.config.FS = disk
		}
		v.start(v.machines...)
		time.Sleep(10 * time.Second) // for dozens of tries
		for _, m := range v.machines {
			if m.running.Load() == nil {
				t.Fatalf("ledger %v has not started", m.config.Self)
			}
		}
		v.verify(v.machines...)
	})
}
