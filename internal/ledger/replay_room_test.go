package ledger

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// The archive's log is twice as large as the disk, and has no checkpoint yet. The catalog is small, since one key is rewritten.
func TestAReplayNeedsNoMoreRoomThanRunningDoes(t *testing.T) {
	const diskBytes, valueBytes = 12 << 20, 64 << 10
	for _, folder := range []string{"old", "empty", "condemned"} {
		t.Run(folder, func(t *testing.T) {
			simulateVault(t, func(t *testing.T, v *vault) {
				m, writer := v.machines[3], v.machines[0]
				v.mustWrite(writer, "first")
				v.halt(m)
				noise, source := make([]byte, valueBytes), rand.NewChaCha8([32]byte{})
				for range 2 * diskBytes / valueBytes {
					source.Read(noise)
					_, err := writer.ledger().Commit(t.Context(), kv.Command{Txn: ledgertest.Txn(ledgertest.Put("rewritten", string(noise)))})
					must(t, err)
				}
				v.mustWrite(writer, "last")
				switch folder {
				case "empty":
					m.config.FS = vfs.NewCrashableMem()
				case "condemned":
					must(t, condemn(m.config, false))
				}
				m.config.FS, m.config.LogBytes = ledgertest.NewSmallDisk(m.config.FS, diskBytes), diskBytes/16
				l, err := Start(t.Context(), m.config) // which cannot reach the others
				must(t, err)
				if bytes := l.log.Bytes(); bytes > 2*m.config.LogBytes+segmentBytes { // the last segment is kept whole
					t.Errorf("its log has %d bytes", bytes)
				}
				must(t, errors.Join(l.store.Verify(t.Context()), l.Close()))
				v.start(m)
				v.verify(m)
				if got, want := m.versions("rewritten"), int64(2*diskBytes/valueBytes); got != want {
					t.Errorf("the key has %d versions, want %d", got, want)
				}
			})
		})
	}
}

func TestAReloadOutlastsTheMergingOfItsSegments(t *testing.T) {
	simulateVault(t, func(t *testing.T, v *vault) {
		m := v.machines[3]
		v.checkpointed()
		v.destroy(m)
		for range 5 {
			v.mustWrite(v.machines[0], "v")
		}
		config := m.config
		var slow sync.Once
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpMkdirAll && strings.Contains(op.Path, loadingFolder) {
				slow.Do(func() { time.Sleep(3 * tidyEvery) })
			}
			return nil
		}))
		l, err := Start(t.Context(), config)
		must(t, err)
		must(t, l.Close())
		v.start(m)
		v.verify(m)
	})
}
