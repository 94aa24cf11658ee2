package security_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// mapAsHealer does not use fixture.DialAs, which would turn the members' rules off.
func mapAsHealer(t *testing.T, c *labtest.Cluster) *clientv3.Client {
	identity, file := fixture.Stolen(c, "a-healer1")
	etcd, err := etcdclient.Dial(file, file.Groups[0], 0, identity, slog.New(slog.DiscardHandler))
	c.Must(err)
	t.Cleanup(func() { etcd.Close() })
	return etcd
}

func TestAHealerNeitherFencesTheMapAloneNorWritesAToken(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		etcd := mapAsHealer(t, c)
		history := clustermap.FenceOf(etcd)
		h, err := history.Read(t.Context(), nil)
		c.Must(err)
		if err := history.Fence(t.Context(), h.Head.Era, "for no reason"); status.Code(err) != codes.PermissionDenied {
			t.Errorf("a fence with no evidence gives %v", err)
		}
		all, err := etcd.Get(t.Context(), "history/", clientv3.WithPrefix())
		c.Must(err)
		tokens := 0
		for _, kv := range all.Kvs {
			if key := string(kv.Key); key == "history/a/head" || strings.HasPrefix(key, "history/t/") {
				tokens++
				_, put := etcd.Put(t.Context(), key, string(kv.Value))
				_, deleted := etcd.Delete(t.Context(), key)
				if status.Code(put) != codes.PermissionDenied || status.Code(deleted) != codes.PermissionDenied {
					t.Errorf("%s: a put gives %v, and a delete %v", key, put, deleted)
				}
			}
		}
		if tokens < 2 {
			t.Errorf("the map has %d keys with tokens", tokens)
		}
		time.Sleep(5 * time.Second)
		c.Must(c.At("b")[0].Put(t.Context(), load.Object{Key: "later", Size: 3000}))
	})
}

func TestTheHealersOfTwoSitesFenceAMapThatGoesBackWhileNoGatewayRuns(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		rollBack := c.CopyGroup("map")
		time.Sleep(15 * time.Second)
		c.Lab("kill", labtest.Names(c.Processes("gateway", ""))...)
		rollBack()
		time.Sleep(30 * time.Second)
		if h, err := clustermap.FenceOf(mapAsHealer(t, c)).Read(t.Context(), nil); err != nil || h.Fence == "" {
			t.Errorf("the map is not fenced: %+v, %v", h, err)
		}
	})
}
