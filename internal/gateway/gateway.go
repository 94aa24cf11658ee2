// Package gateway is the role that faces clients and other sites. It puts S3 in front of the catalog
// and the archive, runs the site's relay, and gathers the cluster's status. The gateways also share
// the background jobs, which jobs.go lists. It stores only its logbook and some counts.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/check"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/control/billing"
	"github.com/regrow-archive/regrow/internal/control/clock"
	"github.com/regrow-archive/regrow/internal/control/ringkeeper"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/etcd/fence"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/gateway/certwatch"
	"github.com/regrow-archive/regrow/internal/gateway/diskcache"
	"github.com/regrow-archive/regrow/internal/gateway/dispute"
	"github.com/regrow-archive/regrow/internal/gateway/memory"
	"github.com/regrow-archive/regrow/internal/gateway/notify"
	"github.com/regrow-archive/regrow/internal/gateway/object"
	"github.com/regrow-archive/regrow/internal/gateway/recode"
	"github.com/regrow-archive/regrow/internal/gateway/relay"
	"github.com/regrow-archive/regrow/internal/gateway/s3"
	"github.com/regrow-archive/regrow/internal/gateway/underway"
	"github.com/regrow-archive/regrow/internal/jobs"
	"github.com/regrow-archive/regrow/internal/jobs/lifecycle"
	"github.com/regrow-archive/regrow/internal/logbook"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// Config is what a gateway needs from outside.
type Config struct {
	Cluster  func() *topology.Cluster
	Self     *topology.Process
	Identity *pki.Identity
	Groups   etcdclient.Conns // in the order of the cluster file
	Map      *clustermap.Map
	S3       s3.Options // with the catalog and the keys; the gateway adds the rest
	Ring     *ringkeeper.Keeper
	Wall     clock.Wall
	Counter  *billing.Counter
	Dir      string // for the logbook
	Seed     random.Seed
	CacheFS  vfs.FS      // nil is the real disk
	Runs     func() bool // for a simulation, whose timers go on in a pause; nil is always
	Log      *slog.Logger
}

// Gateway is the running role.
type Gateway struct {
	Config
	client       *wire.Client
	server       *wire.Server
	clock        *clock.Clock
	watcher      *fence.Watcher
	relay        *relay.Relay
	archive      *object.Archive
	stops        health.Stops
	writes       underway.Writes
	opener       *opener
	diskCache    *diskcache.Cache // nil if there is none
	recoder      *recode.Recoder
	patrol       *check.Patrol
	doomed       *check.Doomed
	disputes     dispute.Queue
	certificates certwatch.Watch
	jobs         *jobs.Runner
	notifier     *notify.Notifier
	logbook      *logbook.Book
	lifecycle    *lifecycle.Job
	bill         *billing.Keeper

	encrypting atomic.Bool // old data, as an operator has asked
	leaders    failover.Sticky
	saved      atomic.Pointer[report.Totals] // the totals that were last made durable for a status
	lastBilled sync.Map                      // by site, the bill.Causes that it last gave for one
}

