package store

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/node/queue"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

func openOnReferenceDisk(t *testing.T) *Store {
	d, err := disk.Open(vfs.NewMem(), disk.Options{Dir: memDir, Size: 1 << 30, Panel: disk.Reference()})
	must(t, err)
	return open(t, memDir, options(d, 1<<30))
}

func TestSmallWritesThatKeepComingTakeAFifthOfTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openOnReferenceDisk(t)
		var writes sync.WaitGroup
		var all []Fragment
		began := time.Now()
		for n := range 1000 {
			f := fragment(1, n, 1, 10<<10)
			all = append(all, f)
			writes.Go(func() {
				if err := s.WriteSmall(anyEpoch, f); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(8 * time.Millisecond)
		}
		writes.Wait()
		if share := s.queue.State().Spent[queue.Client].Seconds() / time.Since(began).Seconds(); share < 0.15 || share > 0.22 {
			t.Errorf("they took %.2f of the disk's time", share)
		}
		wantStored(t, s, all...)
	})
}

func TestASealDoesNotWaitForSmallWritesAndRefusesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openOnReferenceDisk(t)
		must(t, s.Write(1, fragment(2, 2, 1, 100)))      // which makes its file
		s.rounds.underWay[slotOf(1)] = company{count: 1} // so the write has company, and waits for a whole round
		s.rounds.noteCommit(0, time.Second)
		time.Sleep(untilRound(disktime.CopyWrites.Round, time.Second, time.Now()))
		refusal := make(chan error, 1)
		go func() { refusal <- s.WriteSmall(1, fragment(1, 1, 1, 100)) }()
		synctest.Wait()
		must(t, s.Write(1, fragment(2, 1, 1, 100)))
		must(t, s.Seal(1, 2))
		if len(refusal) > 0 {
			t.Error("the small write went first")
		}
		wantErr(t, <-refusal, ErrSealed)
	})
}
