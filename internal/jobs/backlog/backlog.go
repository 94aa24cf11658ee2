// Package backlog tells operators how much work waits at each stage of an object's life, and whether that is shrinking.
//
// A background job counts the rows in the catalog, and keeps the last hour's counts in one record of the map's group. So a status
// reads only that record, and any gateway knows the trend. While no count changes, nothing crosses a link.
package backlog

import (
	"cmp"
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/jobs"
)

const recordKey, lifecycleJob = "jobs/backlogs", "lifecycle"

// stage is one kind of waiting work.
type stage struct {
	name, rows, action string
	job                string // whose passes clear it, if one does
	// count gives the time since which the first row has been due, if the rows show that.
	count func(Counter, context.Context) (_ int64, since time.Time, _ error)
}

const packingAction = "See whether `regrow status` shows the job pack as paused or failing. Packing also gives way to repair. If neither is the cause, add gateways."

var stages = []stage{
	{"pack", "stripes of small objects to pack", packingAction, "pack", Counter.unpacked},
	{"repack", "packs that have lost objects", packingAction, "pack", Counter.thinned},
	{"free", "deletes and moves whose space a site has yet to free", "See whether each site has a leading healer, and most of its nodes. That healer's log says what stops it.", "", Counter.unfreed},
	{"prune", "old records in the catalog", "See whether `regrow status` shows the job prune as paused or failing, and whether a restore is running.", "prune", Counter.unpruned},
	{"events", "events for webhooks", "See whether `regrow status` shows the job events as paused or failing, and whether the cluster file still names each bucket's webhook.", "", Counter.undelivered},
	{lifecycleJob, "buckets whose lifecycle rules have yet to be carried out today", "See whether `regrow status` shows the job lifecycle as paused or failing. If not, narrow the rules' prefixes, or spread the objects over more buckets.", lifecycleJob, Counter.unexpired},
}

// Counter is the job, and its part of the status.
type Counter struct {
	Cluster func() *topology.Cluster
	Catalog *catalog.Catalog
	Map     clientv3.KV
	Now     func() time.Time // the cluster's
	Shards  func(_ context.Context, job string) ([]report.Shard, error)
}

// Rate counts several times between two of packing's passes, but leaves the ledger alone for most of the time.
func (c Counter) Rate() jobs.Rate {
	every := min(max(c.Cluster().Timing.PackAfter/4, 5*time.Second), time.Minute)
	return jobs.Rate{Least: every, RestRatio: 20, BetweenPasses: every, Most: 10 * time.Minute}
}

// Step counts every backlog once.
func (c Counter) Step(ctx context.Context, _ []byte) (jobs.Progress, error) {
	began := time.Now()
	counts, since := make([]int64, len(stages)), make([]time.Time, len(stages))
	for i, s := range stages {
		var err error
		if counts[i], since[i], err = s.count(c, ctx); err != nil {
			return jobs.Progress{}, err
		}
	}
	busy, now := time.Since(began), c.Now()
	err := clustermap.UpdateRecord(ctx, clustermap.SharedRecords(c.Map), recordKey, func(all []history) (next []history) {
		for i, s := range stages {
			next = append(next, historyOf(all, s.name).with(counts[i], since[i], now))
		}
		return next
	})
	return jobs.Progress{Busy: busy}, err
}

func (c Counter) packingDue() time.Time { return c.Now().Add(-c.Cluster().Timing.PackAfter) }

func (c Counter) unpacked(ctx context.Context) (n int64, _ time.Time, err error) {
	if c.Cluster().PackUpTo > 0 {
		n, err = c.Catalog.Unpacked(ctx, c.packingDue())
	}
	return n, time.Time{}, err
}

func (c Counter) thinned(ctx context.Context) (n int64, _ time.Time, err error) {
	if c.Cluster().PackUpTo > 0 {
		n, err = c.Catalog.Unjudged(ctx, c.packingDue())
	}
	return n, time.Time{}, err
}

