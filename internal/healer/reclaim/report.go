package reclaim

import (
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/control/clock"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Report adds to the site's part of the status.
func (r *Reclaimer) Report(to *protocol.SiteReport) {
	site := r.Cluster().Sites[r.Self.Site].Name
	process, ahead := r.Clock.Skew()
	to.Site.ClockSkew = ahead.Milliseconds()
	if ahead.Abs() > 2*clock.Tolerance {
		way := "ahead of"
		if ahead < 0 {
			way = "behind"
		}
		to.Problems = append(to.Problems, report.Problem{
			Kind: "clock-skew", Severity: report.Warning, Subject: site,
			Text: fmt.Sprintf("The clock of %s is %v %s the other sites'. The cluster goes by theirs.",
				process, ahead.Abs().Round(time.Second), way),
			Action: fmt.Sprintf("Put the clocks of site %s right. Its gateways may refuse clients' signatures until then.", site),
		})
	}

	r.mu.Lock()
	p, quarantined, reprieved, waiting := r.progress, r.quarantined, r.reprieved, r.waiting
	to.Lost, to.Reprieved, to.Suspected = r.lost, r.sample, r.shown
	r.mu.Unlock()
	to.Site.Audit = report.Audit{Passes: p.Passes, Stripes: p.Audited}
	to.Site.Unreferenced = report.Unreferenced{
		Stripes: quarantined.stripes, Slots: quarantined.slots, Bytes: quarantined.bytes, Stopped: p.Stopped, WriteOnce: reprieved,
	}
	if replaced := r.replaced(); len(replaced) > 0 {
		to.Problems = append(to.Problems, report.Problem{
			Kind: report.ReplacedWriteOnce, Severity: report.Error, Subject: site,
			Text: fmt.Sprintf("In site %s, the holders of %d slots have other bytes for write-once stripes than the nodes that had them before. "+
				"Only a forger brings that about. Both copies are kept. Among them is %s.", site, len(replaced), slices.Min(replaced)),
			Action: "Replace the certificates, with `regrow init` as docs/security.md says. Replace no disk of those volumes.",
		})
	}
	if waiting > 0 {
		to.Problems = append(to.Problems, report.Problem{
			Kind: report.UnreferencedWriteOnce, Severity: report.Warning, Subject: site,
			Text: fmt.Sprintf("Site %s has stripes of write-once buckets that nothing refers to, %s in all. "+
				"The metadata may have lost them, so they are kept until you decide.", site, units.Count(int64(waiting))),
			Action: "If objects are missing, run `regrow restore --lost-objects`. " +
				"If their writes never succeeded, run `regrow reclaim resume`.",
		})
	}
	if p.Stopped {
		to.Problems = append(to.Problems, report.Problem{
			Kind: "unreferenced-data", Severity: report.Warning, Subject: site,
			Text: fmt.Sprintf("Site %s has %s stripes that nothing refers to. That is unusual, and the metadata may have "+
				"lost them, so they are not erased.", site, units.Count(quarantined.alarming)),
			Action: "If objects are missing, run `regrow restore --lost-objects`. " +
				"If nothing is missing, run `regrow reclaim resume`.",
		})
	}
}

// replaced names the strays whose holders have other bytes.
func (r *Reclaimer) replaced() (names []string) {
	for stray, found := range r.sparedStrays() {
		if n := r.Cluster().Node(stray.node); found.replaced && n != nil {
			names = append(names, fmt.Sprintf("position %d of volume %d, which %s had", stray.slot.Position, stray.slot.Volume, n.Name))
		}
	}
	return names
}
