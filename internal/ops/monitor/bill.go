package monitor

import (
	"fmt"
	"strings"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/report"
)

// Charge is the cross-site traffic of all repairs so far, as it was or as it might have been.
type Charge struct {
	Name       string
	Bytes      int64
	PerRebuilt float64
	Cost       string // with each byte at the price that its link then had
}

// Bill sets the repair traffic that was measured, first, beside its yardsticks.
func Bill(s *report.Status) []Charge {
	r := s.Repair
	charge := func(name string, bytes int64, cost report.Nanodollars) Charge {
		c := Charge{name, bytes, float64(bytes) / float64(max(1, r.RebuiltBytes)), units.Dollars(cost.Dollars())}
		if r.PricedBytes == 0 && bytes > 0 {
			c.Cost = unknown
		}
		return c
	}
	// The sockets' count has questions, lists and TLS too. It is the smaller only while it trails, or lacks a site.
	sent, cost := max(r.CrossSiteBytes, s.Billed[bill.Repair]), r.CrossSiteCost
	cost += report.CostOf(float64(sent-r.CrossSiteBytes), meanPrice(s.Links))
	return []Charge{
		charge("Measured", sent, cost),
		charge("Optimum", r.OptimumCrossSiteBytes, r.OptimumCost),
		charge("Reed-Solomon, summed in each site", r.ReedSolomonSumsBytes, r.ReedSolomonSumsCost),
		charge("Reed-Solomon", r.ReedSolomonBytes, r.ReedSolomonCost),
	}
}

func meanPrice(links []report.Link) (perGB float64) {
	for _, l := range links {
		perGB += l.PricePerGB / float64(len(links))
	}
	return perGB
}

// Lacks says in a sentence what a statement leaves out, if anything.
func Lacks(s *bill.Statement) string {
	if len(s.Silent) == 0 {
		return ""
	}
	return fmt.Sprintf("This leaves out what was counted in %s and is known only to gateways that do not answer: %s.",
		strings.Join(s.Silent, ", "), report.Some(s.Unheard))
}

// BillNotes says in whole sentences where the bill is not exact, or not repair's alone.
func BillNotes(s *report.Status) (notes []string) {
	if calls := s.Billed[bill.Repair] - s.Repair.CrossSiteBytes; calls > 0 {
		notes = append(notes, fmt.Sprintf("Measured includes %s of questions, lists and TLS, at the links' mean price. "+
			"Repair's changes to the map are among %s of metadata.", units.Bytes(calls), units.Bytes(s.Billed[bill.Metadata])))
	}
	if s.Repair.RemainingBytes > 0 {
		notes = append(notes, "Measured includes pieces of stripes that are still being rebuilt.")
	}
	if r := s.Repair; r.OffloadedBytes > 0 {
		notes = append(notes, fmt.Sprintf("Measured includes %s for clients' reads that other sites decoded, to spare a healing site's disks.", units.Bytes(r.OffloadedBytes)))
	}
	if r := s.Repair; r.FromSparesBytes > 0 {
		notes = append(notes, fmt.Sprintf("Repair took %s from spare parities. The optimum is for a code without them, which holds less.", units.Bytes(r.FromSparesBytes)))
	}
	if unpriced := s.Repair.RebuiltBytes - s.Repair.PricedBytes; unpriced > 0 {
		notes = append(notes, fmt.Sprintf("The costs leave out %s rebuilt before release 0.2.0, when no prices were kept.", units.Bytes(unpriced)))
	}
	if Reporting(s) < len(s.Sites) {
		notes = append(notes, "A site that does not report counts with the totals that it last saved.")
	}
	return notes
}
