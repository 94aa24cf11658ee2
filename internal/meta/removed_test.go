package meta

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// withSuccessor is g.cluster with a new name in the place of one member, which it lists as removed.
func (g *group) withSuccessor(i int) *topology.Cluster {
	var next topology.Cluster
	must(0, json.Unmarshal(must(json.Marshal(g.cluster)), &next))
	p := next.Groups[0].Members[i]
	next.Edition = topology.Edition{Format: 1, Removed: []string{p.Name}}
	rename := strings.NewReplacer(p.Name, "new"+p.Name).Replace
	p.Name, p.Addr, p.PeerAddr = rename(p.Name), rename(p.Addr), rename(p.PeerAddr)
	must(pki.Init(pki.Beside(g.file()), next.Index(), false))
	return &next
}

// The removed member takes no notice, and its successor has yet to start.
func TestARemovedMemberNeitherLearnsNorChangesAnything(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]int{"a follower": 1, "the leader": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t, 0)
			removed := (g.leader() + after) % len(everyone)
			honest := slices.DeleteFunc(slices.Clone(everyone), func(i int) bool { return i == removed })
			thief, client := g.dialMember(removed), g.dialMember(honest[0])
			next := g.withSuccessor(removed)
			for _, i := range honest {
				must(0, os.WriteFile(g.folder(i)+".next", must(json.Marshal(next)), 0o600))
				g.signal(syscall.SIGHUP, i)
			}
			isCutOff := func(times int) {
				t.Helper()
				for _, i := range honest {
					g.await("the others have dropped it", func() bool { return strings.Count(g.log(i), "has left the topology") >= times })
				}
				must(0, readsAndWrites(t.Context(), client, deadline))
				g.await("a secret is stored", func() bool { _, err := client.Put(t.Context(), "secret", "v"); return err == nil })
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				if _, err := thief.Delete(ctx, "k"); err == nil {
					t.Error("it has deleted a key")
				}
				if got, err := thief.Get(t.Context(), "secret", clientv3.WithSerializable()); err == nil && len(got.Kvs) > 0 {
					t.Error("it has the secret")
				}
			}
			isCutOff(1)

			g.kill(honest...)
			g.cluster = next
			g.start(honest...)
			isCutOff(2)
		})
	}
}

// A thief's member would go on naming a leader. So does this one, since no member hears of the change.
func TestClientsLeaveARemovedMember(t *testing.T) {
	t.Parallel()
	const removed = 1
	g := startGroup(t, 0)
	id := g.id(removed)
	var latest atomic.Pointer[topology.Cluster]
	latest.Store(g.cluster)
	conn := must(etcdclient.Connect(g.cluster, g.cluster.Groups[0], g.members[removed].Site, g.admin(), slog.New(slog.DiscardHandler)))
	defer conn.Close()
	conn.Follow(latest.Load)
	g.await("the client uses its own site", func() bool { return servedBy(t.Context(), conn.Client) == id })
	latest.Store(g.withSuccessor(removed))
	g.await("the client uses another member", func() bool { by := servedBy(t.Context(), conn.Client); return by != 0 && by != id })
	if state := conn.Examine(t.Context()); slices.Contains(state.Up, g.members[removed].Name) || len(state.Down) == 0 {
		t.Errorf("the members that are up are %q", state.Up)
	}
}

// etcd goes on for a second after it has applied its own removal, and panics if it is asked how it is.
func TestAMemberThatHasLostItsSeatSurvivesAProbe(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	i := g.leader() // which is sure to hear of it
	id := g.id(i)
	conn := must(etcdclient.DialMember(g.cluster, g.members[i], g.members[i].Site, g.admin()))
	defer conn.Close()
	g.await("it has another seat", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, _ = pb.NewClusterClient(conn).MemberRemove(ctx, &pb.MemberRemoveRequest{ID: id})
		state, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
		if g.processes[i].gone() {
			t.Fatal("it has crashed")
		}
		return err == nil && state.Header.MemberId != id
	})
}
