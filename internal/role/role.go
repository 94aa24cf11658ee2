// Package role puts one process of a cluster together, from its certificate and the topology.
// The command line and the simulated clusters both start here, so tests run what operators run.
//
// It changes nothing that belongs to the whole program, such as signals or the garbage collector.
package role

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/diskwatch"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/control/billing"
	"github.com/regrow-archive/regrow/internal/control/clock"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/control/ringkeeper"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/gateway"
	"github.com/regrow-archive/regrow/internal/gateway/s3"
	"github.com/regrow-archive/regrow/internal/healer"
	"github.com/regrow-archive/regrow/internal/ledger/server"
	"github.com/regrow-archive/regrow/internal/meta"
	"github.com/regrow-archive/regrow/internal/node"
	"github.com/regrow-archive/regrow/internal/ops/metrics"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// lastWriteLimit is how long a process that ends waits for its disk to take the latest topology.
const lastWriteLimit = 10 * time.Second

// Config says which process to run, and on what.
type Config struct {
	PKI          pki.Folder
	Name         string
	Role         topology.Role
	Dir          string
	Listen       func(addr string) (net.Listener, error)
	Network      topology.Network                           // nil is TCP
	Dialed       func(_ net.Conn, from, to string) net.Conn // for a lab: wraps each connection to another process
	FS           vfs.FS                                     // for a node, a ledger or a gateway's cache; nil is the real disk
	SyncFolder   func(dir string) error                     // for a healer or a gateway; nil is diskwatch.Sync
	Wall         clock.Wall                                 // nil is the machine's
	Inventory    func(node.Inventory) node.Inventory        // for a node of a full-size lab
	ProcessorUse func() float32                             // for a node; nil if they take no time
	Drive        report.Drive                               // for a node
	Seed         random.Seed                                // zero, unless it is simulated
	Unencrypted  bool                                       // for a gateway: see ringkeeper.Config
	Runs         func() bool                                // for a simulation: see gateway.Config
	Log          *slog.Logger
}

// Process is a process that is ready to run.
type Process struct {
	Config
	Cluster  func() *topology.Cluster
	Self     *topology.Process
	Identity *pki.Identity
	Metrics  *metrics.Process

	held    *edition.Holder
	disk    diskwatch.Watch
	started *topology.Cluster
	counter *billing.Counter
	haste   access.Haste // of the healers, at an etcd member
	left    chan error   // why it no longer follows the topology
	stop    context.CancelCauseFunc
}

// Open reads the process's certificate and the latest topology that its machine has, and follows the topology until
// ctx ends. It waits for no other process, unless that topology is at an old format.
func Open(ctx context.Context, c Config) (*Process, error) {
	held, err := edition.OpenToRun(ctx, c.PKI, c.Dir, c.Name, c.Network, c.Seed.For("migrated"), c.Log)
	if err != nil {
		return nil, err
	}
	cluster := held.Cluster()
	p := &Process{Config: c, Cluster: held.Cluster, Self: cluster.Process(c.Name), held: held, started: cluster, left: make(chan error, 1)}
	if p.Self == nil {
		return nil, fmt.Errorf("version %d of the topology, the latest on this machine, has no process named %q; "+
			"check --name, or add it with `regrow apply` and copy pki/trust here", cluster.Edition.Version, c.Name)
	}
	if p.Self.Role != c.Role {
		return nil, fmt.Errorf("%s is a %s, not a %s; start it with `regrow %[2]s`", c.Name, p.Self.Role, c.Role)
	}
	if c.Dialed != nil {
		cluster.Dialed = func(conn net.Conn, to string) net.Conn { return c.Dialed(conn, p.Self.Addr, to) }
	}
	if p.Identity, err = pki.Load(c.PKI, c.Name); err != nil {
		return nil, err
	}
	p.Metrics = metrics.New(metrics.Owner{
		Cluster: cluster.Name, Site: cluster.Sites[p.Self.Site].Name, Name: c.Name, Role: c.Role,
		NotAfter: func() time.Time { return p.Identity.FirstNotAfter(p.Cluster()) },
	})
	if c.Role != topology.Node { // which talks only to its own site
		p.counter = billing.NewCounter(p.Cluster, p.Self)
		cluster.Meter = p.counter
		go p.counter.Run(ctx, p.Identity)
	}
	if p.SyncFolder == nil {
		p.SyncFolder = diskwatch.Sync
	}
	if c.Dir != "" && (c.Role == topology.Healer || c.Role == topology.Gateway) { // the other roles time their own work
		go p.disk.Run(ctx, func() error { return p.SyncFolder(c.Dir) })
	}
	go held.Keep(ctx)
	go func() { p.left <- held.Follow(ctx, cluster, p.Self, p.Identity, c.Drive, &p.disk) }()
	return p, nil
}

