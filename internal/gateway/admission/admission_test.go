package admission

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const (
	floor     = 32
	allowance = 200 * time.Millisecond
	trip      = 60 * time.Millisecond
)

// world is a gate in front of one server, which works on one request at a time.
type world struct {
	*Gate
	running sync.WaitGroup

	mu     sync.Mutex
	freeAt time.Time
}

func inWorld(t *testing.T, story func(*world)) {
	synctest.Test(t, func(*testing.T) {
		w := &world{Gate: New(func() int { return floor })}
		story(w)
		w.running.Wait()
		if w.underWay+len(w.keys)+w.queued > 0 {
			t.Errorf("%d requests, %d keys and %d waiters are left over", w.underWay, len(w.keys), w.queued)
		}
	})
}

// costs is work that takes the server so long.
func (w *world) costs(d time.Duration) func(*Ticket) {
	return func(*Ticket) {
		w.mu.Lock()
		wait := max(time.Until(w.freeAt), 0) + d
		w.freeAt = time.Now().Add(wait)
		w.mu.Unlock()
		time.Sleep(wait + trip)
	}
}

// inOrder has requests that are admitted at one instant begin their work in that order, and not in the scheduler's.
func inOrder(work func(*Ticket)) func(*Ticket) {
	return func(t *Ticket) {
		time.Sleep(time.Duration(t.beside) * time.Nanosecond)
		work(t)
	}
}

type outcome struct {
	served, refused []time.Duration
}

func (o *outcome) p99() time.Duration {
	slices.Sort(o.served)
	return o.served[len(o.served)*99/100]
}

// send starts requests at random times. The outcome is complete after running.Wait.
func (w *world) send(r Request, perSecond float64, length time.Duration, work func(*Ticket)) *outcome {
	o, random := new(outcome), rand.New(rand.NewPCG(uint64(perSecond), uint64(r.Allowance)+uint64(r.Bytes)*100))
	w.running.Go(func() {
		for start := time.Now(); time.Since(start) < length; time.Sleep(time.Duration(random.ExpFloat64() / perSecond * 1e9)) {
			w.running.Go(func() {
				came, list := time.Now(), &o.refused
				if ticket, err := w.Enter(context.Background(), r); err == nil {
					work(ticket)
					ticket.Leave()
					list = &o.served
				}
				w.mu.Lock()
				defer w.mu.Unlock()
				*list = append(*list, time.Since(came))
			})
		}
	})
	return o
}

var small, large = Request{Allowance: allowance}, Request{Bytes: 60e6}

func TestOverloadIsRefusedQuicklyAndEverySizeKeepsItsShare(t *testing.T) {
	inWorld(t, func(w *world) {
		const length = 60 * time.Second // in which the server could do 48,000 small requests and 300 large ones
		smalls := w.send(small, 4*800, length, inOrder(w.costs(time.Millisecond)))
		synctest.Wait() // or the first of each size would race
		larges := w.send(large, 4*5, length, inOrder(w.costs(40*time.Millisecond)))
		time.Sleep(length)
		if s := w.State(); s.Refusing < 0.7 || s.Refusing > 0.8 {
			t.Errorf("at four times saturation: %+v", s)
		}
		time.Sleep(time.Second)
		after := w.send(small, 400, 30*time.Second, w.costs(time.Millisecond))
		w.running.Wait()
		if len(smalls.served) < 44000 || len(larges.served) < 260 {
			t.Errorf("served %d small requests and %d large", len(smalls.served), len(larges.served))
		}
		slowest, settled := slices.Max(smalls.served), outcome{served: smalls.served[2400:]} // after 3 s
		if slowest > time.Second || settled.p99() > 500*time.Millisecond || slices.Max(smalls.refused) > patience {
			t.Errorf("the slowest took %v, p99 was %v, and a refusal took %v", slowest, settled.p99(), slices.Max(smalls.refused))
		}
		if s := w.State(); len(after.refused) > 0 || after.p99() > 2*trip || s.Refusing > 0.01 || s.Refused != int64(len(smalls.refused)+len(larges.refused)) {
			t.Errorf("afterwards %d were refused, p99 was %v, and the state is %+v", len(after.refused), after.p99(), s)
		}
	})
}