// New puts a gateway together.
func New(c Config) *Gateway {
	g := &Gateway{Config: c, client: wire.NewClient(c.Cluster, c.Self.Site, c.Identity), server: wire.NewServer(c.Cluster, c.Self.Site)}
	c.Wall.Serve(g.server)
	protocol.AnswerLatest(g.server, c.Cluster)
	g.clock = clock.New(clock.Config{Cluster: c.Cluster, Self: c.Self, Wall: c.Wall, Read: clock.OverWire(g.client)})
	g.S3.Catalog = c.S3.Catalog.WithClock(g.clock).WithStranded(g.stranded)
	g.S3.Catalog.OnDistrust(c.Ring.Heed)
	g.watcher = fence.NewWatcher(fence.Config{
		Cluster: c.Cluster, Site: c.Self.Site, Ask: census.Ask(g.client, c.Map.Cluster), Map: c.Map,
		Now: g.clock.AtLeast, Log: c.Log, Standby: true, Seed: c.Seed.For("fence"),
		Led: c.Groups.Led,
	})
	g.S3.Gate, g.S3.RoundTrip = admission.New(func() int { return leastAdmitted(c.Cluster()) }), g.clock.RoundTrip
	g.S3.Gate.Stops = &g.stops
	g.S3.Held = func() (reads, writes time.Duration) {
		stop := g.relay.CommonStop()
		return stop, max(stop, g.relay.Health().WriteDelay())
	}
	for _, group := range c.Groups {
		group.OnStall(func(lasted time.Duration) {
			if lasted > 4*g.clock.RoundTrip() { // or it may have been one slow commit between far sites
				g.S3.Gate.Stalled()
			}
		})
	}
	g.S3.Counter, g.S3.Rations = new(s3.Counter), s3.LoadRations(c.Cluster(), c.Dir, c.Log)
	g.relay = relay.New(relay.Config{
		Cluster: c.Cluster, Site: c.Self.Site, Name: c.Self.Name, Dir: c.Dir, Client: g.client, Map: c.Map, Log: c.Log,
		Refusing: func() float32 { return g.S3.Gate.State().Refusing }, Silenced: g.S3.Gate.Stalled,
		Requests: g.S3.Counter.Requests, Failing: g.failing, Seed: c.Seed.For("relay"), Stops: &g.stops,
	}, g.server)
	g.opener = g.newOpener()
	g.disputes = dispute.NewQueue()
	g.diskCache = g.newDiskCache()
	archiveFor := func(class pace.Class) *object.Archive {
		return object.New(object.Config{
			Cluster: c.Cluster, Map: c.Map, Sites: g.relay, Registry: g.S3.Catalog, Class: class, Dispute: g.disputes.Add, Log: c.Log,
			Keys: c.Ring.Keys, FetchKeys: c.Ring.Fetch, Discard: g.discard, Disk: g.diskCache, Seed: c.Seed.For("archive", class),
			Writes: &g.writes, Overloaded: g.S3.Gate.Crowded, OpenDetours: g.opener.wantDetours, OpenInTwoSites: g.opener.wantTwoSites,
			Lacking: g.newLacking(), AwaitDistrust: g.S3.Catalog.AwaitDistrust,
		})
	}
	g.archive = archiveFor(pace.Foreground)
	g.S3.LogRoom, g.S3.Lost = g.archive.AwaitRoom, g.archive.Lost
	g.S3.Keys, g.S3.Encrypts = g.archive.Finder, !c.Ring.Unencrypted
	background := archiveFor(pace.Recode)
	g.serveFiles(background)
	g.recoder = g.newRecoder(background)
	g.recoder.Encryption = g.newEncryption(background)
	g.patrol = g.newPatrol()
	g.doomed = check.NewDoomed(&g.patrol.Checker, g.archive.Labels, background)
	g.certificates = certwatch.Watch{Cluster: c.Cluster, Site: c.Self.Site, HTTPS: c.S3.Certificate != nil, Records: c.Map.Records()}
	g.jobs = g.newJobs(background)
	g.bill = billing.NewKeeper(c.Counter, c.Dir, g.client, c.Log)
	g.bill.Serve(g.server)
	g.logbook = g.newLogbook()
	g.S3.Record = g.logbook.Add
	g.S3.Cluster, g.S3.Archive, g.S3.Live, g.S3.Ready = c.Cluster, g.archive, g.Live, g.Ready
	g.S3.Connected = g.connected
	m := memory.Of(c.Cluster()) // slow clients may hold half
	g.S3.SlowUploads, g.S3.SlowDownloads = m.Uploads/2/object.ShortRun, max(m.LargeDownloads/2/(2*stripe.MaxRun), 1)
	g.S3.XMLText, g.S3.XMLParsed = m.XMLText, m.XMLParsed
	g.S3.SlowAnswers = m.XMLParsed // as much again, of what the shares leave for connections
	protocol.Blocks.Handle(g.server, g.archive.ServeBlocks)
	protocol.Announce.Handle(g.server, g.archive.ServeAnnouncement)
	protocol.Pack.HandleApart(g.server, m.Packs, g.archive.ServePack) // the packer has made room for each
	protocol.Wanted.Handle(g.server, g.serveWanted)
	protocol.ExamineAll.Handle(g.server, g.doomed.ExamineAll)
	protocol.MergeRing.Handle(g.server, c.Ring.Serve)
	protocol.Status.Handle(g.server, g.status)
	protocol.Reach.Handle(g.server, g.serveReach)
	protocol.SiteStatusOf.Handle(g.server, g.serveSiteStatus)
	return g
}

