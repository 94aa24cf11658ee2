// Package server is the role `ledger`: package ledger behind two ports.
//
//   - Its catalog port speaks etcd's gRPC API to gateways, healers and operators, who choose among the ledgers as they do
//     among a group's members (see etcdclient.Connect). It also carries the ledgers' messages to each other.
//   - Its other port is a wire.Server, like any role's.
//
// Both take the cluster's certificates. A healer is held to the same rules as in etcd, before anything is logged.
package server

import (
	"context"
	"log/slog"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/ledger"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/nodes"
	"github.com/regrow-archive/regrow/internal/ops/metrics"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// Config says which ledger to run.
type Config struct {
	Cluster   func() *topology.Cluster
	Self      *topology.Process
	Identity  *pki.Identity
	Dir       string
	FS        vfs.FS // nil is the real disk
	Listen    func(addr string) (net.Listener, error)
	SetHealth func(check func() error)
	Log       *slog.Logger

	Export     func(func() metrics.Ledger)
	ArchiveKey []byte
}

type server struct {
	Config
	ledger  *ledger.Ledger
	etcd    *etcdclient.Conn // the group that orders the log
	peers   *peers
	burials *burials
	*vitals

	tryArchive func(context.Context) error
}

// IDOf names a ledger in the log.
func IDOf(p *topology.Process) consensus.ID { return nodes.IDOf(p) }

// Run serves until ctx ends, or the ledger must not serve as it is.
func Run(ctx context.Context, c Config) (err error) {
	if c.FS == nil {
		c.FS = vfs.Default
	}
	s := &server{Config: c, vitals: newVitals(c)}
	s.peers = newPeers(c, &s.room)
	defer s.peers.close()
	cluster := c.Cluster()
	if s.etcd, err = etcdclient.ConnectEtcd(cluster, cluster.LogGroup(), c.Self.Site, c.Identity, c.Log); err != nil {
		return err
	}
	defer s.etcd.Close()
	s.etcd.Follow(c.Cluster)
	return s.keep(ctx, s.ledgerConfig(cluster))
}

func (s *server) ledgerConfig(c *topology.Cluster) ledger.Config {
	config := ledger.Config{
		Self: IDOf(s.Self), FS: s.FS, Dir: s.Dir, Peers: s.peers, LogBytes: uint64(c.Ledgers.LogBytes()), Log: s.Log,
		Etcd: s.etcd.Raw(), KeyPrefix: ledger.KeyPrefix(c.Name), SharedEtcd: len(c.LogGroup().Endpoints) > 0,
		Store: kv.Options{CacheBytes: c.Ledgers.CacheBytes(), HistoryBytes: c.Ledgers.HistoryBytes()},
	}
	config.Voters = Voters(c)
	for g := range stripe.Group(len(c.Groups) - 1) {
		for _, prefix := range catalog.BusiestSpaces() {
			config.Store.Resident = append(config.Store.Resident, etcdport.LedgerNamespace(g)+prefix)
		}
	}
	return config
}

func (s *server) serve(ctx context.Context, freeAtStart uint64) error {
	inside, err := s.Listen(s.Self.Addr)
	if err != nil {
		return err
	}
	defer inside.Close()
	clients, err := s.Listen(s.Self.CatalogAddr)
	if err != nil {
		return err
	}
	calls := wire.NewServer(s.Cluster, s.Self.Site)
	protocol.AnswerLatest(calls, s.Cluster)
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.Go(func() error { return s.ledger.Run(ctx) })
	jobs.Go(func() error { return calls.Serve(ctx, inside, s.Identity, s.Log) })
	jobs.Go(func() error { return s.serveCatalog(ctx, clients) })
	jobs.Go(func() error { return s.watchVitals(ctx) })
	jobs.Go(func() error { return s.followVoters(ctx) })
	jobs.Go(func() error { return s.awaitMoreRoom(ctx, freeAtStart) })
	return jobs.Wait()
}
