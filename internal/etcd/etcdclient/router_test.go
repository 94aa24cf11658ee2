package etcdclient

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

// lagging is a member that has a leader, and takes a set time over every call.
type lagging struct {
	pb.UnimplementedKVServer
	pb.UnimplementedMaintenanceServer
	lag   atomic.Int64
	puts  atomic.Int32
	lost  atomic.Bool // its leader
	stuck atomic.Bool // it answers no write

	readLag atomic.Int64 // besides
	reads   atomic.Int32
	probes  atomic.Int32
}

func (m *lagging) wait(ctx context.Context) error {
	return pace.Sleep(ctx, time.Duration(m.lag.Load()))
}

func (m *lagging) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	m.probes.Add(1)
	if m.lost.Load() {
		return &pb.StatusResponse{}, m.wait(ctx)
	}
	return &pb.StatusResponse{Leader: 1}, m.wait(ctx)
}

func (m *lagging) Range(ctx context.Context, _ *pb.RangeRequest) (*pb.RangeResponse, error) {
	m.reads.Add(1)
	return &pb.RangeResponse{Count: 1}, pace.Sleep(ctx, time.Duration(m.lag.Load()+m.readLag.Load()))
}

func (m *lagging) Put(ctx context.Context, _ *pb.PutRequest) (*pb.PutResponse, error) {
	m.puts.Add(1)
	if m.stuck.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &pb.PutResponse{}, m.wait(ctx)
}

// laggingGroup gives a client of prompt members, of which the first is in its site.
func laggingGroup(t *testing.T, size int) (pb.KVClient, []lagging) {
	r, members := laggingRouter(t, size, false)
	return pb.NewKVClient(r), members
}

func laggingRouter(t *testing.T, size int, ledgers bool) (*router, []lagging) {
	members := make([]lagging, size)
	var endpoints []*endpoint
	for i := range members {
		server, port := grpc.NewServer(), bufconn.Listen(1<<16)
		pb.RegisterKVServer(server, &members[i])
		pb.RegisterMaintenanceServer(server, &members[i])
		go server.Serve(port)
		t.Cleanup(server.Stop)
		dial := func(ctx context.Context, _ string) (net.Conn, error) { return port.DialContext(ctx) }
		conn := must(etcdport.Dial("member", insecure.NewCredentials(), grpc.WithContextDialer(dial)))
		endpoints = append(endpoints, &endpoint{local: i == 0, ledger: ledgers, conn: conn})
	}
	r := newRouter(t.Context(), "map", endpoints, slog.New(slog.DiscardHandler))
	time.Sleep(time.Second)
	return r, members
}

func TestAStarvedMemberIsUsedUntilItFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, members := laggingGroup(t, 1)
		members[0].lag.Store(int64(3 * probeTimeout))
		for range 5 {
			if _, err := client.Put(t.Context(), &pb.PutRequest{}); err != nil {
				t.Fatal(err)
			}
			if _, err := client.Range(t.Context(), &pb.RangeRequest{}); err != nil {
				t.Fatal(err)
			}
		}
		members[0].lag.Store(int64(time.Hour))
		began := time.Now()
		_, err := client.Put(t.Context(), &pb.PutRequest{})
		if took := time.Since(began); status.Code(err) != codes.Unavailable || took > 4*outageAfter {
			t.Fatalf("a write to a silent member gave %v after %v", err, took)
		}
		if n := members[0].puts.Load(); n != 6 {
			t.Fatalf("6 writes were sent %d times", n)
		}
	})
}

func TestCallsWaitOutAStallOfEveryMemberButNotForEver(t *testing.T) {
	for stall, want := range map[time.Duration]codes.Code{stallLimit: codes.OK, time.Hour: codes.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			client, members := laggingGroup(t, 3)
			lag := func(d time.Duration) {
				for i := range members {
					members[i].lag.Store(int64(d))
				}
			}
			lag(time.Hour)
			defer time.AfterFunc(stall, func() { lag(0) }).Stop()
			began := time.Now()
			time.Sleep(2 * probeTimeout)
			_, err := client.Put(t.Context(), &pb.PutRequest{})
			if took := time.Since(began); status.Code(err) != want || took > probeTimeout+stallLimit+outageAfter {
				t.Errorf("in a stall of %v, a write gave %v after %v", stall, err, took)
			}
		})
	}
}

