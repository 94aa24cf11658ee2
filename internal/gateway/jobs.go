package gateway

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/check"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/gateway/certwatch"
	"github.com/regrow-archive/regrow/internal/gateway/notify"
	"github.com/regrow-archive/regrow/internal/gateway/object"
	"github.com/regrow-archive/regrow/internal/jobs"
	"github.com/regrow-archive/regrow/internal/jobs/backlog"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

const (
	pruneEvery      = 1 * time.Minute
	retryPruneAfter = 5 * time.Second
	mirrorEvery     = 10 * time.Second
)

// newJobs lists the background work that the gateways share.
func (g *Gateway) newJobs(background *object.Archive) *jobs.Runner {
	perSite := func(step jobs.Step) func() []jobs.Shard {
		return func() []jobs.Shard { return jobs.PerSite(g.Cluster(), step) }
	}
	once := func(step jobs.Step) func() []jobs.Shard {
		return func() []jobs.Shard {
			return []jobs.Shard{{Name: "all", Candidates: jobs.Gateways(g.Cluster().Sites...), Step: step}}
		}
	}
	fixed := func(r jobs.Rate) func() jobs.Rate { return func() jobs.Rate { return r } }
	founded := func() bool { return g.Map.Snapshot().Founded() }
	calm := func() bool { return g.recoder.Calm() && !g.Map.Snapshot().Unsettled }
	pruneRate := jobs.Rate{Least: retryPruneAfter, Most: pruneEvery, BetweenPasses: pruneEvery}
	g.notifier = notify.New(g.Cluster, g.S3.Catalog, func(ctx context.Context, addr string) (net.Conn, error) {
		return route.DialOutside(ctx, g.Cluster(), g.Self.Site, addr)
	})
	return &jobs.Runner{
		Self: g.Self.Name, Answers: g.relay.Answers, Records: g.Map.Records(), Now: g.clock.Now, Log: g.Log,
		Jobs: []jobs.Job{
			{Name: "backlogs", Shards: once(g.backlogs().Step), Rate: g.backlogs().Rate, Ready: g.settled},
			{Name: "certificates", Shards: perSite(g.certificates.Step), Rate: fixed(certwatch.Rate)},
			{Name: check.JobName, Cause: bill.Checks, Shards: perSite(g.patrol.Step), Rate: fixed(check.Rate), Ready: founded},
			{Name: "events", Shards: g.notifier.Shards, Rate: fixed(notify.Rate), Ready: founded},
			g.lifecycleJob(),
			g.packJob(background),
			{Name: "prune", Shards: once(g.prune), Rate: fixed(pruneRate), Ready: g.settled},
			{Name: "recode", Cause: bill.Recoding, Shards: g.recodeShards, Rate: g.recoder.Rate, Ready: calm},
			{Name: "references", Cause: bill.Checks, Shards: once(g.accountant().Step), Rate: g.accountant().Rate, Ready: g.settled},
			{Name: "settings", Shards: once(g.mirrorSettings), Rate: fixed(jobs.Every(mirrorEvery)), Ready: founded},
		},
	}
}

func (g *Gateway) backlogs() backlog.Counter {
	shards := func(ctx context.Context, job string) ([]report.Shard, error) { return g.jobs.Shards(ctx, job) } // which is yet to be set
	return backlog.Counter{Cluster: g.Cluster, Catalog: g.S3.Catalog, Map: g.Groups[0].Client, Now: g.clock.Now, Shards: shards}
}

// settled says that the map is there, with the operators' pauses and budgets.
func (g *Gateway) settled() bool {
	m := g.Map.Snapshot()
	return m.Founded() && !m.Unsettled
}

// runJobs first waits for the cluster's time, and to know which gateways answer. Until then this one would own every shard.
// Nor may a job store anything before it is known which nodes are up, or repair would have to complete it.
func (g *Gateway) runJobs(ctx context.Context) {
	if cmp.Or(g.clock.Await(ctx), g.relay.AwaitSettled(ctx), g.relay.AwaitView(ctx)) == nil {
		g.jobs.Run(ctx)
		g.notifier.Close()
	}
}

// prune clears the catalog of old records. Healers may not change those.
func (g *Gateway) prune(ctx context.Context, _ []byte) (jobs.Progress, error) {
	if g.watcher.Begin()(ctx) != nil { // an old copy of the catalog would have it abort uploads that were completed since
		return jobs.Progress{}, nil
	}
	_, unlisted := g.S3.Catalog.Buckets(ctx) // which finishes the changes of settings that were broken off
	unsealed := g.sealSecrets(ctx)
	pruned, lag, err := g.backlogs().ForPruning(ctx)
	if err == nil {
		err = pruned.Prune(ctx)
	}
	if errors.Is(err, catalog.ErrMoreToPrune) {
		return jobs.Progress{}, nil
	}
	// A pass that the healers hold back goes on, so that it follows them as soon as they have caught up.
	return jobs.Progress{Finished: lag < pruneEvery}, cmp.Or(err, unlisted, unsealed, g.notifier.Trim(ctx))
}

// mirrorSettings does what an operator's command has left undone, because the catalog was down or the command was broken off.
func (g *Gateway) mirrorSettings(ctx context.Context, _ []byte) (jobs.Progress, error) {
	return jobs.Progress{}, clustermap.MirrorSettings(access.Unarchived(ctx), g.Groups[0].Client, g.Map.Snapshot(), g.S3.Catalog)
}
