package ledger

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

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
