package health

import (
	"sync"
	"time"
)

// All are in calls.
const (
	budgetShare = 0.1 // earned by each that the cheapest plans make
	budgetRate  = 20  // earned each second, so that a quiet gateway has some too
	budgetBurst = 500
)

// expense is a kind of work that a Budget pays for. Income goes to them in this order.
type expense int

const (
	segmentHedge expense = iota // every change waits for the ledgers' log
	rewrite
	trial
	detour
	hedge
	expenses
)

// Budget bounds the work that a process adds by going round peers that answer. That work makes others late, so without a bound
// a false verdict or an overload would feed itself. See journal/budget-for-going-round.md.
//
// There is one income. Each kind of work may run ahead of it by a burst, so none can use up another's.
// The zero value owes nothing, and is safe for concurrent use.
type Budget struct {
	mu   sync.Mutex
	owed [expenses]float64
	at   time.Time
}

// repay gives some income to the expenses before one. It needs the mutex.
func (b *Budget) repay(income float64, before expense) {
	for e, owed := range b.owed[:before] {
		paid := min(owed, income)
		b.owed[e], income = owed-paid, income-paid
	}
}

// spend charges calls unless the limit is owed already, and says whether it did.
func (b *Budget) spend(now time.Time, e expense, calls int, limit float64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.age(now); b.owed[e] >= limit {
		return false
	}
	b.owed[e] += float64(max(calls, 0))
	return true
}

// age needs the mutex.
func (b *Budget) age(now time.Time) {
	if now.After(b.at) {
		b.repay(budgetRate*now.Sub(b.at).Seconds(), expenses)
		b.at = now
	}
}

func (b *Budget) earn(now time.Time, calls int, before expense) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.age(now)
	b.repay(budgetShare*float64(calls), before)
}

// Earn takes in the calls that a read would have made, had it gone round nobody.
func (b *Budget) Earn(now time.Time, calls int) { b.earn(now, calls, expenses) }

// Wrote is the same for a write. Its calls share their syncs, so they pay for no read's, each of which takes a disk a seek.
func (b *Budget) Wrote(now time.Time, calls int) { b.earn(now, calls, detour) }

// Hedge says whether a read may go round a peer that has held it up, and if so charges the calls that this adds.
func (b *Budget) Hedge(now time.Time, calls int) bool { return b.spend(now, hedge, calls, budgetBurst) }

// Detour is the same for a peer that is called slow.
func (b *Budget) Detour(now time.Time, calls int) bool {
	return b.spend(now, detour, calls, budgetBurst)
}

// HedgeSegment is the same for storing a segment of the ledgers' log again.
func (b *Budget) HedgeSegment(now time.Time, calls int) bool {
	return b.spend(now, segmentHedge, calls, budgetBurst)
}

// Trial is the same for one trial.
func (b *Budget) Trial(now time.Time) bool { return b.spend(now, trial, 1, budgetBurst) }

// A write takes so many calls that one burst would be over after ten.
const rewriteBurst = 2 * budgetBurst

// AllowsRewrite says whether a write may leave a node before its healer has found it at fault.
func (b *Budget) AllowsRewrite(now time.Time) bool { return b.spend(now, rewrite, 0, rewriteBurst) }

// Rewrote charges the calls of a write that did. Many may have been allowed at once, so the debt is bounded.
func (b *Budget) Rewrote(now time.Time, calls int) { b.spend(now, rewrite, calls, rewriteBurst) }
