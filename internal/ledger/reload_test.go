package ledger

import (
	"errors"
	"testing"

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
