package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

func TestADamagedLedgerReloadsWithNoRoomForTwoStores(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		m := v.machines[3]
		v.checkpointed()
		v.halt(m)
		must(t, condemn(m.config, false))
		disk := ledgertest.NewSmallDisk(m.config.FS, 0)
		disk.Size.Store(disk.Used() + 200<<10)
		m.config.FS = disk
		config := m.config
		config.Peers = v.machines[0] // since a machine reaches the others only while its ledger runs
		if _, err := Start(t.Context(), config); !lsm.Full(err) {
			t.Fatalf("the first start gives %v", err)
		}
		l, err := Start(t.Context(), config)
		must(t, err)
		must(t, errors.Join(l.store.Verify(t.Context()), l.Close()))
		v.start(m)
		v.verify(m)
	})
}

func TestAllLedgersReloadWithNoRoomForTwoStores(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		v.checkpointed()
		v.halt(v.machines...)
		for _, m := range v.machines {
			must(t, condemn(m.config, false))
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

func TestALedgerWithNoRoomKeepsItsFolderWhileTheArchiveCannotBeRead(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		m := v.machines[3]
		v.checkpointed()
		v.mustWrite(m, "v")
		v.halt(v.machines...)
		segments := v.segments()
		v.lose(segments[:len(segments)-1]...)
		must(t, condemn(m.config, false))
		disk := ledgertest.NewSmallDisk(m.config.FS, 0)
		used := disk.Used()
		disk.Size.Store(used + 200<<10)
		m.config.FS = disk
		if _, err := Start(t.Context(), m.config); !lsm.Full(err) || disk.Used() != used {
			t.Errorf("it has %d of its %d bytes, and gives %v", disk.Used(), used, err)
		}
	})
}
