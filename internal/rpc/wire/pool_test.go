package wire

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func noCluster() *topology.Cluster { return new(topology.Cluster) }

func TestABurstOfCallsToALateNodeDialsLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &topology.Process{Name: "node"}
		client, late := NewClient(noCluster, 0, nil), newMutePool()
		client.near.dial = late.dial
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() { echo.Call(ctx, client, Bulk, node, new(note)) })
		}
		calls.Wait()
		time.Sleep(dialLimit) // the dials' turns pass on, but by now nobody wants one
		late.want(t, dialsAtOnce, dialsAtOnce)
	})
}

// checkCounts holds a pool with no calls to the lines that are really open.
func checkCounts(t *testing.T, p *pool, open int) {
	t.Helper()
	p.mu.Lock()
	defer p.mu.Unlock()
	idle := 0
	for name, to := range p.peers {
		if idle += len(to.idle); to.open == 0 || to.open != len(to.idle) || to.dialling != 0 || len(to.waiting) > 0 {
			t.Errorf("%s: %d open, %d idle, %d dialling, %d waiting", name, to.open, len(to.idle), to.dialling, len(to.waiting))
		}
	}
	if idle != p.idle || idle != open {
		t.Errorf("%d lines are open and %d are idle, and the pool counts %d", open, idle, p.idle)
	}
}

// mutePool has lines that lead nowhere. Each dial takes a second.
type mutePool struct {
	pool
	tally
	refusal error
}

func newMutePool() *mutePool {
	p := &mutePool{pool: pool{dialsAtOnce: dialsAtOnce, idleLimit: farIdle, peers: make(map[string]*peer)}}
	p.dial = func(string) (*line, error) {
		if time.Sleep(time.Second); p.refusal != nil {
			return nil, p.refusal
		}
		conn, _ := net.Pipe()
		return &line{under: &corked{Conn: p.count(conn)}}, nil
	}
	return p
}

func (p *mutePool) hold(t *testing.T, name string, n int) []*line {
	lines := make([]*line, n)
	var wg sync.WaitGroup
	for i := range lines {
		wg.Go(func() { lines[i], _ = p.take(t.Context(), name) })
	}
	wg.Wait()
	return lines
}

func (p *mutePool) giveAll(name string, lines []*line) {
	for _, l := range lines {
		p.give(name, l)
	}
}

func TestCallsBeyondTheLimitWaitForALineOrForItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newMutePool()
		lines, got := p.hold(t, "a", linesToOne), make(chan *line, 2)
		for range 2 {
			go func() { got <- p.hold(t, "a", 1)[0] }()
		}
		if time.Sleep(time.Hour); len(got) > 0 {
			t.Fatal("a line beyond the limit")
		}
		if p.give("a", lines[0]); <-got != lines[0] {
			t.Fatal("a line that came back was not passed on")
		}
		p.discard("a", lines[1], false)
		lines[1] = <-got
		p.giveAll("a", lines)
		checkCounts(t, &p.pool, idleToOne)
		p.want(t, linesToOne+1, idleToOne)
	})
}

func TestALineOutlivesTheCallThatWantedItButNotItsIdleLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newMutePool()
		for round := range 2 { // the sweep must start again
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			if _, err := p.take(ctx, "a"); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatal(err)
			}
			time.Sleep(farIdle - time.Second)
			checkCounts(t, &p.pool, 1)
			time.Sleep(farIdle / 2)
			checkCounts(t, &p.pool, 0)
			p.want(t, round+1, 0)
		}
	})
}

func TestEveryCallHearsOfAFailedDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newMutePool()
		p.refusal = errors.New("refused")
		var wg sync.WaitGroup
		for range 10 {
			wg.Go(func() {
				if _, err := p.take(t.Context(), "a"); err != p.refusal {
					t.Error(err)
				}
			})
		}
		wg.Wait()
		checkCounts(t, &p.pool, 0)
	})
}

func TestWhatABurstLeftBehindMakesRoomForLinesInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newMutePool()
		p.dialsAtOnce = linesToOne
		for i := range idleInAll / idleToOne {
			p.giveAll(fmt.Sprint(i), p.hold(t, fmt.Sprint(i), idleToOne))
		}
		for range 10 {
			p.giveAll("late", p.hold(t, "late", 1))
		}
		if p.dialled.Load() != idleInAll+1 || p.open.Load() > idleInAll {
			t.Errorf("%d dialled, %d open", p.dialled.Load(), p.open.Load())
		}
		checkCounts(t, &p.pool, int(p.open.Load()))
	})
}

func TestIdleLinesLeaveMostDescriptorsToOthers(t *testing.T) {
	const limit = 400
	var was syscall.Rlimit
	if err := errors.Join(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was), syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: was.Max})); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was)
	synctest.Test(t, func(t *testing.T) {
		client, mute := NewClient(noCluster, 0, nil), newMutePool()
		defer client.Close()
		for _, p := range []*pool{client.near, client.far} {
			p.dial = mute.dial
			for node := range 300 {
				first, _ := p.take(t.Context(), fmt.Sprint(node))
				p.give(fmt.Sprint(node), first)
			}
			if open := mute.open.Load(); open > limit/4 {
				t.Errorf("%d of %d descriptors are idle lines", open, limit)
			}
		}
	})
}

func TestACallThatEndsAsItsLineComesLeavesTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, makeKeys(t), echoes)
		ctx, cancel := context.WithCancel(t.Context())
		r.pool.dial = func(name string) (*line, error) {
			defer cancel()
			return r.dial(name)
		}
		if _, err := r.call(endsUnseen{ctx}, new(note)); !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
		r.want(t, 1, 1)
	})
}

// endsUnseen makes a wait take the line, as it may when both are ready.
type endsUnseen struct{ context.Context }

func (endsUnseen) Done() <-chan struct{} { return nil }