func (g *Gateway) pulse() {
	if g.Runs == nil || g.Runs() {
		g.stops.Ran(time.Now())
	}
}

// leastAdmitted is how many requests a gateway takes at once, however slow they are: its share of eight for each disk.
func leastAdmitted(c *topology.Cluster) int {
	nodes, gateways := 0, 0
	for _, site := range c.Sites {
		nodes, gateways = nodes+len(site.Nodes), gateways+len(site.Gateways)
	}
	return max(32, 8*nodes/gateways)
}

// Live is nil once the gateway has started, and so reads whatever the metadata and the nodes can give.
func (g *Gateway) Live() error {
	if g.Map.Snapshot().Revision == 0 {
		return errors.New("the cluster map has not been read yet")
	}
	return nil
}

// Ready is nil while it can also write any key.
func (g *Gateway) Ready() error {
	_, err := g.writable()
	return errors.Join(g.Groups.Ready(), g.Ring.Keys().Refusal(), err)
}

// failing says which requests mostly fail. A few that are far apart do not show that by themselves. But one failure is
// enough while the gateway cannot use an etcd group, which the gateway that gives the status may be able to.
func (g *Gateway) failing() string {
	if most := g.S3.Counter.Failing(); most != "" {
		return most
	}
	if err := g.Groups.Ready(); err != nil && g.S3.Counter.FailedWithin(time.Minute) {
		return fmt.Sprintf("requests that need etcd: %v", err)
	}
	return ""
}

// writable counts the coded volumes that take writes, and says why if a write of some size would be refused.
func (g *Gateway) writable() (int, error) {
	coded, err := g.archive.Writable(placement.Coded)
	if err == nil && g.Cluster().CopiesUpTo > 0 {
		_, err = g.archive.Writable(placement.Copies)
	}
	return len(coded), err
}

// Sent is the bytes that this gateway has sent to a site since it started.
func (g *Gateway) Sent(to topology.SiteID) (foreground, repair int64) {
	t := g.relay.Sent(to)
	return t.Foreground, t.Repair
}

// Run serves other processes on inside and clients on outside, until ctx ends.
func (g *Gateway) Run(ctx context.Context, inside, outside net.Listener) error {
	defer g.client.Close()
	// The clients' last requests and the jobs' last changes need everything else, such as the logbook, so the rest stops after them.
	rest, stopRest := context.WithCancel(context.WithoutCancel(ctx))
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { pace.Every(rest, health.Pulse, g.pulse) })
	wg.Go(func() { g.logbook.Run(rest) })
	wg.Go(func() { g.Map.Follow(rest) })
	wg.Go(func() { g.S3.Catalog.Watch(rest) })
	wg.Go(func() { g.watcher.Run(rest) })
	wg.Go(func() { g.found(rest) })
	wg.Go(func() { g.opener.run(rest) })
	wg.Go(func() { g.clock.Run(rest) })
	wg.Go(func() { g.bill.Run(rest) })
	wg.Go(func() { g.Ring.Run(rest, ringkeeper.OverWire(g.client)) })
	wg.Go(func() { g.S3.Rations.Run(rest) })
	wg.Go(func() { g.relay.Run(rest) })
	if g.diskCache != nil {
		wg.Go(func() { g.diskCache.Run(rest) })
	}
	servers, ctx := errgroup.WithContext(ctx)
	wg.Go(func() { g.doomed.Run(ctx) })
	var jobs sync.WaitGroup
	jobs.Go(func() { g.runJobs(ctx) })
	wg.Go(func() { g.followEncryption(ctx) })
	wg.Go(func() { g.lifecycle.Watch(ctx) })
	wg.Go(func() { g.disputes.Run(ctx, g.patrol.Inspect, g.Log) })
	servers.Go(func() error { return g.server.Serve(rest, inside, g.Identity, g.Log) })
	servers.Go(func() error {
		defer stopRest()
		defer jobs.Wait()
		return s3.Serve(ctx, outside, g.S3)
	})
	return servers.Wait()
}
