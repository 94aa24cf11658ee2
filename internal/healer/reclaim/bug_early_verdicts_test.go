package reclaim

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/meta/metatest"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A leader of 0.1.0 saves nothing in its first 10 s, and neither does this one, which has no Reclaimer.
func TestALeaderThatHasSavedNothingIsNotTakenToKnowVerdicts(t *testing.T) {
	bug.Known(t, "early_verdicts")
	ctx, etcd := t.Context(), metatest.Start(t)
	m, led := clustermap.New(etcd, slog.New(slog.DiscardHandler)), make(chan struct{}, 1)
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { m.Follow(ctx) })
	tasks.Go(func() {
		m.Lead(ctx, &topology.Process{Name: "healer"}, func(ctx context.Context, _ *clustermap.Term) { led <- struct{}{}; <-ctx.Done() })
	})
	<-led
	if knows, err := KnowsVerdicts(ctx, etcd, 0); knows || err != nil {
		t.Errorf("it knows them is %t: %v", knows, err)
	}
}
