package queue

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const sliceTime = 10 * time.Millisecond

// arm is a disk that serves one call at a time, in order of arrival.
type arm chan struct{}

func (a arm) takes(d time.Duration) func() error {
	return func() error {
		a <- struct{}{}
		time.Sleep(d)
		<-a
		return nil
	}
}

// stream takes turns of sixteen slices until ctx ends.
func stream(ctx context.Context, q *Queue, p Priority, slice func() error) {
	for ctx.Err() == nil {
		turn, err := q.Take(ctx, p)
		for i := 0; err == nil && i < 16; i++ {
			err = turn.Slice(SliceBytes, slice)
		}
		turn.End()
	}
}

// run keeps the loops going for a virtual time, and gives each class's share of it.
func run(q *Queue, d time.Duration, loops ...func(context.Context)) (shares [classes]float64) {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	defer cancel()
	var wg sync.WaitGroup
	for _, loop := range loops {
		wg.Go(func() { loop(ctx) })
	}
	wg.Wait()
	for class, spent := range q.State().Spent {
		shares[class] = spent.Seconds() / d.Seconds()
	}
	return shares
}

func TestAClientWaitsForOneSliceAtMostAndRepairGetsAllTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, disk := New(0), make(arm, 1)
		repair := func(ctx context.Context) { stream(ctx, q, Priority{Class: Repair}, disk.takes(sliceTime)) }
		var longest time.Duration
		shares := run(q, time.Minute, repair, repair, repair, func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(37 * time.Millisecond) {
				start := time.Now()
				_ = q.Do(ctx, Client, 0, func() error { return errors.Join(disk.takes(8*time.Millisecond)(), disk.takes(8*time.Millisecond)()) })
				longest = max(longest, time.Since(start)-16*time.Millisecond)
			}
		})
		if longest > sliceTime || shares[Client] < 0.2 || shares[Client]+shares[Repair] < 0.99 {
			t.Errorf("a client waited for %v, and the shares are %.2f", longest, shares)
		}
	})
}

func TestAReadPassesALargeWriteThatWaitsForASlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, disk, start := New(0), make(arm, 1), time.Now()
		var wrote, read time.Duration
		run(q, time.Second, func(ctx context.Context) {
			stream(ctx, q, Priority{Repair, 6}, disk.takes(sliceTime))
		}, func(ctx context.Context) {
			time.Sleep(time.Millisecond)
			_ = q.Write(ctx, 0, disk.takes(30*time.Millisecond))
			wrote = time.Since(start)
		}, func(ctx context.Context) {
			time.Sleep(2 * time.Millisecond)
			_ = q.Do(ctx, Client, 0, disk.takes(8*time.Millisecond))
			read = time.Since(start)
		})
		if read != sliceTime+8*time.Millisecond || wrote != read+30*time.Millisecond {
			t.Errorf("the read ended after %v, and the write after %v", read, wrote)
		}
	})
}

func TestLargeWritesGetTheirShareOfADiskThatIsOverloaded(t *testing.T) {
	for _, p := range []Priority{{Repair, 1}, {Repair, 6}, {Class: Upkeep}} {
		synctest.Test(t, func(t *testing.T) {
			q, disk, writes := New(0), make(arm, 1), 0
			const readers = 2 * depth
			shares := run(q, time.Minute, append(clients(q, readers, disk.takes(sliceTime)), func(ctx context.Context) {
				stream(ctx, q, p, disk.takes(sliceTime))
			}, func(ctx context.Context) {
				for q.Write(ctx, 0, disk.takes(sliceTime)) == nil {
					writes++
				}
			})...)
			if fair := shares[Client] * float64(time.Minute/sliceTime) / (readers + 1); float64(writes) < 0.7*fair {
				t.Errorf("beside %v there were %d writes, where each client had %.0f calls", p, writes, fair)
			}
		})
	}
}

