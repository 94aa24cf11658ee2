package metrics

import "github.com/prometheus/client_golang/prometheus"

// Ledger is how a ledger stands.
type Ledger struct {
	Applied, Unapplied uint64 // entries
	Waiting            int
	Used, Quota        int64
}

// Ledger exports a ledger's figures.
func (p *Process) Ledger(state func() Ledger) {
	p.own.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "regrow_ledger_applied_total", Help: "Entries of the log that the ledger has applied, since the cluster began.",
	}, func() float64 { return float64(state().Applied) }))
	p.gauge("regrow_ledger_unapplied", "Entries that it has, and has yet to apply.", func() float64 { return float64(state().Unapplied) })
	p.gauge("regrow_ledger_waiting", "Transactions that it has admitted and not answered. At 8,192 it refuses more.",
		func() float64 { return float64(state().Waiting) })
	p.gauge("regrow_ledger_used_bytes", "The size of its store and its log.", func() float64 { return float64(state().Used) })
	p.gauge("regrow_ledger_quota_bytes", "Its capacity, or what its disk has room for if that is less.", func() float64 { return float64(state().Quota) })
}