// The floor alone would allow 530 requests a second.
func TestAHealthyLoadIsNeverRefused(t *testing.T) {
	for name, trouble := range map[string]func(*world) *outcome{
		"however suddenly it comes": func(w *world) *outcome { return w.send(small, 8000, 5*time.Second, w.costs(0)) },
		"beside slow clients": func(w *world) *outcome {
			return w.send(small, 500, 10*time.Second, func(t *Ticket) {
				defer t.Excuse(time.Now())
				time.Sleep(4 * time.Second)
			})
		},
		"beside requests that stall on a sick node": func(w *world) *outcome {
			return w.send(small, 100, 10*time.Second, func(*Ticket) { time.Sleep(2 * time.Second) })
		},
		"while every request waits for a leader": func(w *world) *outcome {
			w.costs(4 * time.Second)(nil)
			return new(outcome)
		},
		"while a site is cut off": func(w *world) *outcome {
			noticed := time.Now().Add(3 * time.Second)
			return w.send(small, 1300, 3*time.Second, func(*Ticket) { time.Sleep(time.Until(noticed) + trip) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				usual := w.send(small, 2000, 20*time.Second, w.costs(0))
				time.Sleep(5 * time.Second)
				more := trouble(w)
				w.running.Wait()
				if n := len(usual.refused) + len(more.refused); n > 0 {
					t.Errorf("%d were refused", n)
				}
			})
		})
	}
}

func TestAClientWithAFixedNumberUnderWayIsNotRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		// Each job ends with late requests, and the next begins with a second in which none finishes.
		for _, workers := range []int{1, 100, 500} {
			w.freeAt = time.Now().Add(time.Second)
			for range workers {
				w.running.Go(func() {
					for range min(workers, 20) {
						ticket, err := w.Enter(context.Background(), small)
						if err != nil {
							t.Error(err)
							return
						}
						w.costs(4 * time.Millisecond)(ticket)
						ticket.Leave()
					}
				})
			}
			w.running.Wait()
		}
	})
}

func TestNorIsItWhenTheClusterSlowsDown(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range 200 {
			w.running.Go(func() {
				time.Sleep(time.Duration(i) * 10 * time.Millisecond)
				for start := time.Now(); time.Since(start) < 30*time.Second; {
					ticket, err := w.Enter(context.Background(), Request{Allowance: allowance, Bytes: rand.Int64N(2) * placeBytes})
					if err != nil {
						t.Error(err)
						return
					}
					w.costs(time.Since(start) / (10 * time.Second) * 4 * time.Millisecond)(ticket)
					ticket.Leave()
				}
			})
		}
	})
}

func TestOverloadThatComesFromLostCapacityIsRefusedToo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.send(small, 800, 20*time.Second, w.costs(time.Millisecond))
		time.Sleep(20 * time.Second)
		later := w.send(small, 800, 20*time.Second, w.costs(2*time.Millisecond))
		w.running.Wait()
		if later.p99() > time.Second {
			t.Errorf("the p99 was %v", later.p99())
		}
	})
}

func TestTwiceTheUsualLoadIsRefusedAtOnce(t *testing.T) {
	for _, usual := range []float64{70, 350, 900} {
		inWorld(t, func(w *world) {
			cost := time.Duration(0.9 / usual * 1e9)
			w.send(small, usual, 40*time.Second, w.costs(cost))
			time.Sleep(20 * time.Second)
			surge := w.send(small, usual+1, 20*time.Second, w.costs(cost))
			w.running.Wait()
			if surge.p99() > time.Second {
				t.Errorf("from %v a second, the p99 was %v", usual, surge.p99())
			}
		})
	}
}

func TestLargeRequestsAloneAreHeldToTheirAllowance(t *testing.T) {
	inWorld(t, func(w *world) {
		images := w.send(large, 4, 5*time.Minute, w.costs(time.Second))
		w.running.Wait()
		slowest, settled := slices.Max(images.served), outcome{served: images.served[60:]}
		if len(images.served) < 290 || slowest > 40*time.Second || settled.p99() > 12*time.Second {
			t.Errorf("%d were served, and the slowest in %v; after a minute the p99 was %v", len(images.served), slowest, settled.p99())
		}
	})
}

func TestManyKeysGetNoMoreThanOne(t *testing.T) {
	inWorld(t, func(w *world) {
		var all outcome
		var each []*outcome
		for i := range 1000 {
			each = append(each, w.send(Request{Key: fmt.Sprint(i), Allowance: allowance + time.Duration(i)}, 3, 30*time.Second, w.costs(time.Millisecond)))
		}
		w.running.Wait()
		for _, o := range each {
			all.served = append(all.served, o.served...)
		}
		if slices.Sort(all.served); all.served[len(all.served)*9/10] > 600*time.Millisecond {
			t.Errorf("a tenth took over %v", all.served[len(all.served)*9/10])
		}
	})
}

