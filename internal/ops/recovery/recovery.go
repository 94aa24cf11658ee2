// Package recovery rebuilds the metadata from the nodes.
//
// The nodes say which slots they hold, and a fragment's manifest gives its volume's shape. That is the cluster map: see remap.
// With it the ledgers find their checkpoint and their log, which is the catalog. If records in that are wrong, the label in
// front of each run of bytes still names its object: see salvage.
//
// A restore changes no fragment and displaces no object. One that fails is simply run again.
package recovery

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/clock"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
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
	// Keys finds those of the key ring, without which no encrypted label can be read.
	Keys stripe.KeyFinder
	// Archive has the ledgers' log and checkpoints.
	Archive func() (*archive.Archive, error)
	// Ledgers asks them how they are.
	Ledgers func(context.Context) (report.Group, error)
	// FenceLedgers is ledger.Fence.
	FenceLedgers func(context.Context, consensus.Epoch) error
}

// clock goes by the gateways' clocks if enough of them run, and otherwise by this machine's.
func (c Cluster) clock(ctx context.Context) *clock.Clock {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	return clock.ForCommand(ctx, c.File, c.Wall, c.Via)
}

// Now is the cluster's time, as well as it can be told.
func (c Cluster) Now(ctx context.Context) time.Time { return c.clock(ctx).Now() }

// Progress is told how far a step has come, by one caller at a time. A total of zero is unknown.
type Progress func(step string, done, total int)

// Backup is backup.Take for an operator.
func Backup(ctx context.Context, c Cluster, path string, progress Progress) (*backup.Saved, error) {
	source := backup.Source{File: c.File, Map: c.Map, Catalog: c.Catalog, Clock: c.clock(ctx), Archive: c.Archive}
	// A backup may have a change that is under way. So it need not wait, which it would do in vain while the log cannot be stored.
	return backup.Take(access.Unarchived(ctx), source, path, func(step string, done int) { progress(step, done, 0) })
}
