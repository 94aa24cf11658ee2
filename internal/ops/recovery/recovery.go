// Package recovery rebuilds the metadata from a backup and the nodes.
//
// The nodes are the truth about what exists. They say which slots they hold, a fragment's manifest
// gives its volume's shape, and the label in front of each run of bytes names its object. Verdicts
// say which writes were committed, and what was deleted: see verdict.go. A backup saves reading every stripe, and has
// what no fragment does: access keys and settings.
//
// A restore fills the etcd groups that are empty, and merges into those that have gone back in time: what
// such a group still holds takes the place of the backup. It changes no fragment. It takes the catalog's groups one at
// a time, and has the nodes list only that group's stripes, so its memory does not grow with the cluster. It decides all about
// a group before it changes a record there. Until its last step the groups answer no one, so nothing can be freed,
// and a restore that fails is simply run again.
//
// A record is dropped, or a stripe released, only on evidence of a delete: see evidence.go. A sound group loses no record.
//
// A restore never widens access. Unless the nodes' tokens show that no such change was lost, S3 keys open nothing and
// buckets are treated as write-once, until an operator confirms them.
package recovery

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/clock"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// Cluster is how an operator reaches a cluster.
type Cluster struct {
	File    *topology.Cluster
	Site    topology.SiteID // from which the map answers
	Map     *clientv3.Client
	Catalog *catalog.Catalog
	Via     func(topology.SiteID) *wire.Client
	// Latest asks the healers and the nodes for a later topology than File. Only a restore needs it.
	Latest func(context.Context) (*topology.Cluster, error)
	Wall   clock.Wall // optional: stands for this machine's clock

	RootSecret backup.RootSecret
	// Archive has the ledgers' log and checkpoints.
	Archive func() (*archive.Archive, error)
}

// clock goes by the gateways' clocks if enough of them run, and otherwise by this machine's.
func (c Cluster) clock(ctx context.Context) *clock.Clock {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	sites := clock.New(clock.Config{
		Cluster: func() *topology.Cluster { return c.File }, Wall: c.Wall,
		Read: func(ctx context.Context, g *topology.Process) (time.Time, error) {
			return clock.OverWire(c.Via(g.Site))(ctx, g)
		},
	})
	sites.Set(ctx)
	return sites
}

// Progress is told how far a step has come, by one caller at a time. A total of zero is unknown.
type Progress func(step string, done, total int)

// Backup is backup.Take for an operator.
func Backup(ctx context.Context, c Cluster, path string, progress Progress) (*backup.Saved, error) {
	source := backup.Source{File: c.File, Map: c.Map, Catalog: c.Catalog, Clock: c.clock(ctx), RootSecret: c.RootSecret}
	return backup.Take(ctx, source, path, func(objects int) { progress("saving the catalog", objects, 0) })
}