func TestNobodyStarves(t *testing.T) {
	for _, c := range []struct {
		name    string
		clients int
		least   [classes]float64
	}{
		{"under repair", 0, [classes]float64{Repair: 0.9, Recode: 0.04, Upkeep: 0.008}},
		{"under clients", 2, [classes]float64{Client: 0.75, Repair: 0.18, Recode: 0.002, Upkeep: 0.0005}},
	} {
		synctest.Test(t, func(t *testing.T) {
			q, disk := New(0), make(arm, 1)
			var loops []func(context.Context)
			for _, class := range []Class{Repair, Repair, Recode, Upkeep} {
				loops = append(loops, func(ctx context.Context) { stream(ctx, q, Priority{class, 6}, disk.takes(sliceTime)) })
			}
			for range c.clients {
				loops = append(loops, func(ctx context.Context) {
					for ctx.Err() == nil {
						_ = q.Do(ctx, Client, 0, disk.takes(sliceTime))
					}
				})
			}
			shares := run(q, 10*time.Minute, loops...)
			for class, least := range c.least {
				if shares[class] < least {
					t.Errorf("%s, the shares are %.3f, and should be at least %.3f", c.name, shares, c.least)
				}
			}
		})
	}
}

func clients(q *Queue, n int, call func() error) []func(context.Context) {
	return slices.Repeat([]func(context.Context){func(ctx context.Context) {
		for ctx.Err() == nil {
			_ = q.Do(ctx, Client, 1, call)
		}
	}}, n)
}

func TestRepairKeepsItsShareHoweverManyClientsThereAre(t *testing.T) {
	for margin, want := range map[int]float64{9: 0.2, 4: 0.2, 2: 0.33, 1: 0.5, -1: 0.5} {
		for _, n := range []int{2, 10, 500} {
			synctest.Test(t, func(t *testing.T) {
				q, disk := New(0), make(arm, 1)
				repair := func(ctx context.Context) { stream(ctx, q, Priority{Repair, margin}, disk.takes(28*time.Millisecond)) }
				shares := run(q, time.Minute, append(clients(q, n, disk.takes(sliceTime)), repair, repair)...)
				if math.Abs(shares[Repair]-want) > 0.01 || shares[Client]+shares[Repair] < 0.99 {
					t.Errorf("at margin %d with %d clients, the shares are %.3f", margin, n, shares)
				}
				if took := q.State().Latency; took > 2*sliceTime {
					t.Errorf("with %d clients, a disk that serves one in %v is said to take %v", n, sliceTime, took)
				}
			})
		}
	}
}

func TestWorkWhoseCallerHasGoneIsDroppedAndAHealerDoesNotWaitForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, disk := New(0), make(arm, 1)
		ctx, leave := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		for range 1000 {
			wg.Go(func() { _ = q.Do(ctx, Client, 0, disk.takes(sliceTime)) })
		}
		synctest.Wait()
		start := time.Now()
		_ = q.Do(t.Context(), Repair, 0, disk.takes(sliceTime))
		sealed := time.Since(start)
		leave()
		if wg.Wait(); sealed > 40*sliceTime || time.Since(start) > 80*sliceTime {
			t.Errorf("a seal took %v, and the disk worked for %v", sealed, time.Since(start))
		}
	})
}

// A sync on a file system that others share can take seconds, while reads go on beside it.
func TestOneLongCallEarnsRepairNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(0)
		takes := func(d time.Duration) func() error { return func() error { time.Sleep(d); return nil } }
		repair := func(ctx context.Context) { stream(ctx, q, Priority{Repair, 6}, takes(sliceTime)) }
		run(q, 10*time.Second, append(clients(q, 1, takes(5*time.Second)), repair, func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(77 * time.Millisecond) {
				start := time.Now()
				if _ = q.Do(ctx, Client, 0, takes(0)); time.Since(start) > 2*sliceTime {
					t.Errorf("a read waited for %v", time.Since(start))
				}
			}
		})...)
	})
}

func TestTurnsGoByClassThenMarginThenArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(0)
		for range 8 {
			q.NoteRead(SliceBytes, time.Second)
		}
		first, _ := q.Take(t.Context(), Priority{Class: Repair})
		served := make(chan int, 6)
		for i, p := range []Priority{{Class: Upkeep}, {Repair, 9}, {Class: Recode}, {Repair, 8}, Install, {Repair, 8}} {
			go func() {
				turn, _ := q.Take(t.Context(), p)
				served <- i
				turn.End()
			}()
			synctest.Wait()
		}
		first.End()
		synctest.Wait()
		if len(served) != 5 {
			t.Errorf("served %d at once, although upkeep should wait for a lull in repair", len(served))
		}
		var order []int
		for range cap(served) {
			order = append(order, <-served)
		}
		if want := []int{4, 3, 5, 1, 2, 0}; !slices.Equal(order, want) {
			t.Errorf("served in the order %v, want %v", order, want)
		}
	})
}

func TestRepairBreaksOffTheScrubAtTheNextSlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, disk := New(0), make(arm, 1)
		run(q, time.Second, func(ctx context.Context) { stream(ctx, q, Priority{Class: Upkeep}, disk.takes(sliceTime)) },
			func(ctx context.Context) {
				time.Sleep(sliceTime / 2)
				start := time.Now()
				turn, _ := q.Take(ctx, Priority{Class: Repair})
				if turn.End(); time.Since(start) > sliceTime {
					t.Errorf("repair waited for %v", time.Since(start))
				}
			})
	})
}

func TestAWaitThatIsGivenUpHoldsNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(0)
		first, _ := q.Take(t.Context(), Install)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := q.Take(ctx, Install); err == nil {
			t.Fatal("two turns at once")
		}
		first.End()
		if _, err := q.Take(t.Context(), Priority{Class: Upkeep}); err != nil {
			t.Fatal(err)
		}
	})
}

func TestADiskSeeksIfMostOfItsRunsAreSlow(t *testing.T) {
	q := New(0)
	for i := range 32 {
		q.NoteRead(SliceBytes, []time.Duration{time.Second, time.Millisecond, time.Millisecond}[i%3])
	}
	if q.State().Seeks {
		t.Error("a fast disk on a starved machine is taken for a spinning one")
	}
	for range 8 {
		q.NoteRead(SliceBytes, 20*time.Millisecond)
	}
	if !q.State().Seeks {
		t.Error("a spinning disk is taken for a fast one")
	}
}

func TestTheRateIsWhatTheDiskKeepsUp(t *testing.T) {
	const ms, mb = time.Millisecond, 4e6
	for name, c := range map[string]struct {
		took func(i int) time.Duration
		want float64
	}{
		"bursts and waits": {func(i int) time.Duration { return []time.Duration{4 * ms, 4 * ms, 4 * ms, 148 * ms}[i%4] }, 100e6},
		"one stall":        {func(i int) time.Duration { return 20*ms + time.Duration(i/99)*time.Minute }, 175e6},
		"slow long ago":    {func(i int) time.Duration { return []time.Duration{80 * ms, 20 * ms}[min(i/30, 1)] }, 200e6},
	} {
		q := New(0)
		for i := range 100 {
			q.NoteRead(mb, c.took(i))
		}
		if rate := q.State().Rate; rate < 0.99*c.want || rate > 1.01*c.want {
			t.Errorf("%s: %.0f bytes a second, want %.0f", name, rate, c.want)
		}
	}
}

func TestAHungDiskIsToldFromABusyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, disk := New(0), make(arm, 1)
		for range maxCalls {
			go q.Do(t.Context(), Client, 0, disk.takes(sliceTime))
		}
		synctest.Wait()
		if err := q.Do(t.Context(), Client, 0, nil); !errors.Is(err, ErrBusy) {
			t.Errorf("one call too many: %v", err)
		}
		time.Sleep(5 * time.Second)
		if stalled := q.State().Stalled; stalled > sliceTime {
			t.Errorf("a disk with a long queue has stalled for %v", stalled)
		}
		time.Sleep(time.Minute)

		hung := make(chan struct{})
		defer close(hung)
		go q.Do(t.Context(), Client, 0, func() error { <-hung; return nil })
		_ = q.Do(t.Context(), Client, 0, func() error { time.Sleep(5 * time.Second); return context.Canceled })
		_ = q.Do(t.Context(), Client, 0, func() error { return nil }) // from the page cache
		if stalled := q.State().Stalled; stalled != 5*time.Second {
			t.Errorf("a hung disk has stalled for %v", stalled)
		}
		time.Sleep(stuckAfter)
		_ = q.Do(t.Context(), Client, 0, disk.takes(sliceTime))
		if stalled := q.State().Stalled; stalled < 5*time.Second {
			t.Errorf("with one call stuck for good, the disk has stalled for %v", stalled)
		}
	})
}

func TestWritesThatEndTogetherDoNotLookLikeAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, disk := New(0), make(arm, 1)
		_ = q.Do(t.Context(), Client, 0, func() error {
			for range 30 {
				_ = q.Step(0, disk.takes(200*time.Millisecond))
			}
			if stalled := q.State().Stalled; stalled > 0 {
				t.Errorf("it has stalled for %v", stalled)
			}
			return nil
		})
	})
}

// Erasing after many deletes is one turn of thousands of short calls.
func TestATurnThatWasOwedGivesWayAfterOneRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, disk := New(0), make(arm, 1)
		var mu sync.Mutex // when ctx ends, both workers return from Take at once, and neither has the turn
		var longest time.Duration
		repair := func(ctx context.Context) {
			for ctx.Err() == nil {
				start := time.Now()
				turn, _ := q.Take(ctx, Priority{Class: Repair})
				mu.Lock()
				longest = max(longest, time.Since(start))
				mu.Unlock()
				_ = turn.Slice(0, disk.takes(sliceTime))
				turn.End()
			}
		}
		shares := run(q, 5*time.Minute, repair, repair, func(ctx context.Context) {
			time.Sleep(time.Second)
			turn, err := q.Take(ctx, Priority{Class: Upkeep})
			defer turn.End()
			for err == nil {
				err = turn.Slice(0, disk.takes(sliceTime))
			}
		})
		if longest > owedTurn+2*sliceTime || shares[Upkeep] < 0.008 {
			t.Errorf("repair waited for %v, and the shares are %.3f", longest, shares)
		}
	})
}

func TestAProbeThatReadsNothingHidesNoHungCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(0)
		go q.Do(t.Context(), Client, 1, func() error { <-t.Context().Done(); return nil })
		for range 20 {
			time.Sleep(time.Second)
			_ = q.Do(t.Context(), Upkeep, 0, func() error { time.Sleep(5 * leastAccess); return nil })
		}
		if stalled := q.State().Stalled; stalled < 20*time.Second {
			t.Errorf("after 20 s the disk has stalled for %v", stalled)
		}
	})
}

func TestAProbeBehindALongQueueIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 500 * time.Millisecond
		q, disk := New(0), make(arm, 1)
		loops := clients(q, depth, disk.takes(each))
		for i, loop := range loops { // calls that began at one instant could reach the disk in another order, and so overtake each other
			loops[i] = func(ctx context.Context) { time.Sleep(time.Duration(i)); loop(ctx) }
		}
		run(q, time.Minute, append(loops, func(ctx context.Context) {
			for ctx.Err() == nil {
				time.Sleep(each / 2)
				q.Probe(ctx, true, func() { _ = disk.takes(each)() })
			}
		}, func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(each / 3) {
				if stalled := q.State().Stalled; stalled > 2*each {
					t.Errorf("it has stalled for %v", stalled)
				}
			}
		})...)
	})
}
