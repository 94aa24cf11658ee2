package meta

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A site's member hears its leader, and cannot answer it. Ready is what /healthz goes by.
func TestAClientWhoseMemberIsNotHeardIsServedOrNotReady(t *testing.T) {
	bug.Known(t, "unheard_member_passes_for_healthy")
	g := startGroup(t, 0)
	leader := g.members[g.leader()].Site
	site := 1 + leader%3
	conn := must(Connect(g.cluster, g.cluster.Groups[0], site, g.admin(), slog.New(slog.DiscardHandler)))
	defer conn.Close()
	must(conn.Put(t.Context(), "k", "before the cut"))
	g.board.SetCut(site, leader, true)
	defer g.board.EndFaults()
	for limit := time.Now().Add(15 * time.Second); conn.Ready() == nil; {
		try, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, err := conn.Put(try, "k", "during it")
		cancel()
		if err == nil {
			return
		} else if time.Now().After(limit) {
			t.Fatalf("the client is ready, and its writes still fail: %v", err)
		}
	}
}
