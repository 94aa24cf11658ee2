package meta

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
)

// Each letter is a look: the leader answers (a) or does not (.), the member is behind (b), has no leader (0), or has another (n).
func TestOnlyALeaderThatIsHeardAndDoesNotAnswerIsGivenUp(t *testing.T) {
	for _, c := range []struct{ name, looks, want string }{
		{"a cut, and its end", "a........a.", "-??????!!-?"},
		{"clients' reads are answered", "aaaaaaaaaa", "----------"},
		{"slow answers", "a......a......a", "-??????-??????-"},
		{"the member is starved", "abbbbbbbbbbbbb.", "-??????????????"},
		{"the leader is starved", "a.....0......0..", "-?????--?????--?"},
		{"no leader", "000000000000", "------------"},
		{"an entry arrives during a cut", "a.......b.", "-??????!!!"},
		{"a new leader", "a.......n.", "-??????!-?"},
	} {
		var s silence
		var got strings.Builder
		leader, passed := uint64(1), uint64(0)
		for _, event := range c.looks {
			switch event {
			case 'a':
				passed++
			case 'n':
				leader++
			}
			l := look{leader: leader, passed: passed, behind: event == 'b'}
			if event == '0' {
				l.leader = 0
			}
			switch ask, ignoredBy := s.note(l); {
			case ask && ignoredBy == leader:
				got.WriteByte('!')
			case ask && ignoredBy == 0:
				got.WriteByte('?')
			case ignoredBy == 0:
				got.WriteByte('-')
			}
		}
		if got.String() != c.want {
			t.Errorf("%s: %s gives %s, and not %s", c.name, c.looks, got.String(), c.want)
		}
	}
}

// A site's member hears its leader, and cannot answer it. Ready is what /healthz goes by.
func TestAClientWhoseMemberIsNotHeardIsServedOrNotReady(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	leader := g.members[g.leader()].Site
	site := 1 + leader%3 // whose only member has that number
	local := g.id(int(site))
	conn := must(etcdclient.Connect(g.cluster, g.cluster.Groups[0], site, g.admin(), slog.New(slog.DiscardHandler)))
	defer conn.Close()
	usesItsOwn := func() bool { return servedBy(t.Context(), conn.Client) == local }
	g.await("the client uses its own site", usesItsOwn)
	g.board.SetCut(site, leader, true)
	if err := readsAndWrites(t.Context(), conn.Client, deadline); err != nil {
		t.Fatalf("the client's calls still fail: %v. Its readiness is %v", err, conn.Ready())
	}
	g.await("the client is ready", func() bool { return conn.Ready() == nil })
	g.board.EndFaults()
	g.await("the client uses its own site again", usesItsOwn)
}

// Nothing leaves the site, so there is no other member to use.
func TestAMemberThatNobodyHearsIsNotReadyAndServesLocalReads(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	site := 1 + g.members[g.leader()].Site%3
	local := g.id(int(site))
	conn := must(etcdclient.Connect(g.cluster, g.cluster.Groups[0], site, g.admin(), slog.New(slog.DiscardHandler)))
	defer conn.Close()
	for _, other := range g.cluster.Sites {
		g.board.SetCut(site, other.ID, other.ID != site)
	}
	defer g.board.EndFaults()
	g.await("the client is not ready, and can read its own member", func() bool {
		return conn.Ready() != nil && servedBy(t.Context(), conn.Client) == local
	})
}
