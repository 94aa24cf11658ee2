package labtest

import "testing"

func TestTheClockIsNotCalledStoppedWhileAGoroutineCollectsGarbage(t *testing.T) {
	const dump = "goroutine 7 [running]:\nwatchClock()\n\ngoroutine 9 [sync.Mutex.Lock, synctest bubble 1]:\nlock()\n\ngoroutine 11 ["
	for state, want := range map[string]bool{
		"sleep (durable), synctest bubble 1": true,
		"syscall":                            true, // the goroutine that waits for signals
		"runnable, synctest bubble 1":        false,
		"GC assist wait":                     false,
		"runnable":                           false,
		"semacquire":                         false,
	} {
		if got := stopped([]byte(dump + state + "]:\nf()\n")); got != want {
			t.Errorf("beside a goroutine in the state %q, stopped is %v", state, got)
		}
	}
}
