package meta

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// The members of a group hold the same data, so their disks fill together. They end, and their supervisor starts them
// again while there is still no room. Nothing in their folders is damaged, so once the operator has made room the group
// must come back. A limit on the size of files stands in for the full disk.
func TestAGroupComesBackWhenItsFullDisksHaveRoomAgain(t *testing.T) {
	bug.Known(t, "member_gives_up_on_full_disk")
	g := startGroup(t, 0)
	must(g.dial(0).Put(t.Context(), "k", "acknowledged"))
	g.stop(everyone...)

	var roomy unix.Rlimit
	must(0, unix.Getrlimit(unix.RLIMIT_FSIZE, &roomy))
	full := []int{0, 1, 2}
	must(0, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1 << 20, Max: roomy.Max})) // which the members inherit
	g.start(full...)
	must(0, unix.Setrlimit(unix.RLIMIT_FSIZE, &roomy))
	for _, i := range full {
		g.await("a member finds that it has no room", func() bool { return strings.Contains(g.log(i), "file too large") })
	}

	for _, i := range full {
		_ = unix.Prlimit(g.processes[i].Pid, unix.RLIMIT_FSIZE, &roomy, nil) // which fails if it has ended
	}
	g.start(3, 4)
	for began := time.Now(); g.status(3).GetLeader() == 0; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 45*time.Second {
			t.Fatal("every member runs, with a sound folder and with room, and the group has had no leader for 45 s")
		}
		for _, i := range everyone {
			if g.processes[i].gone() {
				g.start(i) // as its supervisor would
			}
		}
	}
	if got := must(g.dial(3).Get(t.Context(), "k")); len(got.Kvs) != 1 {
		t.Error("an acknowledged write is gone")
	}
}
