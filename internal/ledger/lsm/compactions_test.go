package lsm_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

func TestNeitherOpenNorCloseWaitsForACompaction(t *testing.T) {
	const writeTakes = time.Second // and the compaction has over a hundred
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMem()
		db, err := lsm.Open(memory, "db", slog.New(slog.DiscardHandler), &pebble.Options{MemTableSize: 1 << 20, DisableAutomaticCompactions: true, L0StopWritesThreshold: 100})
		must(t, err)
		_, err = write(db, 200)
		must(t, err)
		must(t, db.Flush(t.Context()))
		must(t, db.Close())

		var writes atomic.Int64
		slow := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
				writes.Add(1)
				time.Sleep(writeTakes)
			}
			return nil
		}))
		began := time.Now()
		db, err = open(slow)
		must(t, err)
		opening := time.Since(began)
		time.Sleep(3 * writeTakes)
		began = time.Now()
		must(t, db.Close())
		if closing := time.Since(began); opening > writeTakes || closing > writeTakes || writes.Load() == 0 {
			t.Errorf("it opens in %v and closes in %v, and a compaction has made %d writes", opening, closing, writes.Load())
		}

		db, err = open(memory)
		must(t, err)
		for n := range 200 {
			if value, err := lsm.Get(db, key(n)); value == nil {
				t.Errorf("value %d is missing: %v", n, err)
			}
		}
		must(t, db.Close())
	})
}
