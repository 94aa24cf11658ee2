package meta

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	model "github.com/regrow-archive/regrow/internal/testbed/disk"
	"github.com/regrow-archive/regrow/internal/testbed/syncs"
)

func init() {
	if os.Getenv(launchEnv) != "" {
		syncs.Obey(new(model.Panel))
	}
}

// hangDisk is for a group that is quiet, as the map's nearly always is.
func (g *group) hangDisk(i int) { g.hangSyncs(i, syncs.All) }

func (g *group) hangSyncs(i int, which syncs.Calls) {
	time.Sleep(3 * time.Second) // for the database to be written out
	g.signal(syscall.Signal(which), i)
	g.await("the disk hangs", func() bool {
		if strings.Contains(g.log(i), syncs.CannotHang) {
			g.t.Skip(syncs.CannotHang)
		}
		return strings.Contains(g.log(i), syncs.Hang)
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
	conn := must(etcdclient.Connect(g.cluster, g.cluster.Groups[0], 0, g.admin(), slog.New(slog.DiscardHandler)))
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

// The state file can still be written, as when only the log lies on a bad part of the disk.
func TestClientsLeaveAMemberWhoseLogAloneHangs(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	hung := 1 + g.leader()%3
	near, local := g.dial(g.members[hung].Site), g.id(hung)
	g.await("the client uses its own site", func() bool { return servedBy(t.Context(), near) == local })
	g.hangSyncs(hung, syncs.OnlyData)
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
