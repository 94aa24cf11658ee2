package meta

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
)

// withholdCloses makes dead members look as if their power was cut: a process that has dialled one learns
// of it only by sending something, or at release.
func (g *group) withholdCloses() (release func()) {
	ctx, release := context.WithCancel(g.t.Context())
	for _, site := range g.cluster.Sites {
		proxy, front := site.Proxy, must(net.Listen("tcp", "127.0.0.1:0"))
		site.Proxy = front.Addr().String()
		g.t.Cleanup(func() { front.Close() })
		go func() {
			for caller, err := front.Accept(); err == nil; caller, err = front.Accept() {
				go func() {
					defer caller.Close()
					callee, err := net.Dial("tcp", proxy)
					if err != nil {
						return
					}
					defer callee.Close()
					go func() {
						io.Copy(caller, callee)
						callee.Close()
						<-ctx.Done()
						caller.Close()
					}()
					io.Copy(callee, caller)
				}()
			}
		}()
	}
	return release
}

func TestAfterAPowerCutAMemberServesOnlyOnceTheLeaderListens(t *testing.T) {
	t.Parallel()
	g := newGroup(t, testRTT)
	release := g.withholdCloses()
	g.start(everyone...)
	g.awaitServing(everyone...)
	l := g.load()
	follower := 1 + g.leader()%3
	g.kill(follower)
	g.start(follower)
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(heartbeat) {
		if s := g.status(follower); s != nil && s.Leader != s.Header.MemberId {
			t.Fatal("it serves, although the leader still reads the stream of its last life")
		}
	}
	l.advance(0, 1, 2, 3)
	release()
	g.awaitServing(follower)
	l.verify()
}

// Two members lose power. One of them leads next, and hears the other. Then a third takes over, which does not.
func TestAMemberTurnsClientsAwayWhileANewLeaderDoesNotListen(t *testing.T) {
	t.Parallel()
	g := newGroup(t, testRTT)
	release := g.withholdCloses()
	g.start(everyone...)
	g.awaitServing(everyone...)
	const stuck, cut, heir = 1, 2, 3 // each alone in its site
	moveTo := func(i int, id uint64) {
		g.await("it leads", func() bool {
			leader := g.leader()
			conn := must(etcdclient.DialMember(g.cluster, g.members[leader], 0, g.admin()))
			defer conn.Close()
			ctx, cancel := context.WithTimeout(t.Context(), moveTimeout)
			defer cancel()
			if _, err := pb.NewMaintenanceClient(conn).MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: id}); err != nil {
				t.Logf("moving the leadership from %d to %d: %v", leader, i, err)
			}
			return leader == i
		})
	}
	stuckID, heirID := g.id(stuck), g.id(heir)
	moveTo(stuck, stuckID)
	g.kill(cut, heir)
	g.start(cut, heir)
	moveTo(heir, heirID)
	g.awaitServing(cut)
	moveTo(stuck, stuckID)
	g.await("the member no longer answers probes", func() bool { return g.status(cut) == nil })
	must(0, readsAndWrites(t.Context(), g.dial(g.members[cut].Site), deadline))
	release()
	g.awaitServing(cut)
}
