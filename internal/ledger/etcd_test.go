package ledger

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

// group is real members of etcd.
type group struct {
	*cluster
	dir       string
	members   []*embed.Etcd
	addresses []addresses
}

type addresses struct {
	client, peer string
	advertised   string // to peers. A proxy may stand there
}

func (c *cluster) newGroup(size int) *group {
	g := &group{cluster: c, dir: c.t.TempDir(), members: make([]*embed.Etcd, size)}
	// On a loopback address of its own, no other program takes a member's ports during a restart.
	host := fmt.Sprintf("127.%d.%d.%d:0", 200+rand.IntN(50), rand.IntN(256), 1+rand.IntN(250))
	for range size {
		var free [2]string
		for i := range free {
			l, err := net.Listen("tcp", host)
			must(c.t, err)
			defer l.Close()
			free[i] = l.Addr().String()
		}
		g.addresses = append(g.addresses, addresses{free[0], free[1], free[1]})
	}
	c.t.Cleanup(g.stop)
	return g
}

func urls(address string) []url.URL { return []url.URL{{Scheme: "http", Host: address}} }

// start runs the members on the data in a folder, which may be new.
func (g *group) start(folder string) {
	var all []string
	for i := range g.members {
		all = append(all, fmt.Sprintf("m%d=%s", i, "http://"+g.addresses[i].advertised))
	}
	var started sync.WaitGroup
	for i, at := range g.addresses {
		config := embed.NewConfig()
		config.Name, config.InitialCluster = fmt.Sprint("m", i), strings.Join(all, ",")
		config.Dir = filepath.Join(g.dir, folder, config.Name)
		config.ListenClientUrls, config.AdvertiseClientUrls = urls(at.client), urls(at.client)
		config.ListenPeerUrls, config.AdvertisePeerUrls = urls(at.peer), urls(at.advertised)
		config.UnsafeNoFsync, config.EnableGRPCGateway, config.MaxRequestBytes = true, false, 4<<20
		config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
		started.Go(func() {
			var err error
			if g.members[i], err = embed.StartEtcd(config); err != nil {
				g.t.Error(err)
			}
		})
	}
	started.Wait()
	if g.t.Failed() {
		g.t.FailNow()
	}
	for i, m := range g.machines {
		m.connect(g.addresses[i%len(g.members)].client)
	}
}

func (g *group) stop() {
	var stopped sync.WaitGroup
	for _, member := range g.members {
		if member != nil {
			stopped.Go(member.Server.HardStop)
		}
	}
	stopped.Wait()
	for _, m := range g.machines {
		if conn := m.etcd.Load(); conn != nil {
			conn.Close() // or the members would wait for their watchers
		}
	}
	for _, member := range g.members {
		if member != nil {
			stopped.Go(member.Close)
		}
	}
	stopped.Wait()
	clear(g.members)
}

func (g *group) copy(from, to string) {
	must(g.t, os.CopyFS(filepath.Join(g.dir, to), os.DirFS(filepath.Join(g.dir, from))))
}
