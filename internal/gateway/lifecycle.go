package gateway

import (
	"context"
	"net/http"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/jobs"
	"github.com/regrow-archive/regrow/internal/jobs/lifecycle"
	"github.com/regrow-archive/regrow/internal/logbook"
)

func (g *Gateway) lifecycleJob() jobs.Job {
	g.lifecycle = &lifecycle.Job{
		Catalog: g.S3.Catalog, Day: g.S3.Day, Now: g.clock.Median, Removed: g.logExpiry,
		// As for a client's delete: one that the log cannot take would leave its key unreadable meanwhile.
		MayRemove: func(ctx context.Context) error { return g.S3.LogRoom(ctx, false) },
	}
	shards := func() []jobs.Shard { return g.lifecycle.Shards(jobs.Gateways(g.Cluster().ActiveSites()...)) }
	return jobs.Job{Name: "lifecycle", Shards: shards, Rate: g.lifecycle.Rate, Ready: g.settled}
}

// logExpiry lets an operator find out which rule has removed an object.
func (g *Gateway) logExpiry(bucket string, e catalog.Expiry, certain bool) {
	entry := logbook.Entry{Who: "rule " + e.Rule, Op: "DeleteObject", Bucket: bucket, Key: e.Key(), Status: http.StatusNoContent, Result: "OK"}
	if !certain { // as for a client's delete that the catalog did not confirm
		entry.Status, entry.Result = http.StatusServiceUnavailable, "ServiceUnavailable"
	}
	switch e.Kind {
	case catalog.StaleUpload:
		entry.Op = "AbortMultipartUpload"
	case catalog.OldVersion, catalog.LoneMarker:
		entry.VersionID = e.Object.VersionID
	}
	g.logbook.Add(logbook.Changes, entry)
}
