package status_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// awaitHealthz waits until every gateway's /healthz fails, or passes.
func awaitHealthz(c *labtest.Cluster, passes bool) {
	c.Eventually(fmt.Sprint("/healthz passes: ", passes), func() error {
		for _, g := range c.File().Gateways {
			if _, err := fixture.Fetch(g.URL + "/healthz"); (err == nil) != passes {
				return fmt.Errorf("%s: %v", g.URL, err)
			}
		}
		return nil
	})
}

func TestAGroupWithoutItsQuorumIsNotHealthy(t *testing.T) {
	c := labtest.Start(t, "--ledger-capacity", "64MiB")
	objects := c.Fill(5e6, labtest.Mixed)
	for i, group := range []string{"map", "ledgers", "catalog1"} {
		members := slices.DeleteFunc(fixture.Metadata(c), func(name string) bool {
			return !strings.HasPrefix(name, strings.TrimSuffix(group, "s")+"-")
		})
		held, quota := 0, int64(8<<30)
		if group == "ledgers" {
			held, quota = len(objects), 64<<20
		}
		g := c.Await("all members", func(s *report.Status) bool { return s.Healthy && len(s.Problems) == 0 }).Metadata[i]
		if g.Name != group || g.Members != 5 || g.MembersUp != 5 || g.Objects != int64(held) || g.Used == 0 || g.Quota != quota {
			t.Errorf("with %d objects: %+v", len(objects), g)
		}

		c.Lab("kill", members[0])
		fixture.AwaitProblem(t, c, report.MemberDown, group)
		c.Await("healthy with 4 members", func(s *report.Status) bool { return s.Healthy && s.Metadata[i].MembersUp == 4 })

		c.Lab("kill", members[1:3]...)
		if c.Status().Healthy {
			t.Errorf("healthy with 3 of %s's 5 members down", group)
		}
		awaitHealthz(c, false)
		if s := fixture.AwaitProblem(t, c, report.NoQuorum, group); s.Healthy || s.Metadata[i].MembersUp > 2 {
			t.Errorf("healthy %v, with %+v", s.Healthy, s.Metadata[i])
		}
		c.Lab("start", members[:3]...)
		awaitHealthz(c, true)
	}
}

func TestAnExternalGroupWarnsBeforeItIsFullAndIsNotHealthyAfter(t *testing.T) {
	const quota = 8 << 20
	etcd := etcdtest.Start(t, func(c *embed.Config) { c.QuotaBackendBytes = quota })
	c := labtest.Start(t, "--etcd", "http://"+etcd.Endpoints()[0])
	if g := c.Healed().Metadata[2]; g.Members != 1 || g.MembersUp != 1 || g.Quota != quota {
		t.Errorf("%+v", g)
	}
	fillTo := func(size int64) {
		for {
			state, err := etcd.Status(t.Context(), etcd.Endpoints()[0])
			if c.Must(err); state.DbSize >= size || len(state.Errors) > 0 {
				return
			}
			_, _ = etcd.Put(t.Context(), "filler", strings.Repeat("x", 32<<10)) // a refusal raises the alarm
			_, _ = etcd.HashKV(t.Context(), etcd.Endpoints()[0], 0)             // commits, so that the size is up to date
		}
	}
	fillTo(quota * 82 / 100)
	fixture.AwaitProblem(t, c, report.QuotaLow, "catalog1")
	c.Healed()

	fillTo(2 * quota)
	if s := fixture.AwaitProblem(t, c, report.QuotaFull, "catalog1"); s.Healthy {
		t.Error("healthy with the quota full")
	}
	awaitHealthz(c, false)
}

// Before version 3.6 etcd does not tell its quota, so its alarm is all that the status can go by.
func TestAFullExternalGroupThatTellsNoQuotaRefusesNewObjects(t *testing.T) {
	c, _ := onAFullEtcd(t)
	if err := c.Clients[0].Put(t.Context(), load.Object{Key: "new", Seed: 1, Size: 100}); load.StatusOf(err) != http.StatusServiceUnavailable {
		t.Errorf("a new object gave %v", err)
	}
}

// onAFullEtcd also gives an object that was stored before.
func onAFullEtcd(t *testing.T) (*labtest.Cluster, load.Object) {
	tellNoQuota := func(ctx context.Context, q any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		answer, err := handle(ctx, q)
		if state, ok := answer.(*pb.StatusResponse); ok && err == nil {
			state.DbSizeQuota = 0
		}
		return answer, err
	}
	etcd := etcdtest.Start(t, func(c *embed.Config) {
		c.QuotaBackendBytes, c.GRPCAdditionalServerOptions = 4<<20, []grpc.ServerOption{grpc.ChainUnaryInterceptor(tellNoQuota)}
	})
	c, ctx := labtest.Start(t, append(strings.Fields(fixture.SmallAndSlowToFree), "--etcd", "http://"+etcd.Endpoints()[0])...), t.Context()
	kept := fixture.PutSmall(t, c, "kept", 1)[0]
	if g := c.Healed().Metadata[2]; g.Quota != 0 {
		t.Fatalf("the group tells its quota: %+v", g)
	}
	var err error
	for err == nil {
		_, err = etcd.Put(ctx, "filler", strings.Repeat("x", 32<<10))
	}
	fixture.AwaitProblem(t, c, report.QuotaFull, "catalog1")
	awaitHealthz(c, false)
	return c, kept
}

func TestAFullCatalogRefusesNewObjectsAndGoesOnDeleting(t *testing.T) {
	c, ctx := labtest.Start(t, "--ledger-capacity", "16MiB"), t.Context()
	client, doomed := c.Clients[0], c.Fill(20e6, labtest.Mixed)
	fresh := c.Fresh(20e6, labtest.Mixed)
	upload, err := client.StartUpload(ctx, fresh[0])
	c.Must(err)
	identity, file := fixture.Stolen(c, "admin")
	etcd, err := etcdclient.Connect(file, file.Groups[1], 0, identity, slog.New(slog.DiscardHandler))
	c.Must(err)
	defer etcd.Close()
	for n := range 32 {
		junk := make([]byte, 512<<10)
		rand.Read(junk)
		_, err := etcd.Put(ctx, fmt.Sprint("z", n), string(junk))
		c.Must(err)
	}
	fixture.AwaitProblem(t, c, report.QuotaFull, "ledgers")
	c.Eventually("new objects, uploads and parts are refused", func() error {
		_, errStart := client.StartUpload(ctx, fresh[1])
		for _, err := range []error{client.Put(ctx, fresh[1]), errStart, upload.SendPart(ctx, 1)} {
			if load.StatusOf(err) != http.StatusInsufficientStorage || !strings.Contains(err.Error(), "the catalog is full") {
				return fmt.Errorf("got %v", err)
			}
		}
		return nil
	})
	awaitHealthz(c, true)
	c.Verify(c.Clients)
	stored := func(s *report.Status) int64 { return labtest.Site(s, "a").Used - labtest.Site(s, "a").Log.Bytes } // which has the junk
	before := stored(c.Status())
	c.Must(upload.Abort(ctx))
	for _, o := range doomed {
		c.Must(client.Delete(ctx, o.Key))
	}
	c.Await("the space is freed", func(s *report.Status) bool { return stored(s) < before/2 })

	_, err = etcd.Delete(ctx, "z", clientv3.WithPrefix())
	c.Must(err)
	c.Eventually("new objects are taken again", func() error { return client.Put(ctx, fresh[1]) })
}
