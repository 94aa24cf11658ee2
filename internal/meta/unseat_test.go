package meta

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"
)

// startPatientGroup gives a group in which no delay below is long enough for Raft's own election.
func startPatientGroup(t *testing.T) *group {
	g := newGroup(t, 0)
	g.election, g.slowable = 3*time.Second, true
	g.start(everyone...)
	g.awaitServing(everyone...)
	return g
}

func TestAStarvedLeaderHandsOver(t *testing.T) {
	t.Parallel()
	g := startPatientGroup(t)
	first := g.leader()
	id := g.id(first)
	g.await("another member leads", func() bool {
		g.signal(syscall.SIGSTOP, first)
		time.Sleep(500 * time.Millisecond)
		g.signal(syscall.SIGCONT, first)
		time.Sleep(100 * time.Millisecond)
		s := g.status((first + 1) % len(everyone))
		return s != nil && s.Leader != 0 && s.Leader != id
	})
}

func TestALateLeaderIsDeposedUnlessAllAreAsLate(t *testing.T) {
	t.Parallel()
	const by = 1200 * time.Millisecond // longer than a trial may take, so that a busy machine makes no member later than another
	g := startPatientGroup(t)
	slow := func(by time.Duration, members ...int) {
		for _, i := range members {
			g.board.SetDelay(g.members[i].PeerAddr, by)
		}
	}
	verdicts := func() (n int) {
		for i := range everyone {
			n += strings.Count(g.log(i), "deposing the leader")
		}
		return n
	}
	slow(by, everyone...)
	time.Sleep(5 * time.Second) // for any trial that began before
	before := verdicts()
	time.Sleep(10 * time.Second)
	if more := verdicts() - before; more > 0 {
		t.Errorf("with all members equally late, followers deposed their leader %d times", more)
	}

	slow(0, everyone...)
	first := g.leader()
	id, other := g.id(first), (first+1)%len(everyone)
	client, stored := g.dialMember(other), []string{}
	slow(by, first)
	g.await("another member leads", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		key := fmt.Sprint("k", len(stored))
		if _, err := client.Put(ctx, key, "v"); err == nil {
			stored = append(stored, key)
		}
		s := g.status(other)
		return s != nil && s.Leader != 0 && s.Leader != id
	})
	slow(0, first)
	g.await("the old leader follows", func() bool { return readsAndWrites(t.Context(), g.dialMember(first), heartbeat) == nil })
	for _, key := range stored {
		if got, err := g.dialMember(first).Get(t.Context(), key); err != nil || got.Count != 1 {
			t.Errorf("%s was acknowledged, and reads as %v: %v", key, got, err)
		}
	}
}
