package pace

import (
	"testing"
	"testing/synctest"
	"time"
)

// serve offers 40 calls every 10 ms for 30 s, and answers as many as rate says.
func serve(t *testing.T, rate func(step int) int) (refused int, last time.Duration) {
	synctest.Test(t, func(*testing.T) {
		var in Intake
		var waiting []Ticket
		for step := range 3000 {
			for range 40 {
				if ticket, admitted := in.Enter(); admitted {
					waiting = append(waiting, ticket)
				} else {
					refused++
				}
			}
			time.Sleep(10 * time.Millisecond)
			for range min(rate(step), len(waiting)) {
				in.Leave(waiting[0])
				waiting, last = waiting[1:], time.Since(waiting[0].since)
			}
		}
	})
	return refused, last
}

func TestAnIntakeRefusesOnlyWhatIsTooMuch(t *testing.T) {
	if refused, last := serve(t, func(int) int { return 10 }); refused > 30*3000 || last > intakeWait*11/10 {
		t.Errorf("a server with a quarter of the rate refuses %d calls, and the last takes %v", refused, last)
	}
}

func TestAnIntakeTakesNoPauseForSlowness(t *testing.T) {
	pausing := func(step int) int {
		if step/200 == 1 {
			return 0
		}
		return 10_000
	}
	if refused, _ := serve(t, pausing); refused > 0 {
		t.Errorf("it refuses %d calls", refused)
	}
}
