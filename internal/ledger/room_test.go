package ledger

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

func TestADamagedLedgerReloadsWithNoRoomForTwoStores(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		m := v.machines[3]
		v.checkpointed()
		v.halt(m)
		must(t, condemn(m.config))
		disk := ledgertest.NewSmallDisk(m.config.FS, 0)
		disk.Size.Store(disk.Used() + 200<<10)
		m.config.FS = disk
		if _, err := Start(t.Context(), m.config); !lsm.Full(err) {
			t.Fatalf("the first start gives %v", err)
		}
		l, err := Start(t.Context(), m.config)
		must(t, err)
		must(t, errors.Join(l.store.Verify(t.Context()), l.Close()))
		v.start(m)
		v.verify(m)
	})
}

func TestALedgerWithABadSectorReloadsItsStore(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		m := v.machines[3]
		v.checkpointed()
		v.halt(m)
		var spoiled atomic.Bool
		m.config.FS = errorfs.Wrap(m.config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch {
			case op.Kind == errorfs.OpRemoveAll && strings.HasSuffix(op.Path, StoreFolder):
				spoiled.Store(false)
			case op.Kind == errorfs.OpFileReadAt && spoiled.Load() && strings.Contains(op.Path, StoreFolder):
				return syscall.EIO
			}
			return nil
		}))
		v.start(m)
		v.await(m)
		spoiled.Store(true)
		if _, _, err := get(m.ledger().store, v.acked[0]); err == nil {
			t.Fatal("the read has not reached the disk")
		}
		v.mustWrite(v.machines[0], "v")
		eventually(t, "the store was replaced", func() bool { return !spoiled.Load() })
		v.verify(m)
	})
}
