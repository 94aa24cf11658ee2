package meta

import (
	"encoding/json"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// withLinkedSuccessor is withSuccessor, and has the links admit its addresses. They know only the first topology.
func (g *group) withLinkedSuccessor(i int) *topology.Cluster {
	next := g.withSuccessor(i)
	p := next.Groups[0].Members[i]
	var linked topology.Cluster
	must(0, json.Unmarshal(must(json.Marshal(g.cluster)), &linked))
	site := linked.Sites[p.Site]
	site.Nodes = append(site.Nodes, &topology.Process{Name: "stand-in", Role: topology.Node, Site: p.Site, Addr: p.Addr, PeerAddr: p.PeerAddr})
	g.linked.Store(linked.Index())
	return next
}

// startWith starts some members on a topology, and leaves the group's at that.
func (g *group) startWith(c *topology.Cluster, members ...int) {
	g.cluster, g.members = c, c.Groups[0].Members
	g.start(members...)
}

func (g *group) awaitLogged(i int, text string) {
	g.await("a member says: "+text, func() bool { return strings.Contains(g.log(i), text) })
}

func TestMembersThatStartOnAnOldTopologyFoundTheLatestGroup(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 0)
	next := g.withLinkedSuccessor(0)
	g.start(3, 4)
	g.startWith(next, 0, 1, 2)
	for _, i := range []int{3, 4} {
		g.awaitLogged(i, "waiting to join")
		must(0, os.WriteFile(g.folder(i)+".next", must(json.Marshal(next)), 0o600))
		g.signal(syscall.SIGHUP, i)
	}
	g.awaitServing(everyone...)
	for _, i := range everyone {
		if strings.Contains(g.log(i), "panic") {
			t.Errorf("member %d has logged:\n%s", i, g.log(i))
		}
	}
}

func TestALeaderOnAnOldTopologyUnseatsNoSuccessor(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 0)
	old, next := g.cluster, g.withLinkedSuccessor(0)
	g.startWith(next, everyone...)
	g.awaitServing(everyone...)
	g.stop(everyone...)
	g.startWith(old, everyone...)
	g.awaitLogged(0, "has its seat from a later topology")
}
