package meta

import (
	"log/slog"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
)

func TestASiteWhoseMemberIsNotHeardIsServedAgainWithinSeconds(t *testing.T) {
	g := startGroup(t, 0)
	leader := g.members[g.leader()].Site
	site := 1 + leader%3 // whose only member has that number
	local := g.id(int(site))
	conn := must(etcdclient.Connect(g.cluster, g.cluster.Groups[0], site, g.admin(), slog.New(slog.DiscardHandler)))
	defer conn.Close()
	g.await("the client uses its own site", func() bool { return servedBy(t.Context(), conn.Client) == local })
	g.board.SetCut(site, leader, true)
	defer g.board.EndFaults()
	if err := readsAndWrites(t.Context(), conn.Client, 5*time.Second); err != nil {
		t.Error(err)
	}
}