func TestOverloadIsSeenBehindAMajorityOfCacheHits(t *testing.T) {
	inWorld(t, func(w *world) {
		w.send(small, 8000, 20*time.Second, func(*Ticket) { time.Sleep(trip) })
		misses := w.send(small, 2000, 20*time.Second, w.costs(time.Millisecond))
		w.running.Wait()
		settled := outcome{served: slices.Clone(misses.served[10000:])} // after 10 s
		if settled.p99() > 1500*time.Millisecond {
			t.Errorf("the limit still swings, and the p99 of the misses was %v", settled.p99())
		}
		if misses.p99() > 3*time.Second { // with no limit it would be 20 s
			t.Errorf("the p99 of the misses was %v", misses.p99())
		}
	})
}

func TestOneKeyCannotStarveAnother(t *testing.T) {
	for name, flood := range map[string]struct {
		Request
		cost      time.Duration
		perSecond float64
	}{"with small requests": {small, time.Millisecond, 10000}, "with large ones": {large, 40 * time.Millisecond, 100}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				modest := w.send(Request{Key: "modest", Allowance: allowance}, 200, 30*time.Second, w.costs(time.Millisecond))
				time.Sleep(time.Second)
				greedy := w.send(flood.Request, flood.perSecond, 29*time.Second, w.costs(flood.cost))
				w.running.Wait()
				if len(modest.served) < 4*len(modest.refused) || len(greedy.refused) < 3*len(greedy.served) {
					t.Errorf("%d of the modest key's were refused, and %d of the greedy one's", len(modest.refused), len(greedy.refused))
				}
			})
		})
	}
}

func TestSequelsGoFirst(t *testing.T) {
	inWorld(t, func(w *world) {
		w.send(small, 4000, 10*time.Second, w.costs(time.Millisecond))
		sequels := w.send(Request{Allowance: allowance, Sequel: true}, 100, 10*time.Second, w.costs(time.Millisecond))
		w.running.Wait()
		if len(sequels.refused) > 0 {
			t.Errorf("%d were refused", len(sequels.refused))
		}
	})
}

func TestAWaiterWhoseClientHasGoneIsNotCountedAsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		for range floor {
			ticket, _ := w.Enter(context.Background(), small)
			defer ticket.Leave()
		}
		w.overloadedAt = time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), patience/2)
		defer cancel()
		if _, err := w.Enter(ctx, small); !errors.Is(err, context.DeadlineExceeded) || w.State().Refused > 0 {
			t.Errorf("got %v, and %+v", err, w.State())
		}
	})
}

// A site falls silent. The first requests that waited for it end late, while the others still wait and more keep coming.
func TestRequestsThatWaitedForASilentPeerAreNoSignOfOverload(t *testing.T) {
	for _, told := range []bool{false, true} {
		inWorld(t, func(w *world) {
			enter := func() (*Ticket, error) { return w.Enter(context.Background(), Request{Allowance: allowance}) }
			w.Stalled() // which held nobody up, and so must not count against the next
			time.Sleep(lasts)
			var waiting []*Ticket
			for range 4 * floor {
				ticket, _ := enter()
				waiting = append(waiting, ticket)
			}
			if time.Sleep(2 * time.Second); told {
				w.Stalled()
			}
			last := len(waiting) - 1
			waiting[last].Leave()
			waiting[last], _ = enter()
			ticket, err := enter()
			if err == nil {
				waiting = append(waiting, ticket)
			}
			if (err == nil) != told {
				t.Errorf("told of the stall: %t, and a request got %v", told, err)
			}
			for _, ticket := range waiting {
				ticket.Leave()
			}
		})
	}
}

// watchedSend is send for requests that can be given up. It counts those that were.
func (w *world) watchedSend(r Request, perSecond float64, length time.Duration, work func(context.Context)) (o *outcome, givenUp *atomic.Int64) {
	givenUp = new(atomic.Int64)
	return w.send(r, perSecond, length, func(t *Ticket) {
		ctx, watch, cancel := t.Watch(context.Background(), 300*time.Millisecond)
		defer cancel()
		work(ctx)
		if watch.Stop() {
			givenUp.Add(1)
		}
	}), givenUp
}

