package keys

import (
	"context"
	"fmt"
	"net/url"
	"path/filepath"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

type groups struct {
	members []*embed.Etcd
	clients []*clientv3.Client
}

// startGroups returns what it started also with an error.
func startGroups(ctx context.Context, dir string, n int) (*groups, error) {
	g := &groups{}
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	for i := range n {
		cfg := embed.NewConfig()
		cfg.Dir = filepath.Join(dir, fmt.Sprint(i))
		cfg.ListenClientUrls, cfg.AdvertiseClientUrls = anyPort, anyPort
		cfg.ListenPeerUrls, cfg.AdvertisePeerUrls = anyPort, anyPort
		cfg.InitialCluster = cfg.InitialClusterFromName(cfg.Name)
		cfg.QuotaBackendBytes = -1
		cfg.EnableGRPCGateway = false
		cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
		member, err := embed.StartEtcd(cfg)
		if err != nil {
			return g, err
		}
		g.members = append(g.members, member)
		select {
		case <-member.Server.ReadyNotify():
		case <-ctx.Done():
			return g, ctx.Err()
		}
		client, err := clientv3.New(clientv3.Config{
			Endpoints: []string{member.Clients[0].Addr().String()}, Logger: zap.NewNop(),
		})
		if err != nil {
			return g, err
		}
		g.clients = append(g.clients, client)
	}
	return g, nil
}

func (g *groups) diskBytes() (total int64) {
	for _, m := range g.members {
		m.Server.Backend().ForceCommit()
		total += m.Server.Backend().SizeInUse()
	}
	return total
}

func (g *groups) stop() {
	for _, c := range g.clients {
		c.Close()
	}
	for _, m := range g.members {
		m.Close()
	}
}
