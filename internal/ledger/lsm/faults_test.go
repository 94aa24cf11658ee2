package lsm_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(fs vfs.FS) (*lsm.DB, error) {
	options := &pebble.Options{MemTableSize: 256 << 10, L0CompactionThreshold: 2, L0StopWritesThreshold: 3}
	return lsm.Open(fs, "db", slog.New(slog.DiscardHandler), options)
}

// key spreads its numbers, so that tables overlap.
func key(n int) []byte { return fmt.Appendf(nil, "%d/%d", n%10, n) }

// write says how many of so many values, of 32 KiB each, were acknowledged.
func write(db *lsm.DB, values int) (int, error) {
	for n := range values {
		batch, value := db.NewBatch(), make([]byte, 32<<10)
		rand.Read(value)
		if err := errors.Join(batch.Set(key(n), value, nil), db.Commit(batch, pebble.Sync)); err != nil {
			return n, err
		}
	}
	return values, nil
}

// From each call to the disk on in turn, all fail. Nothing may panic, hang, or be acknowledged and lost.
func TestAFaultAtAnyMomentGivesItsCauseAndLosesNothing(t *testing.T) {
	lacks := map[syscall.Errno]func(errorfs.OpKind) bool{
		syscall.ENOSPC: func(k errorfs.OpKind) bool { return k.ReadOrWrite() == errorfs.OpIsWrite },
		syscall.EMFILE: func(k errorfs.OpKind) bool {
			return k == errorfs.OpCreate || k == errorfs.OpOpen || k == errorfs.OpOpenDir || k == errorfs.OpReuseForWrite || k == errorfs.OpList
		},
	}
	for lack, fails := range lacks {
		for sound, reached := int64(0), true; reached; sound += 1 + sound/40 {
			var calls atomic.Int64
			memory, acknowledged := vfs.NewCrashableMem(), 0
			disk := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if fails(op.Kind) && calls.Add(1) > sound {
					return lack
				}
				return nil
			}))
			var failure error
			for _, values := range []int{40, 0} { // the second start has a log to replay
				db, err := open(disk)
				if err == nil {
					var n int
					n, err = write(db, values)
					acknowledged, err = max(acknowledged, n), errors.Join(err, db.Close())
				}
				failure = errors.Join(failure, err)
			}
			if reached = failure != nil; reached && (!errors.Is(failure, lack) || !lsm.Hindered(failure) || pebble.IsCorruptionError(failure)) {
				t.Fatalf("%v after %d calls gives %v", lack, sound, failure)
			}
			db, err := open(memory.CrashClone(vfs.CrashCloneCfg{}))
			must(t, err)
			for n := range acknowledged {
				if value, err := lsm.Get(db, key(n)); value == nil {
					t.Fatalf("%v after %d calls loses value %d of %d: %v", lack, sound, n, acknowledged, err)
				}
			}
			must(t, db.Close())
		}
	}
}

// Tables take so long that the writer has to wait for them, and then they fail.
func TestAWriterThatIsHeldBackLearnsOfAFullDisk(t *testing.T) {
	for name, soundTables := range map[string]int64{"by a flush": 0, "by a compaction": 2} {
		var tables atomic.Int64
		db, err := open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpCreate || !strings.HasSuffix(op.Path, ".sst") {
				return nil
			} else if n := tables.Add(1); n == soundTables+1 || n > 10 {
				time.Sleep(300 * time.Millisecond)
				return syscall.ENOSPC
			}
			return nil
		})))
		must(t, err)
		if _, err := write(db, 1e4); !lsm.Full(err) || !lsm.Full(db.Close()) {
			t.Errorf("held back %s, it gets %v", name, err)
		}
	}
}

func TestASectorThatCannotBeReadIsDamage(t *testing.T) {
	for _, cause := range []syscall.Errno{syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN} {
		t.Run(cause.Error(), func(t *testing.T) { failedReadIsDamage(t, cause) })
	}
}

func failedReadIsDamage(t *testing.T, cause syscall.Errno) {
	var spoiled atomic.Bool
	db, err := open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if spoiled.Load() && op.Kind == errorfs.OpFileReadAt {
			return cause
		}
		return nil
	})))
	must(t, err)
	_, err = write(db, 1)
	must(t, errors.Join(err, db.Flush(t.Context())))
	spoiled.Store(true)
	if _, err := lsm.Get(db, key(0)); err == nil {
		t.Fatal("the read has not reached the disk")
	}
	if err := db.Use(); !pebble.IsCorruptionError(err) {
		t.Fatalf("the next use gives %v", err)
	}
	if err := db.Close(); !pebble.IsCorruptionError(err) {
		t.Errorf("closing gives %v", err)
	}
}

func TestCompactingEverythingNeedsNoRoomForASecondCopy(t *testing.T) {
	const size, values = 64 << 20, 1300 // which take two thirds of it
	disk := ledgertest.NewSmallDisk(vfs.NewMem(), size)
	key := func(n int) []byte { return fmt.Appendf(nil, "%05d", n*797%values) }
	db, err := open(disk)
	must(t, err)
	for n := range values {
		batch, value := db.NewBatch(), make([]byte, 32<<10)
		rand.Read(value)
		must(t, errors.Join(batch.Set(key(n), value, nil), db.Commit(batch, pebble.NoSync)))
	}
	must(t, errors.Join(db.Flush(t.Context()), db.CompactAll(t.Context(), size/64)))
	full := disk.Used()
	for n := 0; n < values; n += 10 {
		must(t, db.Delete(key(n), pebble.NoSync))
	}
	must(t, errors.Join(db.Flush(t.Context()), db.CompactAll(t.Context(), size/64), db.Close()))
	if now := disk.Used(); now > full/20*19 {
		t.Errorf("%d bytes are left of %d", now, full)
	}
}