func takes(d time.Duration) func(context.Context) {
	return func(ctx context.Context) {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
}

func TestNothingIsGivenUpWithoutOverload(t *testing.T) {
	inWorld(t, func(w *world) {
		_, givenUp := w.watchedSend(small, 5, 20*time.Second, func(ctx context.Context) {
			defer JoinWrites(ctx)()
			takes(3 * time.Second)(ctx)
		})
		w.running.Wait()
		if givenUp.Load() > 0 {
			t.Errorf("%d were given up", givenUp.Load())
		}
	})
}

func TestAClusterThatMakesEveryRequestOverdueStillServesHalf(t *testing.T) {
	inWorld(t, func(w *world) {
		o, givenUp := w.watchedSend(small, 200, time.Minute, takes(2*time.Second))
		w.running.Wait()
		if served := len(o.served) - int(givenUp.Load()); givenUp.Load() == 0 || served < floor*30/2 {
			t.Errorf("%d were served, and %d given up", served, givenUp.Load())
		}
	})
}

func TestARequestIsNotGivenUpWhileItWaitsForItsClient(t *testing.T) {
	inWorld(t, func(w *world) {
		ticket, _ := w.Enter(context.Background(), small)
		defer ticket.Leave()
		ctx, watch, cancel := ticket.Watch(context.Background(), time.Second)
		defer cancel()
		start := ticket.Idle()
		w.send(small, 4000, 10*time.Second, w.costs(time.Millisecond))
		time.Sleep(5 * time.Second)
		ticket.Excuse(start)
		time.Sleep(time.Second)
		if ctx.Err() != nil {
			t.Error("it was given up for its client's time")
		}
		time.Sleep(time.Second)
		gaveUp := watch.Stop()
		if !gaveUp || ctx.Err() == nil {
			t.Error("it was not given up for its own")
		}
	})
}

func TestQuickRequestsDoNotHideThatMostDisksHaveALine(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range 2 * floor {
			hit, _ := w.Enter(context.Background(), small)
			hit.Leave()
			ticket, _ := w.Enter(context.Background(), small)
			defer ticket.Leave()
			ctx, watch, cancel := ticket.Watch(context.Background(), time.Second)
			defer cancel()
			defer watch.Stop()
			defer JoinDisks(ctx, []topology.NodeID{topology.NodeID(i % 8)})()
			if want := i+1 >= floor; Crowded(ctx) != want || Crowded(Shared(ctx)) != want {
				t.Fatalf("with %d reads at 8 disks, crowded is not %t", i+1, want)
			}
		}
	})
}

func TestABurstOfWritesGoesToTheDisksAFewAtATimeAndNoneIsLost(t *testing.T) {
	inWorld(t, func(w *world) {
		var atDisks, most, stored atomic.Int64
		write := func(ctx context.Context) {
			ticket, _ := w.Enter(context.Background(), small)
			defer ticket.Leave()
			ctx, watch, cancel := ticket.Watch(ctx, time.Second)
			defer cancel()
			defer watch.Stop()
			JoinWrites(ctx)
			if AwaitDisks(ctx, true) != nil {
				return
			}
			now := atDisks.Add(1)
			w.mu.Lock()
			most.Store(max(most.Load(), now))
			w.mu.Unlock()
			time.Sleep(5 * time.Second)
			atDisks.Add(-1)
			stored.Add(1)
		}
		hangsUp, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		for range 5 * floor {
			w.running.Go(func() { write(context.Background()) })
		}
		time.Sleep(time.Second)
		for range floor {
			w.running.Go(func() { write(hangsUp) })
		}
		w.running.Wait()
		if most.Load() != floor/2 || stored.Load() != 5*floor {
			t.Errorf("%d were stored, and up to %d at once", stored.Load(), most.Load())
		}
		for _, l := range w.writes {
			if l.waiting+len(w.held)+l.sent != 0 {
				t.Errorf("%d still wait, and %d are held", l.waiting, len(w.held))
			}
		}
	})
}

func TestWholeCopiesAreHeldOnlyBehindCodedWrites(t *testing.T) {
	inWorld(t, func(w *world) {
		write := func(n int, coded bool, heldFor time.Duration) {
			for range n {
				w.running.Go(func() {
					ticket, _ := w.Enter(context.Background(), small)
					defer ticket.Leave()
					ctx, watch, cancel := ticket.Watch(context.Background(), time.Minute)
					defer cancel()
					defer watch.Stop()
					JoinWrites(ctx)
					began := time.Now()
					if err := AwaitDisks(ctx, coded); err != nil || time.Since(began).Round(time.Minute) != heldFor {
						t.Errorf("coded: %t, and it was held for %v, with %v", coded, time.Since(began), err)
					}
					time.Sleep(time.Minute)
				})
			}
			time.Sleep(time.Second)
		}
		write(2*floor, false, 0)
		write(floor/2, true, 0)
		write(1, false, 0)
		write(1, true, time.Minute)
		write(1, false, time.Minute)
	})
}
