package receipts

import (
	"context"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func record(text string) func() []byte { return func() []byte { return []byte(text) } }

func TestTheLastRecordIsThereOnceSaveReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
		f := New(dir, 2, log)
		ctx, stop := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer stop()
		go f.Run(ctx)
		for _, text := range []string{"a long record", "short"} {
			f.Save(1, record(text))
			if again := New(dir, 2, log); string(again.Load(1)) != text || again.Load(0) != nil {
				t.Errorf("saved %q, and loaded %q and %q", text, again.Load(1), again.Load(0))
			}
		}
		saved, _ := os.ReadFile(f.groups[1].path)
		saved[headerBytes] ^= 1
		for _, damaged := range [][]byte{saved, saved[:headerBytes+1], nil} {
			if err := os.WriteFile(f.groups[1].path, damaged, 0o600); err != nil || f.Load(1) != nil {
				t.Errorf("a damaged file gives %q; %v", f.Load(1), err)
			}
		}
	})
}

func TestAHungDiskDelaysFewChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := New(t.TempDir(), 1, slog.New(slog.DiscardHandler))
		ctx, stop := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer stop()
		go f.Run(ctx)
		hung, began := make(chan struct{}), time.Now()
		f.Save(0, func() []byte { <-hung; return nil })
		for range 100 {
			f.Save(0, record("last"))
		}
		if took := time.Since(began); took > 2*longestWait {
			t.Errorf("they took %v", took)
		}
		close(hung)
		synctest.Wait()
		if got := f.Load(0); string(got) != "last" {
			t.Errorf("once the disk is back, it holds %q", got)
		}
	})
}