func TestAStarvedGroupWithNoLeaderIsAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, members := laggingGroup(t, 3)
		for i := range members {
			members[i].lost.Store(true)
			members[i].lag.Store(int64(probeTimeout * 3 / 2))
		}
		time.Sleep(2 * probeTimeout)
		ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
		defer cancel()
		if _, err := client.Put(ctx, &pb.PutRequest{}); status.Code(err) != codes.Unavailable {
			t.Error(err)
		}
	})
}

func TestAPromptMemberElsewhereComesBeforeAStarvedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, members := laggingGroup(t, 2)
		members[0].lag.Store(int64(3 * probeTimeout))
		time.Sleep(etcdport.ProbeEvery + probeTimeout)
		for range 20 {
			time.Sleep(probeTimeout / 2)
			must(client.Put(t.Context(), &pb.PutRequest{}))
		}
		if n := members[0].puts.Load(); n > 0 {
			t.Fatalf("%d writes went to the starved member", n)
		}
	})
}

// As where processors are short, and more probes would only add to that.
func TestAClientKeepsToItsSiteWhileAllMembersAreLateNowAndThen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, members := laggingGroup(t, 5)
		const rounds = 1200
		rng := rand.New(rand.NewPCG(1, 0))
		for range rounds {
			for i := range members {
				members[i].lag.Store(int64(rng.ExpFloat64() * float64(100*time.Millisecond)))
			}
			go client.Put(t.Context(), &pb.PutRequest{})
			time.Sleep(etcdport.ProbeEvery)
		}
		if n := members[0].puts.Load(); n < rounds*3/4 {
			t.Errorf("only %d of %d writes went to the member in its site", n, rounds)
		}
		if near, far := members[0].probes.Load(), members[4].probes.Load(); far > near/2 {
			t.Errorf("that one had %d probes, and one in another site %d", near, far)
		}
	})
}

func TestAWriteOutlastsAStallOfItsMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, members := laggingGroup(t, 2)
		members[0].lag.Store(int64(outageAfter + 2*probeTimeout))
		var late errgroup.Group
		late.Go(func() error {
			_, err := client.Put(t.Context(), &pb.PutRequest{})
			return err
		})
		time.Sleep(2 * probeTimeout)
		must(client.Put(t.Context(), &pb.PutRequest{}))
		if err := late.Wait(); err != nil {
			t.Error(err)
		}
		if stalled, other := members[0].puts.Load(), members[1].puts.Load(); stalled != 1 || other != 1 {
			t.Errorf("the stalled member got %d writes and the other %d, want one each", stalled, other)
		}
	})
}

func TestAReadStaysWithALateMemberWhileThereIsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, members := laggingGroup(t, 1)
		const lag = outageAfter + probeTimeout // so that every probe fails
		members[0].lag.Store(int64(lag))
		must(client.Range(t.Context(), &pb.RangeRequest{}))
	})
}

func TestAClientWritesNothingToAMemberThatStatesNoFormats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, server, port := new(lagging), grpc.NewServer(), bufconn.Listen(1<<16)
		pb.RegisterKVServer(server, old)
		pb.RegisterMaintenanceServer(server, old)
		go server.Serve(port)
		t.Cleanup(server.Stop)
		dial := func(ctx context.Context, _ string) (net.Conn, error) { return port.DialContext(ctx) }
		e := &endpoint{member: true, local: true, conn: must(etcdport.Dial("member", insecure.NewCredentials(), grpc.WithContextDialer(dial)))}
		client := pb.NewKVClient(newRouter(t.Context(), "map", []*endpoint{e}, slog.New(slog.DiscardHandler)))
		_, err := client.Put(t.Context(), &pb.PutRequest{Key: []byte("k")})
		if old.puts.Load() > 0 || !strings.Contains(fmt.Sprint(err), "runs a release before 0.2.0") {
			t.Errorf("it has taken %d puts: %v", old.puts.Load(), err)
		}
	})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Each move breaks off the client's reads and watches.
func TestAClientStaysInItsSiteWhileAllMembersAreLateInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, members := laggingGroup(t, 5)
		const rounds = 600
		for round := range rounds {
			for i := range members {
				members[i].lag.Store(0)
				if (round+i)%len(members) < 3 {
					members[i].lag.Store(int64(300 * time.Millisecond))
				}
			}
			go client.Put(t.Context(), &pb.PutRequest{})
			time.Sleep(etcdport.ProbeEvery)
		}
		if n := members[0].puts.Load(); n < rounds*8/10 {
			t.Errorf("only %d of %d writes went to the member in its site", n, rounds)
		}
	})
}
