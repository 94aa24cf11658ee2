package meta

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

func anyRecord(topology.SiteID) []access.Rule {
	return []access.Rule{{May: access.Put, On: access.Prefix("records/")}}
}

func TestAHealerDoesNotFillTheMapsGroup(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 0)
	g.setHealers()
	g.start(everyone...)
	g.awaitServing(everyone...)
	as := func(name string, site topology.SiteID) *clientv3.Client {
		client := must(etcdclient.Dial(g.cluster, g.cluster.Groups[0], site, must(pki.Load(pki.Beside(g.file()), name)), slog.New(slog.DiscardHandler)))
		t.Cleanup(func() { client.Close() })
		return client
	}
	thief, honest := as("healer1", 1), as("healer2", 2)
	for i := 0; ; i++ {
		_, err := thief.Put(t.Context(), fmt.Sprint("records/", i), strings.Repeat("x", 500e3))
		if status.Code(err) == codes.PermissionDenied && i > 0 {
			break
		} else if i == 200 {
			t.Fatalf("after 100 MB, a put gives %v", err)
		}
	}
	g.await("another site's healer writes", func() bool {
		_, err := honest.Put(t.Context(), "records/honest", "value")
		return err == nil
	})
}

// setHealers gives each site one, and the members the least quota. See setGateways.
func (g *group) setHealers() {
	var c topology.Cluster
	must(0, json.Unmarshal(must(json.Marshal(g.cluster)), &c))
	for _, s := range c.Sites {
		s.Healers = []*topology.Process{{Name: fmt.Sprint("healer", int(s.ID)), Role: topology.Healer, Site: s.ID, Addr: "127.0.0.1:1"}}
	}
	c.Quota = 4 << 20
	g.cluster = c.Index()
	must(pki.Init(pki.Beside(g.file()), g.cluster, false))
}
