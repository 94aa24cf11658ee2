package meta

import (
	"syscall"
	"testing"
	"time"
)

// startPatientGroup gives a group in which no delay below is long enough for Raft's own election.
func startPatientGroup(t *testing.T) *group {
	g := newGroup(t, 0)
	g.election = 3 * time.Second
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
