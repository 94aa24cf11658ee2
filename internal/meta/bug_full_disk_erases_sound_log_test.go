package meta

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// The members of a group hold the same data, so their disks fill one soon after another. A member that is started on a
// full disk has lost nothing, and has no room for a new copy either, so it must keep its log: the group needs it as
// soon as there is room again. A limit on the size of files stands in for the full disk.
func TestMembersKeepTheirSoundLogsWhileTheirDisksAreFull(t *testing.T) {
	bug.Known(t, "full_disk_erases_sound_log")
	g := startGroup(t, 0)
	must(g.dial(0).Put(t.Context(), "k", "acknowledged"))

	var roomy unix.Rlimit
	must(0, unix.Getrlimit(unix.RLIMIT_FSIZE, &roomy))
	for _, i := range []int{1, 2, 3} {
		g.stop(i)
		must(0, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1 << 20, Max: roomy.Max})) // which the member inherits
		g.start(i)
		must(0, unix.Setrlimit(unix.RLIMIT_FSIZE, &roomy))
		g.await("a member finds that it has no room", func() bool { return strings.Contains(g.log(i), "file too large") })
		select {
		case <-g.processes[i].exited:
		case <-time.After(10 * time.Second):
		}
	}

	g.kill(everyone...) // the last two disks fill as well, and then the operator makes room on all five
	g.start(everyone...)
	for began := time.Now(); g.status(0).GetLeader() == 0; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 45*time.Second {
			t.Fatal("no disk lost a byte and all have room, yet 45 s after a restart of every member the group has no leader")
		}
	}
	if got := must(g.dial(0).Get(t.Context(), "k")); len(got.Kvs) != 1 {
		t.Error("an acknowledged write is gone")
	}
}