// Run serves until ctx ends, the process is removed, or the cluster map shows that the topology is another cluster's.
func (p *Process) Run(ctx context.Context) error {
	ctx, p.stop = context.WithCancelCause(ctx)
	defer p.stop(nil)
	go func() { p.stop(<-p.left) }()
	p.Log.Info("starting", "version", release.Version, "topology", p.Cluster().Edition.Version)
	err := p.Failed(ctx, p.serve(ctx))
	if cause := context.Cause(ctx); errors.Is(cause, topology.ErrStamp) || errors.Is(cause, edition.ErrRemoved) || errors.Is(cause, edition.ErrOutdated) {
		return cause
	}
	return err
}

// Failed comes before a process ends with an error, and adds to it. What failed may have been changed while the process was
// off, such as an address that the machine no longer has. So it fetches the latest topology for its next start.
func (p *Process) Failed(ctx context.Context, err error) error {
	defer func() {
		ctx, cancel := context.WithTimeout(context.Background(), lastWriteLimit)
		defer cancel()
		_ = p.held.Flush(ctx) // the next start fetches what is missing
	}()
	if err == nil || ctx.Err() != nil {
		return err
	}
	p.held.Refresh(ctx, p.Self, p.Identity, p.Seed.For("refresh"))
	if now := p.Cluster(); now.Process(p.Name) != nil {
		if changed := topology.Pending(p.started, now, p.Self); len(changed) > 0 {
			return fmt.Errorf("%w. Version %d of the topology has changed its %s, so start it again",
				err, now.Edition.Version, strings.Join(changed, ", "))
		}
	}
	return err
}

func (p *Process) serve(ctx context.Context) error {
	switch p.Role {
	case topology.Node:
		return p.node(ctx)
	case topology.Gateway:
		return p.gateway(ctx)
	case topology.Healer:
		return p.healer(ctx)
	case topology.Ledger:
		key, err := pki.ArchiveKey(p.PKI)
		if err != nil {
			return err
		}
		return server.Run(ctx, server.Config{
			Cluster: p.Cluster, Self: p.Self, Identity: p.Identity, Dir: p.Dir, FS: p.FS, Listen: p.Listen, Log: p.Log,
			SetHealth: p.Metrics.SetHealth, Export: p.Metrics.Ledger, ArchiveKey: key,
		})
	}
	return p.member(ctx)
}

func (p *Process) member(ctx context.Context) error {
	if p.inMapGroup() {
		conn, err := etcdclient.Connect(p.Cluster(), p.Cluster().Groups[0], p.Self.Site, p.Identity, slog.New(slog.DiscardHandler))
		if err != nil {
			return err
		}
		defer conn.Close()
		conn.Follow(p.Cluster)
		var wg sync.WaitGroup
		defer wg.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		wg.Go(func() { clustermap.FenceOf(conn.Client).Backstop(ctx, p.Cluster) })
	}
	return meta.Run(ctx, meta.Config{
		Cluster: p.Cluster(), Self: p.Self, Identity: p.Identity, Dir: p.Dir, Listen: p.Listen, Log: p.Log,
		Latest: p.Cluster, Healers: p.HealerRules, Fence: p.fenceReformed, SetHealth: p.Metrics.SetHealth,
	})
}

func (p *Process) inMapGroup() bool {
	return slices.ContainsFunc(p.Cluster().Groups[0].Members, func(m *topology.Process) bool { return m.Name == p.Name })
}

// fenceReformed closes this etcd member's group, which is being re-formed from it.
func (p *Process) fenceReformed(ctx context.Context, kv clientv3.KV) error {
	group := catalog.FenceOf(kv) // which only a migration heeds
	if p.inMapGroup() {
		group = clustermap.FenceOf(kv)
	}
	h, err := group.Read(ctx, nil)
	if err != nil {
		return err
	}
	return group.Fence(ctx, h.Head.Era, "it was re-formed from "+p.Name+", which may have missed the last changes")
}

// HealerRules are all that this etcd member lets a site's healers do.
func (p *Process) HealerRules(site topology.SiteID) []access.Rule {
	if p.inMapGroup() {
		return clustermap.HealerRules(p.Cluster(), site, p.held.Supersedes, p.haste.Of(site))
	}
	return nil
}

func (p *Process) node(ctx context.Context) error {
	l, err := p.Listen(p.Self.Addr)
	if err != nil {
		return err
	}
	if p.Drive != (report.Drive{}) {
		p.Log.Info("using a disk", "device", p.Drive.Device, "serial", p.Drive.Serial)
	}
	return node.Run(ctx, l, node.Config{
		Cluster: p.Cluster, Self: p.Self, Identity: p.Identity, Dir: p.Dir, FS: p.FS, Log: p.Log, SetHealth: p.Metrics.SetHealth,
		Inventory: p.Inventory, ProcessorUse: p.ProcessorUse, Runs: p.Runs,
	})
}

