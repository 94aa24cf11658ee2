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
	labs        = &places{kind: "lab", cores: 10}
	simulations = &places{kind: "simulation", cores: 1}
	races       = &places{kind: "race", cores: 1} // apart, since the simulations run in spare time and would keep them waiting
)

// Reserve makes the test parallel, and waits until there is room for one more lab. What the test then starts through this package
// runs on that lab's own cores.
func Reserve(t *testing.T) {
	t.Cleanup(func() {
		if t.Failed() {
			sayHowToRepeat(t, fmt.Sprint(RunSeed(t)))
		}
	})
	// REGROW_TEST_LABS is off because the cores usually say how many labs fit. Set it on a shared machine. See journal/suite-time.md.
	count, _ := strconv.Atoi(os.Getenv("REGROW_TEST_LABS"))
	if count <= 0 {
		count = labs.count()
	}
	shares := shareOut(allowedCores(t), count)
	place := labs.take(t, count, func(place int) bool { return !takenByOthers(shares[place]) })
	ownCores.Store(t, shares[place])
	t.Cleanup(func() { ownCores.Delete(t) })
}

func (p *places) count() int {
	cores := p.cores
	if Raced() {
		cores = min(6*cores, 12) // a lab then keeps up to 13 cores busy, and one simulation took 14 GB
	}
	return max(runtime.GOMAXPROCS(0)/cores, 1)
}

// take makes the test parallel, and holds one of count places until it ends. The time limit of `go test` bounds the wait.
func (p *places) take(t *testing.T, count int, usable func(place int) bool) (place int) {
	t.Parallel()
	p.next.Lock()
	defer p.next.Unlock()
	return holdOneOf(t, fmt.Sprint(os.Getppid(), "/", p.kind), count, usable)
}

func anyPlace(int) bool { return true }

// Alone waits until no other test on this machine has taken the name, and holds it until this one ends.
func Alone(t *testing.T, name string) { holdOneOf(t, name, 1, anyPlace) }

func holdOneOf(t *testing.T, name string, count int, usable func(place int) bool) (place int) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		for i := range count {
			if !usable(i) {
				continue
			}
			held, err := net.Listen("unix", fmt.Sprintf("@regrow-test/%s/%d", name, i))
			if err == nil {
				t.Cleanup(func() { held.Close() })
				return i
			}
			if !errors.Is(err, syscall.EADDRINUSE) {
				t.Fatal(err)
			}
		}
	}
}
