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
		absent := clientv3.Compare(clientv3.Version(string(puts[0].KeyBytes())), "=", 0) // a try that timed out may have applied
		g.await("the keys are written", func() bool {
			_, err := client.Txn(g.t.Context()).If(absent).Then(puts...).Commit()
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
	client := g.dial(0)
	must(client.Put(t.Context(), "canary", canary))
	id := g.id(1)
	g.await("the member has rejoined", func() bool {
		if g.id(1) != id {
			return true
		}
		g.signal(syscall.SIGSTOP, 1) // bbolt moves pages, so the flip would miss, or strike something else
		time.Sleep(50 * time.Millisecond)
		g.flip(1, "member/snap/db", canary)
		g.signal(syscall.SIGCONT, 1)
		_, _ = client.Put(t.Context(), "other", "") // etcd reads the last values written from its memory
		time.Sleep(2 * heartbeat)
		return false
	})
}
