package store

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Writes with random deadlines meet a seal and then a Close. The bubble fails if a write is never answered, or a round outlives the store.
func TestRoundsKeepToSealsAndConfirmOnlyWhatIsDurable(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 2))
			upTo := func(ms int) time.Duration { return time.Duration(random.IntN(ms)) * time.Millisecond }
			s, _ := openOnDisk(t, memory)
			var writes sync.WaitGroup
			var mu sync.Mutex
			var confirmed []Fragment
			for n := range 80 {
				after, limit := upTo(1500), upTo(600)
				writes.Go(func() {
					time.Sleep(after)
					ctx, cancel := context.WithTimeout(t.Context(), limit)
					defer cancel()
					f, write := fragment(1+n%2, n, 1, 5000), func(f Fragment) error { return s.WriteSmall(1, f) }
					if n%2 == 0 {
						write = func(f Fragment) error { return s.WriteLarge(ctx, 1, f) }
					}
					if write(f) == nil {
						mu.Lock()
						defer mu.Unlock()
						confirmed = append(confirmed, f)
					}
				})
			}
			time.Sleep(upTo(1000))
			must(t, s.Seal(1, 2))
			sealed := s.Slot(slotOf(1)).Digest
			time.Sleep(upTo(600))
			if s.Slot(slotOf(1)).Digest != sealed {
				t.Errorf("seed %d: a write landed after the seal", seed)
			}
			must(t, s.Close())
			writes.Wait()
			synctest.Wait()
			if w := &s.rounds; w.total+len(w.underWay)+len(w.open) != 0 {
				t.Errorf("seed %d: %d writes, %d slots and %d rounds are left", seed, w.total, len(w.underWay), len(w.open))
			}
			wantStored(t, open(t, memDir, options(memory.CrashClone(vfs.CrashCloneCfg{}), 1<<30)), confirmed...)
		})
	}
}
