package meta

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// stock writes enough keys for several stretches, all before those of the tests.
func (g *group) stock(stretches int) {
	client := g.dial(0)
	for n := 0; n < stretches*stretchKeys; {
		var puts []clientv3.Op
		for range 1024 {
			puts, n = append(puts, clientv3.OpPut(fmt.Sprintf("#%06d", n), "")), n+1
		}
		g.await("the keys are written", func() bool {
			_, err := client.Txn(g.t.Context()).Then(puts...).Commit()
			return err == nil
		})
	}
}

// No checksum shows a key that has become another: it just seems to be absent.
func TestAMemberThatStartsHasItsLastKeyConfirmed(t *testing.T) {
	g, l := busyGroup(t)
	const name = "zz, a key that a flipped bit will change"
	g.stock(6)
	must(g.dial(0).Put(t.Context(), name, "v"))
	must(g.dialMember(1).Get(t.Context(), name))
	id := g.id(2)
	g.stop(2)
	g.start(2)
	if g.id(2) != id {
		t.Fatal("a sound member was replaced")
	}

	rejoined := g.expectRejoin(1)
	g.stop(1)
	if !g.flip(1, "member/snap/db", name) {
		t.Fatal("found nothing to flip")
	}
	g.start(1)
	rejoined()
	if got := must(g.dialMember(1).Get(t.Context(), name)); got.Count != 1 {
		t.Fatal("the key is gone")
	}
	l.verify()
}

func TestTheScrubGoesOnToLaterStretches(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	g.stock(1)
	must(g.dial(0).Put(t.Context(), "canary", canary))
	must(g.dialMember(1).Get(t.Context(), "canary"))
	id := g.id(1)
	g.await("the value is in the database", func() bool {
		time.Sleep(2 * heartbeat) // nothing is written, so no page moves after this
		g.signal(syscall.SIGSTOP, 1)
		defer g.signal(syscall.SIGCONT, 1)
		return g.flip(1, "member/snap/db", canary)
	})
	g.await("the member has rejoined", func() bool { return g.id(1) != id })
}
