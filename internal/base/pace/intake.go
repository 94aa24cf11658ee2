package pace

import (
	"sync"
	"time"
)

const (
	// intakeWait is how long calls take while an Intake refuses others. It is well under the time after which a caller sends a copy.
	intakeWait  = time.Second
	leastIntake = 256
)

// Intake admits as many calls as a server can answer in about a second. Only a late answer sets a bound, and a prompt one
// lifts it. So a server that has merely paused refuses nothing meanwhile. The zero value is ready, and safe for concurrent use.
type Intake struct {
	mu          sync.Mutex
	calls, most int // most is zero for no bound
}

// Ticket is a call that was admitted.
type Ticket struct {
	place int
	since time.Time
}

// Enter admits a call, which must then Leave.
func (in *Intake) Enter() (_ Ticket, admitted bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.most > 0 && in.calls >= in.most {
		return Ticket{}, false
	}
	in.calls++
	return Ticket{in.calls, time.Now()}, true
}

// Leave learns the server's rate from a call: it has waited for all that were before it.
func (in *Intake) Leave(t Ticket) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.calls, in.most = in.calls-1, 0
	if took := time.Since(t.since); took > intakeWait/2 && in.calls > 0 {
		in.most = max(leastIntake, int(time.Duration(t.place)*intakeWait/took))
	}
}

// Calls counts those that have entered and not left.
func (in *Intake) Calls() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.calls
}
