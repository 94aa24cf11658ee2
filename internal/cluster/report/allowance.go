package report

import "time"

const (
	// handedOver is the bytes that a node may have repaired for an earlier leader, which did not live to save them.
	handedOver = 16 << 30
	// fastest is the bytes a second that no node's disk and network together exceed.
	fastest = 20e9
	// dearest is the most that a plan can send for each byte that it rebuilds: all the fragments of the widest code.
	dearest = 128
)

// An Allowance is what one node's word may add to the totals during a leader's term. They are kept for good, so a node that
// has been taken over must not add what it likes. The zero value is that of a term's beginning.
type Allowance struct {
	ordered, made, carried int64
}

// Order notes that the node was told to make so many bytes of fragments.
func (a *Allowance) Order(bytes int64) { a.ordered += bytes }

// Admit gives the figures of a claim that can be true, after the term has lasted so long. The others count as zero.
// So do a node's bytes between sites, which only gateways carry. highestPrice is that of the dearest link, in dollars a GB.
func (a *Allowance) Admit(claim Totals, term time.Duration, highestPrice float64) Totals {
	within := func(n, most int64) int64 {
		if n < 0 || n > most {
			return 0
		}
		return n
	}
	spend := func(n int64, spent *int64, most int64) int64 {
		n = within(n, handedOver+most-*spent)
		*spent += n
		return n
	}
	rebuilt, traffic := spend(claim.RebuiltBytes, &a.made, a.ordered), int64(fastest*term.Seconds())
	cost := func(n Nanodollars) Nanodollars {
		return Nanodollars(within(int64(n), int64(CostOf(float64(dearest*rebuilt), highestPrice))))
	}
	return Totals{
		RebuiltBytes:          rebuilt,
		RebuiltFragments:      within(claim.RebuiltFragments, rebuilt),
		RebuiltLogBytes:       within(claim.RebuiltLogBytes, rebuilt),
		OptimumCrossSiteBytes: within(claim.OptimumCrossSiteBytes, dearest*rebuilt),
		PlannedCrossSiteBytes: within(claim.PlannedCrossSiteBytes, dearest*rebuilt),
		ReedSolomonBytes:      within(claim.ReedSolomonBytes, dearest*rebuilt),
		ReedSolomonSumsBytes:  within(claim.ReedSolomonSumsBytes, dearest*rebuilt),
		MovedBytes:            spend(claim.MovedBytes, &a.made, a.ordered),
		TakenBytes:            spend(claim.TakenBytes, &a.made, a.ordered),
		SameSiteBytes:         spend(claim.SameSiteBytes, &a.carried, traffic),
		DiskBytes:             spend(claim.DiskBytes, &a.carried, traffic),
		FromSparesBytes:       spend(claim.FromSparesBytes, &a.carried, traffic),
		PricedBytes:           within(claim.PricedBytes, rebuilt),
		OptimumCost:           cost(claim.OptimumCost),
		ReedSolomonCost:       cost(claim.ReedSolomonCost),
		ReedSolomonSumsCost:   cost(claim.ReedSolomonSumsCost),
	}
}
