package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/jobs"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// tally keeps a catalog group's usage whenever that is this gateway's job, until ctx ends.
func (g *Gateway) tally(ctx context.Context, group stripe.Group) {
	mine := func() bool {
		return g.jobs.Owns(jobs.Shard{Candidates: jobs.Rotate(jobs.Gateways(g.Cluster().Sites...), int(group))})
	}
	notes := rate.Sometimes{Interval: time.Minute}
	pace.Every(ctx, 2*time.Second, func() {
		if !mine() {
			return
		}
		if err := g.S3.Catalog.Tally(ctx, group, mine); err != nil && ctx.Err() == nil {
			notes.Do(func() { g.Log.Info("counting the buckets' usage was interrupted", "group", group, "error", err) })
		}
	})
}

// reportUsage warns if quotas are being judged by totals that are out of date.
func (g *Gateway) reportUsage(ctx context.Context, s *report.Status) {
	if slices.ContainsFunc(s.Metadata, func(m report.Group) bool { return !m.Quorum || m.Refusal != "" }) {
		return // which is the problem to show
	}
	why := g.S3.Catalog.StaleUsage(ctx)
	if why == "" {
		return
	}
	buckets, _ := g.S3.Catalog.Buckets(ctx)
	if slices.ContainsFunc(buckets, func(b catalog.Bucket) bool { return b.Settings.Quota > 0 }) {
		s.Add(report.Problem{
			Kind: report.StaleUsage, Severity: report.Warning,
			Text:   fmt.Sprintf("Buckets may pass their quotas, because their usage is out of date: %s.", why),
			Action: "A count ends by itself within minutes. If this lasts, look for \"usage\" in the gateways' logs.",
		})
	}
}
