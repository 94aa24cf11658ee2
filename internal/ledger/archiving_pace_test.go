package ledger

import (
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// The target's writes and deletes log about 2 MB a second, and on busy machines a segment takes a second and more.
func TestTheLogKeepsUpAlthoughEachSegmentIsSlow(t *testing.T) {
	bug.Known(t, "log_is_stored_too_slowly")
	simulateVault(t, func(t *testing.T, v *vault) {
		const segmentTakes, writeBytes, every = 1500 * time.Millisecond, 200_000, 100 * time.Millisecond
		v.delay(segmentTakes)
		var clients sync.WaitGroup
		for range 20 * time.Second / every {
			time.Sleep(every)
			clients.Go(func() {
				value, began := make([]byte, writeBytes), time.Now()
				rand.Read(value)
				if _, err := v.write(v.machines[0], string(value)); err != nil || time.Since(began) > 3*segmentTakes {
					t.Errorf("a write takes %v, and gives %v", time.Since(began), err)
				}
			})
		}
		clients.Wait()
	})
}
