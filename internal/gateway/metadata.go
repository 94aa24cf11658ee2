package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

var errMapEmpty = errors.New("it is empty, so the cluster is new or the map was erased")

// examineGroups tries the map's group and each of the catalog's. Ledgers make one entry for all of those, and their log's group another.
func (g *Gateway) examineGroups(ctx context.Context) ([]report.Group, map[string]catalog.Usage) {
	var log report.Group
	var wg sync.WaitGroup
	wg.Go(func() { log = g.Groups[1].ExamineLog(ctx) })
	buckets := make(map[string]catalog.Usage)
	groups := g.examineEach(ctx, 2, buckets)
	for id, ledgers := stripe.Group(1), &groups[1]; int(id) < len(g.Groups)-1 && ledgers.Writable(); id++ {
		objects, err := g.S3.Catalog.Objects(ctx, id, buckets)
		ledgers.Objects += objects
		if err != nil {
			ledgers.Refusal = err.Error()
		}
	}
	wg.Wait()
	return append(groups, log), buckets
}

// examineEach tries the first n groups. One that takes writes but is not in use, as when it was erased, counts as refusing them.
func (g *Gateway) examineEach(ctx context.Context, n int, buckets map[string]catalog.Usage) []report.Group {
	groups := make([]report.Group, n)
	var wg sync.WaitGroup
	for i, conn := range g.Groups[:n] {
		wg.Go(func() {
			group := conn.Examine(ctx)
			var err error
			switch m := g.Map.Snapshot(); {
			case i == 0 && m.Revision == 0:
				err = g.Live()
			case i == 0 && !m.Founded():
				err = errMapEmpty
			case i > 0 && group.Quorum:
				group.Objects, err = g.S3.Catalog.Objects(ctx, stripe.Group(i-1), buckets)
			}
			if err != nil && group.Refusal == "" {
				group.Refusal = err.Error()
			}
			if i == 0 && group.Quorum {
				if h, failure := g.Map.Fence().State(ctx); failure == nil {
					group.Behind, group.Fenced = h.Doubt(), h.Fence != ""
				} else if group.Refusal == "" {
					group.Refusal = failure.Error()
				}
			}
			groups[i] = group
		})
	}
	wg.Wait()
	return groups
}

// addRecords adds what the sites have found in the background. It comes after the trial write, which has brought
// this site's member up to date.
func (g *Gateway) addRecords(ctx context.Context, s *report.Status) {
	if s.Metadata[0].MembersUp == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reportLimit)
	defer cancel()
	err := cmp.Or(g.jobs.Report(ctx, s), g.backlogs().Report(ctx, s), g.patrol.Register.Report(ctx, s), g.certificates.Report(ctx, s))
	err = cmp.Or(err, g.patrol.ReportKeyless(ctx, g.Ring.Keys().Has, s))
	if err != nil && s.Healthy {
		s.Add(report.Problem{
			Kind: report.NoAnswer, Severity: report.Error, Subject: topology.MapGroup,
			Text: fmt.Sprintf("The list of unreadable objects cannot be had: %v.", err), Action: "Run `regrow status` again.",
		})
	}
}
