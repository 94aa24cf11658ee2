package meta

import (
	"context"
	"io"
	"net"
	"testing"
	"time"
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
