package outage_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestASiteThatIsCutOffSoonRefusesAtOnceAndBlamesNoOverload(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		client, o := c.At("d")[0], load.Object{Key: "tile", Size: 1000}
		c.Must(client.Put(t.Context(), o))
		// readFor sends 50 reads a second, and gives their codes and the longest time that one took.
		readFor := func(d time.Duration) (codes map[string]int, longest time.Duration) {
			var mu sync.Mutex
			var reads sync.WaitGroup
			codes = make(map[string]int)
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				reads.Go(func() {
					began, code := time.Now(), "OK"
					err := client.Get(t.Context(), o)
					if refusal, is := errors.AsType[*load.Error](err); is {
						code = refusal.Code
					} else if err != nil {
						code = err.Error()
					}
					mu.Lock()
					defer mu.Unlock()
					codes[code]++
					longest = max(longest, time.Since(began))
				})
			}
			reads.Wait()
			return codes, longest
		}
		expect := func(when string, d time.Duration, code string, within time.Duration) {
			if codes, longest := readFor(d); len(codes) != 1 || codes[code] == 0 || longest > within {
				t.Errorf("%s, reads got %v in up to %v", when, codes, longest)
			}
		}
		c.Lab("cut", "d")
		time.AfterFunc(2*time.Second, func() { c.Lab("join", "d") })
		expect("through a short cut", 20*time.Second, "OK", 5*time.Second)
		c.Lab("cut", "d")
		expect("as a long one begins", 8*time.Second, "ServiceUnavailable", 6*time.Second)
		expect("later", 30*time.Second, "ServiceUnavailable", 500*time.Millisecond)
		c.Lab("join", "d")
		c.Eventually("the site is back", func() error { return client.Get(t.Context(), o) })
		expect("after it", 5*time.Second, "OK", time.Second)
	})
}
