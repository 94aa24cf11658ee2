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

// sender lets go of its memory when it is dropped.
type sender struct {
	storing bool // so it does not wait for its client
	dropped bool
	release func()
}

func (s *sender) Drop() bool {
	s.dropped = !s.storing
	if s.dropped {
		go s.release()
	}
	return s.dropped
}

func TestAKeyThatIsShutOutGetsMemoryFromTheOneThatHoldsMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewShare(6)
		take := func(key string, from *sender, n Need) (err error) {
			from.release, err = s.Take(WithSender(WithKey(t.Context(), key), from), n)
			return err
		}
		old, young, begun, storing, other := new(sender), new(sender), new(sender), &sender{storing: true}, new(sender)
		for _, from := range []*sender{old, young, begun, storing} {
			_ = take("most", from, Need{Bytes: 1, Begun: from == begun})
		}
		_ = take("other", other, Need{Bytes: 2})
		if err := take("other", new(sender), Need{Bytes: 1}); err != ErrOverloaded {
			t.Fatalf("a key that holds some got %v", err)
		}
		for i, victim := range []*sender{young, old, begun} {
			began := time.Now()
			if err := take(string(rune('a'+i)), new(sender), Need{Bytes: 1}); err != nil || !victim.dropped || time.Since(began) != shutOut {
				t.Fatalf("key %d got %v after %v, and the request with least to lose was dropped: %t", i, err, time.Since(began), victim.dropped)
			}
		}
		storing.storing = false
		if err := take("late", new(sender), Need{Bytes: 1}); err != ErrOverloaded || storing.dropped || other.dropped {
			t.Errorf("a key lost its last request, or the next got %v", err)
		}
	})
}
