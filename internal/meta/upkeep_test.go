package meta

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
)

// outrunLogs has these members save a snapshot. Once they have restarted from it, their logs no longer go back to the start.
func (g *group) outrunLogs(members ...int) {
	client := g.dial(0)
	var writers errgroup.Group
	writers.SetLimit(500)
	for i := range etcdserver.DefaultSnapshotCount {
		writers.Go(func() error {
			for g.t.Context().Err() == nil {
				if _, err := client.Delete(g.t.Context(), fmt.Sprint("absent", i)); err == nil {
					break
				}
			}
			return nil
		})
	}
	must(0, writers.Wait())
	for _, i := range members {
		g.await("it has a snapshot", func() bool {
			return len(must(filepath.Glob(filepath.Join(g.folder(i), "member/snap/*.snap")))) > 0
		})
	}
}

func TestAMemberDoesNotServeWhileItFetchesTheDatabase(t *testing.T) {
	g, l := busyGroup(t)
	others, id := []int{0, 1, 2, 4}, g.id(3)
	g.board.Isolate(3)
	g.outrunLogs(others...)
	g.kill(others...)
	g.start(others...)
	g.awaitServing(others...)
	g.board.Rejoin(3)
	g.await("it has stopped serving, and begun again", func() bool {
		_, after, stopped := strings.Cut(g.log(3), "not serving until")
		return stopped && strings.Contains(after, "msg=serving")
	})
	if g.id(3) != id {
		t.Error("a sound member was replaced")
	}
	l.verify()
}

func TestLearnerGetsAWholeDatabase(t *testing.T) {
	g, l := busyGroup(t)
	g.outrunLogs(everyone...)
	rejoined := g.expectRejoin(3)
	g.kill(everyone...)
	g.erase(3)
	g.start(everyone...)
	rejoined()

	id := g.id(3)
	g.kill(3)
	g.start(3)
	if g.id(3) != id {
		t.Fatal("it could not restart from the database that it was sent")
	}
	l.verify()
}

func TestOnlyWorkThatStandsStillIsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var looks uint64
		for name, look := range map[string]func() (uint64, bool){
			"idle":  func() (uint64, bool) { return 7, false },
			"slow":  func() (uint64, bool) { looks++; return looks / 100, true },
			"stuck": func() (uint64, bool) { return 7, true },
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 10*stuckAfter)
			if got := stalls(ctx, look); got != (name == "stuck") {
				t.Errorf("%s: %v", name, got)
			}
			cancel()
		}
	})
}

func TestMembersDefragmentInTurn(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	client, value := g.dial(0), string(make([]byte, 1<<20))
	term := func() uint64 { return g.status(g.leader()).GetRaftTerm() }
	first, excused := term(), uint64(0)
	for stored := 0; stored < defragAbove>>20+4; {
		_, err := client.Put(t.Context(), "big", value)
		if err == nil {
			stored++
		} else if excused++; !errors.Is(err, rpctypes.ErrTimeoutDueToLeaderFail) || excused > min(2, term()-first) {
			t.Fatal(err) // a stalled machine may cause an election or two, and each may fail one write
		}
	}
	l := g.load()
	must(client.Compact(t.Context(), must(client.Delete(t.Context(), "big")).Header.Revision, clientv3.WithCompactPhysical()))
	shrunk := func(s *pb.StatusResponse) bool { return s != nil && s.DbSize < defragAbove/4 }
	g.await("the member whose turn it is has shrunk", func() bool {
		for i := range everyone {
			if shrunk(g.status(i)) {
				return true
			}
		}
		return false
	})
	l.verify()
}

// Gateways hear late that a group is crowded, and the writes that they have admitted go on. A delete comes with a put.
func TestATinyQuotaLeavesRoomForAdmittedWritesAndDeletes(t *testing.T) {
	t.Parallel()
	const quota, record = 4 << 20, 256 << 10
	g := newGroup(t, 0)
	g.cluster.Quota = quota
	g.start(everyone...)
	g.awaitServing(everyone...)
	conn := must(etcdclient.Connect(g.cluster, g.cluster.Groups[0], 0, g.admin(), slog.New(slog.DiscardHandler)))
	defer conn.Close()
	for n := range 2 * quota / record {
		g.await("a write is answered", func() bool {
			_, err := conn.Put(t.Context(), fmt.Sprint(n), string(make([]byte, record)))
			if errors.Is(err, rpctypes.ErrNoSpace) {
				t.Fatalf("the group is full after %d bytes", n*record)
			}
			return err == nil
		})
	}
	g.await("it is crowded by its own quota, and serves", func() bool {
		state := conn.Examine(t.Context())
		return state.Quota == quota && !state.Full && conn.Crowded() && conn.Ready() == nil
	})
}

func TestAHigherQuotaLiftsTheAlarm(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 0)
	g.cluster.Quota = 4 << 20
	g.start(everyone...)
	g.awaitServing(everyone...)
	client, stored := g.dial(0), 0
	put := func() error {
		stored++
		_, err := client.Put(t.Context(), fmt.Sprint(stored), string(make([]byte, 128<<10)))
		return err
	}
	g.await("the group is full", func() bool { return errors.Is(put(), rpctypes.ErrNoSpace) })
	g.kill(4) // an alarm of its own must not outlive it
	g.cluster.Quota *= 4
	for i := range 4 {
		g.stop(i)
		g.start(i)
		g.awaitServing(i)
	}
	g.await("it takes writes again", func() bool { return put() == nil })
}

func TestWhenDefragmentingIsWorthIt(t *testing.T) {
	const gb, quota = 1 << 30, 10 << 30
	for name, c := range map[string]struct {
		now, last usage
		want      bool
	}{
		"small, and mostly in use":  {usage{4 * gb, 3 * gb, 1e9}, usage{}, false},
		"small, and mostly free":    {usage{4 * gb, 1 * gb, 0}, usage{}, true},
		"large, and grown":          {usage{8 * gb, 8 * gb, 0}, usage{size: 7 * gb}, true},
		"large, and only busy":      {usage{8 * gb, 8 * gb, 1e9}, usage{size: 8 * gb}, false},
		"full, and idle":            {usage{9 * gb, 9 * gb, 1e9 + 1000}, usage{9 * gb, 0, 1e9}, false},
		"full, and deleted from":    {usage{9 * gb, 9 * gb, 1e9 + 2e5}, usage{9 * gb, 0, 1e9}, true},
		"at the quota, with spaces": {usage{10 * gb, 9 * gb, 0}, usage{size: 10 * gb}, true},
	} {
		if got := worthDefrag(c.now, c.last, quota); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
