// Package timers shows that the race detector survives timers that fire at once in virtual time. It is kept out of ./... because
// plain -race crashes on it: see ../flags.
package timers

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimersThatFireAtOnceKeepTheirTime(t *testing.T) {
	for name, wait := range map[string]func() time.Time{
		"due when it is made": func() time.Time { return <-time.After(0) },
		"due before it is read": func() time.Time {
			fired := time.After(time.Second)
			time.Sleep(2 * time.Second)
			return (<-fired).Add(-time.Second)
		},
		"a function": func() time.Time {
			fired := make(chan time.Time)
			time.AfterFunc(0, func() { fired <- time.Now() })
			return <-fired
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var all sync.WaitGroup
				for range 16 {
					all.Go(func() {
						for range 2000 {
							if set, fired := time.Now(), wait(); !fired.Equal(set) {
								t.Errorf("a timer was off by %v", fired.Sub(set))
								return
							}
						}
					})
				}
				all.Wait()
			})
		})
	}
}
