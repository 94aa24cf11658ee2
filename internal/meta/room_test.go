package meta

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrow-archive/regrow/internal/meta/disk"
)

// The members of a group hold the same data, so their disks fill one soon after another. A member that is started on a
// full disk has lost nothing, and has no room for a new copy either, so it must keep its log: the group needs it as
// soon as there is room again. A limit on the size of files stands in for the full disk.
func TestMembersKeepTheirSoundLogsWhileTheirDisksAreFull(t *testing.T) {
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

// The members of a group hold the same data, so their disks fill together. They end, and their supervisor starts them
// again while there is still no room. Nothing in their folders is damaged, so once the operator has made room the group
// must come back. A limit on the size of files stands in for the full disk.
func TestAGroupComesBackWhenItsFullDisksHaveRoomAgain(t *testing.T) {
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

// etcd ends its process when a write fails. That is no crash, and no reason to doubt the database.
func TestAMemberWhoseDiskFillsWhileItRunsKeepsItsFiles(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	full := (g.leader() + 1) % len(everyone)
	id, client := g.id(full), g.dialMember(g.leader())
	must(0, unix.Prlimit(g.processes[full].Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1 << 20, Max: 1 << 20}, nil))
	stored := 0
	g.await("the member ends", func() bool {
		stored++
		_, _ = client.Put(t.Context(), fmt.Sprint(stored), string(make([]byte, 64<<10))) // an election may fail one
		return g.processes[full].gone()
	})
	if !strings.Contains(g.log(full), "check the disk's free space") {
		t.Error("it did not say why it ended")
	}
	if crash := must(os.ReadFile(filepath.Join(g.folder(full), "crash"))); len(crash) > 0 {
		t.Errorf("a full disk has put the database in doubt: %s", crash)
	}
	g.start(full)
	if g.id(full) != id && !strings.Contains(g.log(full), "its database is in doubt") { // as one that is ahead of its log is
		t.Error("the member was replaced, though its files were sound")
	}
}

func TestAMemberErasesNothingUntilANewCopyFits(t *testing.T) {
	t.Parallel()
	const crashed = 3
	g := startGroup(t, 0)
	rejoined, id := g.expectRejoin(crashed), g.id(crashed)
	g.end(syscall.SIGABRT, crashed)

	var fs syscall.Statfs_t
	must(0, syscall.Statfs(g.dir, &fs))
	database := filepath.Join(g.folder(crashed), "member/snap/db")
	size := must(os.Stat(database)).Size()
	if err := os.Truncate(database, int64(fs.Blocks)*fs.Bsize); err != nil || fs.Blocks == 0 {
		t.Skipf("this file system cannot have a sparse file as large as itself: %v", err)
	}
	g.start(crashed)
	g.await("the member ends", g.processes[crashed].gone)
	if log, err := disk.Folder(g.folder(crashed)).Tail(); err != nil || uint64(log.ID) != id {
		t.Fatalf("its log is gone: %v", err)
	}
	if !strings.Contains(g.log(crashed), "a new copy of the database needs") {
		t.Error("it did not say that it lacks room")
	}

	must(0, os.Truncate(database, size))
	g.start(crashed)
	rejoined()
}
