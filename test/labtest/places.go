package labtest

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
)

// places limits how many clusters of one kind run at once, in all the packages of one `go test`.
// A place is a name among Linux's abstract sockets, so it is free again however its holder ends.
type places struct {
	kind  string
	cores int        // that one cluster keeps busy
	next  sync.Mutex // is held by the one test of this package that looks for a place
}

var (
	// A lab is about a hundred processes, which mostly wait, but must not wait for a core. It takes up to two with no clients at all.
	labs        = &places{kind: "lab", cores: 6}
	simulations = &places{kind: "simulation", cores: 1}
)

// Reserve makes the test parallel, and waits until there is room for one more lab.
func Reserve(t *testing.T) {
	t.Cleanup(func() {
		if t.Failed() {
			sayHowToRepeat(t, fmt.Sprint(RunSeed(t)))
		}
	})
	// REGROW_TEST_LABS is off because the cores usually say how many labs fit. Set it on a shared machine. See journal/suite-time.md.
	if count, _ := strconv.Atoi(os.Getenv("REGROW_TEST_LABS")); count > 0 {
		labs.take(t, count)
	} else {
		labs.take(t, labs.count())
	}
}

func (p *places) count() int {
	cores := p.cores
	if Raced() {
		cores = min(6*cores, 12) // a lab then keeps up to 13 cores busy, and one simulation took 14 GB
	}
	return max(runtime.GOMAXPROCS(0)/cores, 1)
}

// take makes the test parallel, and holds one of count places until it ends. The time limit of `go test` bounds the wait.
func (p *places) take(t *testing.T, count int) {
	t.Parallel()
	p.next.Lock()
	defer p.next.Unlock()
	holdOneOf(t, fmt.Sprint(os.Getppid(), "/", p.kind), count)
}

// Alone waits until no other test on this machine has taken the name, and holds it until this one ends.
func Alone(t *testing.T, name string) { holdOneOf(t, name, 1) }

func holdOneOf(t *testing.T, name string, count int) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		for i := range count {
			place, err := net.Listen("unix", fmt.Sprintf("@regrow-test/%s/%d", name, i))
			if err == nil {
				t.Cleanup(func() { place.Close() })
				return
			}
			if !errors.Is(err, syscall.EADDRINUSE) {
				t.Fatal(err)
			}
		}
	}
}
