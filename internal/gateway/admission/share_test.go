package admission

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestKeysThatNeverLetGoLeaveMemoryForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewShare(64)
		for key, want := range []int{48, 12, 3, 1} {
			for got := 0; ; got++ {
				began := time.Now()
				if _, err := s.Take(WithKey(t.Context(), string(rune('a'+key))), Need{Bytes: 1}); err == nil {
					continue
				} else if err != ErrOverloaded || got != want || time.Since(began) != standstill {
					t.Fatalf("key %d got %d, want %d, and then %v after %v", key, got, want, err, time.Since(began))
				}
				break
			}
		}
	})
}

func TestALongQueueThatMovesRefusesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewShare(8)
		var all sync.WaitGroup
		for i := range 500 {
			all.Go(func() {
				release, err := s.Take(WithKey(t.Context(), string(rune('a'+i%3))), Need{Bytes: 1 + i%10})
				if err != nil {
					t.Error(err)
					return
				}
				time.Sleep(time.Second)
				release()
			})
		}
		all.Wait()
		if s.free != s.size || len(s.holders) > 0 {
			t.Errorf("%d bytes are free, and %d keys are left", s.free, len(s.holders))
		}
	})
}

func TestAnUploadThatHasBegunWaitsUntilItsClientGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, told := NewShare(8), false
		release, _ := s.Take(t.Context(), Need{Bytes: 8, Before: func() { t.Error("it did not have to wait") }})
		ctx, cancel := context.WithTimeout(t.Context(), 10*standstill)
		defer cancel()
		if _, err := s.Take(ctx, Need{Bytes: 1, Begun: true, Before: func() { told = true }}); !errors.Is(err, context.DeadlineExceeded) || !told {
			t.Errorf("got %v; told of the wait: %t", err, told)
		}
		release()
		if s.free != s.size || len(s.holders) > 0 {
			t.Errorf("%d bytes are free, and %d keys are left", s.free, len(s.holders))
		}
	})
}
