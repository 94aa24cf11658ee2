package health

import (
	"math"
	"sync"
	"time"
)

// All are in calls to disks.
const (
	budgetShare = 0.1 // earned by each that is made
	budgetRate  = 20  // earned each second, so that a quiet gateway has some too
	budgetBurst = 500
)

// Budget bounds the work that a gateway adds by going round peers that may only be busy. That work makes others
// late, so without a bound an overload would feed itself. The zero value is full, and safe for concurrent use.
type Budget struct {
	mu    sync.Mutex
	spent float64
	at    time.Time
}

// spend takes calls from the budget if less than limit is spent, and says whether it did.
func (b *Budget) spend(now time.Time, calls, limit float64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.After(b.at) {
		b.spent, b.at = max(0, b.spent-budgetRate*now.Sub(b.at).Seconds()), now
	}
	if b.spent >= limit {
		return false
	}
	b.spent = max(0, b.spent+calls)
	return true
}

// Earn takes in the calls of a request.
func (b *Budget) Earn(now time.Time, calls int) {
	b.spend(now, -budgetShare*float64(calls), math.Inf(1))
}

// Hedge says whether a read may go round a node that is late, and if so charges the calls that this adds.
func (b *Budget) Hedge(now time.Time, calls int) bool {
	return b.spend(now, float64(max(calls, 0)), budgetBurst)
}

// AllowsRewrite says whether a write may leave a node before its healer has found it at fault. Writes may overdraw,
// so that reads do not use up their part.
func (b *Budget) AllowsRewrite(now time.Time) bool { return b.spend(now, 0, 2*budgetBurst) }

// Rewrote charges the calls of a write that did. Many may have been allowed at once, so the debt is bounded.
func (b *Budget) Rewrote(now time.Time, calls int) { b.spend(now, float64(calls), 3*budgetBurst) }
