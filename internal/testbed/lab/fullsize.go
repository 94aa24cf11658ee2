package lab

import (
	"context"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/testbed/phantom"
)

// fullSize changes what phantoms cannot bear: they are too large for a small node, cannot be rebuilt, and would all
// be found unreferenced by the audit.
func (o Options) fullSize() Options {
	o.NodeCapacity, o.AuditEvery, o.DeadAfter = phantom.NodeCapacity, 365*24*time.Hour, max(o.DeadAfter, time.Hour)
	return o
}

// addPhantoms takes the place of a healer for long enough to add the volumes. It leaves nodes and healers stopped.
func (s *session) addPhantoms(ctx context.Context) error {
	var stopped []*Process
	for _, p := range s.all() {
		if p.Role == topology.Node || p.Role == topology.Healer {
			stopped = append(stopped, p)
		}
	}
	if err := s.stop(stopped, 0); err != nil {
		return err
	}
	log := slog.New(slog.DiscardHandler)
	identity, err := pki.Load(s.PKI(), string(topology.Admin))
	if err != nil {
		return err
	}
	etcd, err := etcdclient.Dial(s.cluster, s.cluster.Groups[0], 0, identity, log)
	if err != nil {
		return err
	}
	defer etcd.Close()
	ctx, done := context.WithTimeout(ctx, upTimeout)
	defer done()
	m := clustermap.New(etcd, log)
	go m.Follow(ctx)
	for _, err = m.Sync(ctx); err != nil; _, err = m.Sync(ctx) {
		if pace.Sleep(ctx, time.Second) != nil {
			return err
		}
	}
	return phantom.Create(ctx, s.cluster, m, func(n *topology.Process) string { return filepath.Join(s.Dir, "data", n.Name) })
}
