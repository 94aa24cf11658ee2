package meta

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

const syncsHang, syncsCannotHang = "syncs hang from now on", "syncs cannot be made to hang"

// A member's disk hangs at SIGUSR1: every later fsync and fdatasync of the process blocks for good.
// At SIGUSR2 only fdatasync does, which etcd uses and the ledger does not.
func init() {
	if os.Getenv(launchEnv) == "" {
		return
	}
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		other := map[os.Signal]uint32{syscall.SIGUSR1: unix.SYS_FSYNC, syscall.SIGUSR2: unix.SYS_FDATASYNC}[<-asked]
		if err := blockSyncs(other); err != nil {
			fmt.Fprintln(os.Stderr, syncsCannotHang, err)
		} else {
			fmt.Fprintln(os.Stderr, syncsHang)
		}
	}()
}

// blockSyncs has the kernel hand fdatasync and another call to a listener that never answers.
func blockSyncs(other uint32) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: other, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}

// hangDisk is for a group that is quiet, as the map's nearly always is.
func (g *group) hangDisk(i int) { g.hangSyncs(i, syscall.SIGUSR1) }

func (g *group) hangSyncs(i int, which syscall.Signal) {
	time.Sleep(3 * time.Second) // for the database to be written out
	g.signal(which, i)
	g.await("the disk hangs", func() bool {
		if strings.Contains(g.log(i), syncsCannotHang) {
			g.t.Skip(syncsCannotHang)
		}
		return strings.Contains(g.log(i), syncsHang)
	})
}

// readsAndWrites keeps trying for this long, and gives the last error.
func readsAndWrites(ctx context.Context, client *clientv3.Client, limit time.Duration) (err error) {
	for began := time.Now(); time.Since(began) < limit; time.Sleep(heartbeat) {
		attempt, cancel := context.WithTimeout(ctx, 5*time.Second)
		if _, err = client.Get(attempt, "k"); err == nil {
			_, err = client.Put(attempt, "k", "v")
		}
		if cancel(); err == nil {
			break
		}
	}
	return err
}

// The other four members go on, so the clients in the hung member's site must too.
func TestClientsLeaveAMemberWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	const hung = 1
	g := startGroup(t, 0)
	near, far, local := g.dial(g.members[hung].Site), g.dial(2), g.id(hung)
	g.await("the client uses its own site", func() bool { return servedBy(t.Context(), near) == local })
	g.hangDisk(hung)
	must(0, readsAndWrites(t.Context(), far, deadline))
	if err := readsAndWrites(t.Context(), near, deadline); err != nil {
		t.Fatalf("for %v the hung member's site could neither read nor write (%v), although four members are sound; "+
			"the client still uses that member: %v; the member still names a leader: %v",
			deadline, err, servedBy(t.Context(), near) == local, g.status(hung).GetLeader() != 0)
	}
}

// A hung member names its last leader for ever. Members that restart must not wait for that leader.
func TestAMemberWhoseDiskHangsKeepsNoOtherFromStarting(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	leader := g.leader()
	hung, other, survivor := (leader+1)%5, (leader+2)%5, (leader+3)%5
	client := g.dialMember(survivor)
	g.hangDisk(hung)
	must(0, readsAndWrites(t.Context(), client, deadline))
	g.kill(leader, other)
	g.start(leader, other)
	if err := readsAndWrites(t.Context(), client, deadline); err != nil {
		t.Fatalf("four sound members have run for %v and elected nobody (%v); one that restarted waits for the hung one's leader: %v",
			deadline, err, strings.Contains(g.log(leader), "its peers follow a leader that it cannot reach"))
	}
}

func TestTheStatusNamesAMemberWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	hung := g.leader()
	stopped := (hung + 1) % len(everyone)
	conn := must(Connect(g.cluster, g.cluster.Groups[0], 0, g.admin(), slog.New(slog.DiscardHandler)))
	defer conn.Close()
	g.stop(stopped)
	g.hangDisk(hung)
	g.await("the group works, and only that member is called hung", func() bool {
		state := conn.Examine(t.Context())
		names := func(p report.Problem) bool {
			return p.Kind == report.MemberHung && p.Severity == report.Error && strings.Contains(p.Text, g.members[hung].Name)
		}
		return state.Writable() && state.MembersUp == 3 && len(state.Hung) == 1 && slices.ContainsFunc(state.Problems(), names)
	})
}

// The ledger can still be written, as when only the log lies on a bad part of the disk.
func TestClientsLeaveAMemberWhoseLogAloneHangs(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	hung := 1 + g.leader()%3
	near, local := g.dial(g.members[hung].Site), g.id(hung)
	g.await("the client uses its own site", func() bool { return servedBy(t.Context(), near) == local })
	g.hangSyncs(hung, syscall.SIGUSR2)
	must(0, readsAndWrites(t.Context(), near, deadline))
}

func TestAMemberWhoseDiskHangsDoesNotHoldUpAReformation(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	leader := g.leader()
	hung, survivor := (leader+1)%5, (leader+2)%5
	g.hangDisk(hung)
	g.await("it has noticed", func() bool { return strings.Contains(g.log(hung), "since its disk does not") })
	g.kill(leader, (leader+3)%5, (leader+4)%5)
	ctx, cancel := context.WithTimeout(t.Context(), deadline)
	defer cancel()
	if name, err := Reform(ctx, g.cluster, g.cluster.Groups[0], g.admin()); err != nil || name != g.members[survivor].Name {
		t.Fatalf("it was re-formed from %q: %v", name, err)
	}
}