func (p *Process) gateway(ctx context.Context) error {
	groups, clusterMap, objects, err := p.metadata()
	if err != nil {
		return err
	}
	defer groups.Close()
	objects.RequireRoom(func(g stripe.Group) bool { return groups[1+g].Crowded() })
	objects.ShareRoom(func() (scarcity int64) {
		if c := p.Cluster(); groups[1].Filling() { // all of the catalog's groups are in the same ledgers
			return c.DiskBytes() / max(c.Ledgers.Capacity, 1)
		}
		return 1
	})
	face := s3.Options{Catalog: objects, Region: p.Cluster().Region, Observe: p.Metrics.S3(), Log: p.Log}
	if face.RootAccess, face.RootSecret, err = pki.RootKey(p.PKI); err != nil {
		return err
	}
	if face.Certificate, err = p.Identity.S3Pair(); err != nil {
		return err
	}
	ring, err := ringkeeper.Open(ringkeeper.Config{
		Cluster: p.Cluster, Self: p.Self, PKI: p.PKI, Dir: p.Dir, RootSecret: pki.MACSecret(face.RootAccess, face.RootSecret), Log: p.Log,
		Unencrypted: p.Unencrypted,
	})
	if err != nil {
		return err
	}
	inside, err := p.Listen(p.Self.Addr)
	if err != nil {
		return err
	}
	outside, err := p.Listen(p.Self.S3Addr)
	if err != nil {
		return err
	}
	g := gateway.New(gateway.Config{
		Cluster: p.Cluster, Self: p.Self, Identity: p.Identity, Groups: groups, Map: clusterMap, S3: face, Wall: p.Wall, Log: p.Log,
		Ring: ring, Dir: p.Dir, CacheFS: p.FS, Counter: p.counter, Seed: p.Seed, Runs: p.Runs,
	})
	p.Metrics.SetHealth(g.Ready)
	p.Metrics.Unlogged(g.Unlogged)
	p.Metrics.Cache(g.Cache)
	p.Metrics.Admission(g.S3.Gate.State)
	p.Metrics.Links(p.Cluster, p.Self.Site, g.Sent)
	return g.Run(ctx, inside, outside)
}

func (p *Process) healer(ctx context.Context) error {
	groups, clusterMap, objects, err := p.metadata()
	if err != nil {
		return err
	}
	defer groups.Close()
	l, err := p.Listen(p.Self.Addr)
	if err != nil {
		return err
	}
	p.Metrics.SetHealth(groups.Ready)
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wg.Go(func() {
		pace.Every(ctx, time.Second, func() { p.recordEdition(ctx, groups[0].Client, clusterMap.Snapshot()) })
	})
	if len(p.Cluster().Groups[0].Members) == 0 { // the user's own etcd makes no tokens, and holds a healer to no rules
		wg.Go(func() { clusterMap.Fence().Backstop(ctx, p.Cluster) })
	}
	wg.Go(func() { p.held.Search(ctx, p.Self, p.Identity, func() bool { return !groups.Led(0) }) })
	return healer.Run(ctx, l, healer.Config{
		Cluster: p.Cluster, Self: p.Self, Identity: p.Identity, Map: clusterMap, Catalog: objects, Wall: p.Wall, Log: p.Log,
		Dir: p.Dir, Disk: &p.disk, Desk: edition.NewDesk(p.held), Led: groups.Led, Seed: p.Seed,
	})
}

// recordEdition puts this healer's edition in a map that lacks it: a new one, one that was restored, or one that
// was down when the edition was made.
func (p *Process) recordEdition(ctx context.Context, etcd *clientv3.Client, m *clustermap.Snapshot) {
	if own := p.Cluster().Edition; m.Founded() && m.Fenced == "" && p.held.Supersedes(m.Edition) {
		if err := clustermap.SetEdition(ctx, etcd, m, own); err != nil {
			p.Log.Debug("the map has not taken the topology", "version", own.Version, "error", err) // another healer was quicker, as a rule
		}
	}
}

// takeEdition ends a healer that cannot run the map's edition, since it would rebuild the slots of nodes that it
// does not know. A gateway only reads round those.
func (p *Process) takeEdition(e topology.Edition) bool {
	err := p.held.Consider(e)
	if err == nil || p.Role != topology.Healer {
		return true
	}
	p.stop(err)
	return false
}

// metadata dials every etcd group.
func (p *Process) metadata() (groups etcdclient.Conns, _ *clustermap.Map, _ *catalog.Catalog, _ error) {
	var clients []*clientv3.Client
	for _, group := range p.Cluster().Groups {
		conn, err := etcdclient.Connect(p.Cluster(), group, p.Self.Site, p.Identity, p.Log)
		if err != nil {
			groups.Close()
			return nil, nil, nil, err
		}
		conn.Follow(p.Cluster)
		groups, clients = append(groups, conn), append(clients, conn.Client)
	}
	clusterMap := clustermap.New(clients[0], p.Log)
	clusterMap.RequireStamp(p.Cluster, p.stop)
	clusterMap.OnEdition(p.takeEdition)
	return groups, clusterMap, catalog.New(clients[1:]).WithSeed(p.Seed.For("blobs")).MayBeFrom020(), nil
}
