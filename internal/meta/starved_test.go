package meta

import (
	"slices"
	"syscall"
	"testing"
	"time"
)

func TestAStarvedLeaderHandsOver(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 0)
	g.election = 3 * time.Second // so that no pause below is long enough for one
	g.start(everyone...)
	g.awaitServing(everyone...)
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

func TestALeaderStaysUnlessMostOfItsPeersAreMuchPrompter(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		noise [4]time.Duration
		heirs []string
	}{
		{[4]time.Duration{ms, 300 * ms, 20 * ms, ms}, []string{"a", "c", "d"}},
		{[4]time.Duration{ms, 300 * ms, 200 * ms, ms}, nil},
	} {
		var peers []promptness
		for i, noise := range c.noise {
			peers = append(peers, promptness{string(rune('a' + i)), noise})
		}
		if heirs := promptBeside(400*ms, peers); !slices.Equal(heirs, c.heirs) {
			t.Errorf("beside %v the heirs are %v, want %v", c.noise, heirs, c.heirs)
		}
	}
}
