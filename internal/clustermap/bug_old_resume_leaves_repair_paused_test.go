package clustermap

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestAResumeByTheLastReleaseLiftsAPauseForEverywhere(t *testing.T) {
	bug.Known(t, "old_resume_leaves_repair_paused")
	ctx, g := t.Context(), startGroup(t, Saved{})
	g.must(SetPaused(ctx, g.etcd, []topology.SiteID{0, 1, LaterSites}, true))
	for site := range topology.SiteID(2) { // as 0.2.0 resumes
		_, err := g.etcd.Delete(ctx, pauseKey(site))
		g.must(err)
	}
	if g.now().PausedIn(0) {
		t.Error("repair is still paused")
	}
}