func (c Counter) unpruned(ctx context.Context) (int64, time.Time, error) {
	pruned, _, err := c.ForPruning(ctx)
	if err != nil {
		return 0, time.Time{}, err
	}
	n, err := pruned.Unpruned(ctx)
	return n, time.Time{}, err
}

// ForPruning gives the catalog, set to keep its log of released stripes until all sites but one have read it. Stripes whose entries went
// unread would look like lost objects. The last site can go by the word of two others, and every stripe lies on three or more.
// lag is how far behind the last but one is.
func (c Counter) ForPruning(ctx context.Context) (_ *catalog.Catalog, lag time.Duration, _ error) {
	var lags []time.Duration
	for _, site := range c.Cluster().LiveSites() {
		_, due, err := c.unfreedIn(ctx, site.ID)
		if err != nil {
			return nil, 0, err
		}
		now := c.Now()
		lags = append(lags, now.Sub(cmp.Or(due, now)))
	}
	slices.Sort(lags)
	lag = lags[len(lags)-2]
	return c.Catalog.WithReclaimAfter(c.Cluster().Timing.ReclaimAfter + lag), lag, nil
}

// undelivered leaves out the events that are merely on their way.
func (c Counter) undelivered(ctx context.Context) (int64, time.Time, error) {
	const onTheWay = 5 * time.Second
	_, oldest, err := c.Catalog.Outboxes(ctx)
	if err != nil || oldest.IsZero() {
		return 0, oldest, err
	}
	n, err := c.Catalog.Undelivered(ctx, c.Now().Add(-onTheWay))
	return n, oldest, err
}

// unexpired counts buckets, since to count the objects that are due takes the very walk that removes them.
func (c Counter) unexpired(ctx context.Context) (n int64, _ time.Time, _ error) {
	day := catalog.Day(c.Cluster().Timing.LifecycleDay)
	shards, err := c.Shards(ctx, lifecycleJob)
	for _, s := range shards {
		if day.Of(time.UnixMilli(s.Finished)) < day.Of(c.Now()) {
			n++
		}
	}
	return n, time.Time{}, err
}

// unfreedIn goes by the place in the log that a site's leading healer last saved. The time is when the first entry after it fell due, or zero.
func (c Counter) unfreedIn(ctx context.Context, site topology.SiteID) (n int64, due time.Time, _ error) {
	var progress struct{ Log catalog.Cursor }
	if err := clustermap.SiteRecords(c.Map, site).Read(ctx, "progress", &progress); err != nil {
		return 0, due, err
	}
	wait := c.Cluster().Timing.ReclaimAfter
	n, first, err := c.Catalog.Unread(ctx, progress.Log, c.Now().Add(-wait))
	if !first.IsZero() {
		due = first.Add(wait)
	}
	return n, due, err
}

// unfreed is that of the site which is furthest behind.
func (c Counter) unfreed(ctx context.Context) (most int64, since time.Time, _ error) {
	for _, site := range c.Cluster().LiveSites() {
		n, due, err := c.unfreedIn(ctx, site.ID)
		if err != nil {
			return 0, since, err
		} else if n > most {
			most, since = n, due
		}
	}
	return most, since, nil
}

// Report adds the backlogs to a status that has the jobs.
func (c Counter) Report(ctx context.Context, s *report.Status) error {
	var all []history
	if err := clustermap.SharedRecords(c.Map).Read(ctx, recordKey, &all); err != nil {
		return err
	}
	for _, stage := range stages {
		usual := c.Cluster().Timing.PackAfter
		if stage.job == lifecycleJob {
			usual = catalog.Day(c.Cluster().Timing.LifecycleDay).Length()
		}
		s.AddBacklog(historyOf(all, stage.name).judge(cleared(s.ShardsOf(stage.job)), c.Now(), usual), stage.rows, stage.action)
	}
	return nil
}

// cleared is when the slowest of a job's shards last came to the end of its work.
func cleared(shards []report.Shard) time.Time {
	if len(shards) == 0 {
		return time.Time{}
	}
	return time.UnixMilli(slices.MinFunc(shards, func(a, b report.Shard) int { return cmp.Compare(a.Finished, b.Finished) }).Finished)
}
