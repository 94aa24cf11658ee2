package health

import (
	"sync"
	"time"
)

// All are in calls to disks.
const (
	budgetShare = 0.1 // earned by each that had to be made
	budgetRate  = 20  // earned each second, so that a quiet gateway has some too
	budgetBurst = 500
)

// Budget bounds the work that a gateway adds by going round peers that may only be busy. That work makes others
// late, so without a bound an overload would feed itself. The zero value is full, and safe for concurrent use.
//
// It is asked before a request, which then either may go round or waits, and it is charged afterwards.
type Budget struct {
	mu    sync.Mutex
	spent float64
	at    time.Time
}

// Charge takes in a request's calls: those that it needed, and those that it made for want of patience.
func (b *Budget) Charge(now time.Time, needed, extra int) {
	b.add(now, float64(extra)-budgetShare*float64(needed))
}

func (b *Budget) add(now time.Time, calls float64) (spent float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.After(b.at) {
		b.spent, b.at = max(0, b.spent-budgetRate*now.Sub(b.at).Seconds()), now
	}
	b.spent = min(max(0, b.spent+calls), 3*budgetBurst)
	return b.spent
}

// AllowsHedge says whether a read may go round a node that is late.
func (b *Budget) AllowsHedge(now time.Time) bool { return b.add(now, 0) < budgetBurst }

// AllowsRewrite says whether a write may leave a node before its healer has found it at fault. Writes may overdraw,
// so that reads do not use up their part.
func (b *Budget) AllowsRewrite(now time.Time) bool { return b.add(now, 0) < 2*budgetBurst }
