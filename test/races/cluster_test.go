// Package races forces the interleavings of writes, repair and reclaim, one by one.
//
// Each test runs real nodes, relays, archives, healers and a ledger's store in one process. The
// product has no hooks for this: every process stands behind a proxy, which can hold, count or change
// any call, and every etcd client can have a transaction held. The cluster has a single volume, and
// timers so long that nothing happens, and no mistake is mended, unless the test asks for it.
//
// Time is virtual, and the network and etcd are package sim's. So no peer is taken for dead because the machine is busy.
package races

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/healer"
	"github.com/regrow-archive/regrow/internal/node"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/sim/network"
	"github.com/regrow-archive/regrow/test/labtest"
)

const (
	theVolume volume.ID = 1
	bucket              = "bucket"
	never               = 1000 * time.Hour
	// waitLimit only turns a hang into a failure. No test waits for time to pass.
	waitLimit = 90 * time.Second
)

// Sites a to d are the volume's sites in order, so position 0 is in a.
const siteA, siteB, siteC, siteD topology.SiteID = 0, 1, 2, 3

type options struct {
	shape  code.Shape // mbr on 4 sites of 3 if zero
	spares int        // nodes in each site beyond the first spare
	cache  int64
	copies bool // the volume has whole copies of that shape's, and every object is small
	audits bool // all the time, and of writes of any age
	brief  bool // the proxies pass on the calls that repair may use in place of sum. Otherwise they refuse them
}

type cluster struct {
	t       *testing.T
	ctx     context.Context
	dir     string
	full    *topology.Cluster // with the nodes that have left the file
	network *network.Network
	ports   atomic.Int32 // that have been opened
	etcd    *clientv3.Client
	ledger  *clientv3.Client
	catalog *catalog.Catalog
	admin   *wire.Client // goes round the proxies
	sites   []*gateway
	want    map[string][]byte // nil for a deleted key

	file   atomic.Pointer[topology.Cluster] // what the processes see: the proxies' addresses
	direct atomic.Pointer[topology.Cluster] // where they really listen

	mu      sync.Mutex
	rules   []*rule
	running map[string]func()
}

func simulate(t *testing.T, o options, race func(*testing.T, *cluster)) {
	t.Helper()
	labtest.Race(t, func(t *testing.T) { race(t, start(t, o)) })
}

func start(t *testing.T, o options) *cluster {
	t.Cleanup(func() { time.Sleep(time.Hour) }) // a bubble may not end while anything waits for a timer
	if o.shape == (code.Shape{}) {
		o.shape = code.Shape{Profile: "mbr", Sites: 4, PerSite: 3}
	}
	c := &cluster{
		t: t, ctx: t.Context(), dir: t.TempDir(), full: layOut(o),
		want: map[string][]byte{}, running: map[string]func(){},
	}
	c.connect()
	_, err := pki.Init(pki.Beside(filepath.Join(c.dir, "cluster.yaml")), c.full, false)
	c.must(err)
	listeners := map[*topology.Process]net.Listener{}
	for _, p := range c.full.Processes() {
		listeners[p], _ = c.listen(p.Site)
		p.Addr = listeners[p].Addr().String()
	}
	c.file.Store(c.full)
	direct := layOut(o) // with no addresses yet, so that no proxy calls itself
	direct.Network = c.full.Network
	c.direct.Store(direct)
	c.admin = wire.NewClient(c.direct.Load, siteA, c.identity("admin"))
	t.Cleanup(c.admin.Close)
	t.Cleanup(c.stopAll)
	if o.copies {
		o.shape = o.shape.Copies()
	}
	c.found(o.shape)
	for p, l := range listeners {
		c.proxy(p, l, o)
	}
	var wg sync.WaitGroup
	for _, site := range c.full.Sites {
		for _, n := range site.Nodes {
			wg.Go(func() { c.startNode(n.Name) })
		}
		c.sites = append(c.sites, c.startGateway(site.Gateways[0]))
	}
	wg.Wait()
	for _, site := range c.full.Sites {
		c.startHealer(site.Healers[0].Name)
	}
	c.settle()
	return c
}

func layOut(o options) *topology.Cluster {
	c := &topology.Cluster{
		Name: "races", Profile: o.shape.Profile, PerSite: o.shape.PerSite, RepairShare: 0.5, CacheBytes: o.cache,
		Timing: topology.Timing{DeadAfter: never, ReclaimAfter: never, AbandonAfter: never, AuditEvery: never},
	}
	if o.copies {
		c.CopiesUpTo = topology.DefaultCopiesUpTo
	}
	if o.audits {
		c.Timing.AuditEvery, c.Timing.AbandonAfter = time.Millisecond, time.Millisecond
	}
	for id := range topology.SiteID(o.shape.Sites) {
		site := &topology.Site{ID: id, Name: string(rune('a' + id))}
		process := func(role topology.Role, n int) *topology.Process {
			return &topology.Process{Name: fmt.Sprint(site.Name, "-", role, n), Role: role, Site: id}
		}
		for n := range o.shape.Width() + 1 + o.spares {
			p := process(topology.Node, n)
			p.ID, p.Rack, p.Capacity = topology.NodeIDOf(p.Name), "rack", 4<<30
			site.Nodes = append(site.Nodes, p)
		}
		site.Gateways = []*topology.Process{process(topology.Gateway, 0)}
		site.Healers = []*topology.Process{process(topology.Healer, 0), process(topology.Healer, 1)}
		links := slices.Repeat([]topology.Link{{PricePerGB: 0.02}}, o.shape.Sites)
		links[id].PricePerGB = 0
		c.Sites, c.Links = append(c.Sites, site), append(c.Links, links)
	}
	return c.Index()
}

// found puts the volume on each site's first nodes.
func (c *cluster) found(shape code.Shape) {
	v := &volume.Volume{ID: theVolume, Epoch: 1, Shape: shape}
	for _, site := range c.full.Sites {
		v.Sites = append(v.Sites, site.ID)
		for _, n := range site.Nodes[:shape.Width()] {
			v.Nodes = append(v.Nodes, n.ID)
		}
	}
	saved := clustermap.Saved{Volumes: map[volume.ID]*volume.Volume{v.ID: v}, NextVolume: v.ID + 1}
	c.must(clustermap.Restore(c.ctx, c.etcd, saved))
	c.catalog = c.catalogOf("client")
	c.catalog.SetPatience(waitLimit)
	c.must(c.catalog.Format(c.ctx))
	c.must(c.catalog.CreateBucket(c.ctx, bucket, false))
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.t.Helper()
	for start := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > waitLimit {
			c.t.Fatalf("waited in vain until %s; the volume is %+v", what, c.volume())
		}
	}
}

func (c *cluster) identity(name string) *pki.Identity {
	id, err := pki.Load(pki.Beside(filepath.Join(c.dir, "cluster.yaml")), name)
	c.must(err)
	return id
}

func (c *cluster) log(name string) *slog.Logger {
	quiet := &slog.HandlerOptions{Level: slog.LevelWarn}
	return slog.New(slog.NewTextHandler(c.t.Output(), quiet)).With("process", name)
}

// edit changes a copy of a cluster file, and puts that in its place.
func (c *cluster) edit(file *atomic.Pointer[topology.Cluster], change func(*topology.Cluster)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := *file.Load()
	next.Sites = slices.Clone(next.Sites)
	for i, s := range next.Sites {
		next.Sites[i] = &topology.Site{
			ID: s.ID, Name: s.Name, Nodes: clones(s.Nodes), Gateways: clones(s.Gateways), Healers: clones(s.Healers),
		}
	}
	change(next.Index())
	file.Store(next.Index())
}

func clones(processes []*topology.Process) (copies []*topology.Process) {
	for _, p := range processes {
		copies = append(copies, new(*p))
	}
	return copies
}

// run has f run under a name until it is stopped.
func (c *cluster) run(name string, f func(context.Context) error) {
	ctx, cancel := context.WithCancel(c.ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		err := f(ctx)
		if killed := ctx.Err() != nil && errors.Is(err, net.ErrClosed); err != nil && !killed {
			c.t.Errorf("%s: %v", name, err)
		}
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running[name] = func() { cancel(); wg.Wait() }
}

// serve runs a process behind its proxy.
func (c *cluster) serve(name string, f func(context.Context, net.Listener) error) {
	l, host := c.listen(c.full.Process(name).Site)
	c.edit(&c.direct, func(d *topology.Cluster) { d.Process(name).Addr = l.Addr().String() })
	c.run(name, func(ctx context.Context) error {
		context.AfterFunc(ctx, host.Kill)
		return f(ctx, l)
	})
}

func (c *cluster) stop(name string) {
	c.mu.Lock()
	stop := c.running[name]
	c.mu.Unlock()
	stop()
}

func (c *cluster) stopAll() {
	for name := range c.running {
		c.stop(name)
	}
}

func (c *cluster) disk(name string) string { return filepath.Join(c.dir, name) }

func (c *cluster) startNode(name string) {
	config := node.Config{
		Cluster: c.file.Load, Self: c.full.Process(name), Identity: c.identity(name), Dir: c.disk(name), Log: c.log(name),
	}
	c.serve(name, func(ctx context.Context, l net.Listener) error { return node.Run(ctx, l, config) })
	c.poll(name)
}

func (c *cluster) startHealer(name string) {
	config := healer.Config{
		Led:     func(int) bool { return true },
		Cluster: c.file.Load, Self: c.full.Process(name), Identity: c.identity(name), Log: c.log(name),
		Map: clustermap.New(c.etcdOf(name), c.log(name)), Catalog: c.catalogOf(name),
	}
	c.serve(name, func(ctx context.Context, l net.Listener) error { return healer.Run(ctx, l, config) })
}

func (c *cluster) poll(name string) (state *protocol.NodeState) {
	c.eventually(name+" answers", func() bool {
		state, _ = protocol.PollNode.Call(c.ctx, c.admin, wire.Bulk, c.full.Process(name), new(protocol.NodePoll))
		return state != nil
	})
	return state
}

func (c *cluster) snapshot() *clustermap.Snapshot {
	s, err := clustermap.Load(c.ctx, c.etcd)
	c.must(err)
	return s
}

func (c *cluster) volume() *volume.Volume { return c.snapshot().Volumes[theVolume] }

// holder names the node that has a position now.
func (c *cluster) holder(p code.Position) string { return c.full.Node(c.volume().Nodes[p]).Name }

// settle waits until every node has caught up since it last started, and every gateway can write.
func (c *cluster) settle() {
	c.t.Helper()
	for _, p := range c.file.Load().Processes() {
		if p.Role == topology.Node {
			boot := c.poll(p.Name).Boot
			c.eventually(p.Name+" has caught up", func() bool { return c.snapshot().Nodes[p.ID].Boot == boot })
		}
	}
	kind := placement.Coded
	if c.volume().Shape.Whole() {
		kind = placement.Copies
	}
	for _, g := range c.sites {
		c.eventually("every gateway can write", func() bool {
			writable, _ := g.archive.Writable(kind)
			return len(writable) == 1 && writable[0].Epoch == c.volume().Epoch
		})
	}
}

func (c *cluster) setDraining(name string, draining bool) {
	c.must(clustermap.SetDraining(c.ctx, c.etcd, []topology.NodeID{topology.NodeIDOf(name)}, draining))
}

// moved waits until a node has no part in the volume, and that is open again.
func (c *cluster) moved(name string) {
	c.t.Helper()
	c.eventually("the slot of "+name+" has moved", func() bool {
		v := c.volume()
		return v.Open() && !slices.Contains(v.Nodes, topology.NodeIDOf(name))
	})
}

// drain starts to move a position off a node that stays up. finish waits for the end, and makes that node a spare.
func (c *cluster) drain(p code.Position) (finish func()) {
	name := c.holder(p)
	c.setDraining(name, true)
	return func() {
		c.t.Helper()
		c.moved(name)
		c.setDraining(name, false)
	}
}

// lose starts the repair of a position whose node is gone for good. finish waits for the end, and adds a blank spare.
func (c *cluster) lose(p code.Position) (finish func()) {
	lost := c.full.Process(c.holder(p))
	c.stop(lost.Name)
	c.must(os.RemoveAll(c.disk(lost.Name)))
	c.edit(&c.file, func(f *topology.Cluster) {
		site := f.Sites[lost.Site]
		site.Nodes = slices.DeleteFunc(site.Nodes, func(n *topology.Process) bool { return n.ID == lost.ID })
	})
	return func() {
		c.t.Helper()
		c.moved(lost.Name)
		c.startNode(lost.Name)
		c.edit(&c.file, func(f *topology.Cluster) { f.Sites[lost.Site].Nodes = append(f.Sites[lost.Site].Nodes, lost) })
	}
}

// copyDisk restarts a node, and gives a function that restarts it again with its disk as it was in between.
func (c *cluster) copyDisk(name string) (rollBack func()) {
	c.stop(name)
	old := c.disk(name + ".old")
	c.must(os.CopyFS(old, os.DirFS(c.disk(name))))
	c.startNode(name)
	c.settle()
	return func() {
		c.stop(name)
		c.must(os.RemoveAll(c.disk(name)))
		c.must(os.Rename(old, c.disk(name)))
		c.startNode(name)
	}
}

// reclaimAtOnce has the healers free what is dead without waiting for readers.
func (c *cluster) reclaimAtOnce() {
	c.edit(&c.file, func(f *topology.Cluster) { f.Timing.ReclaimAfter = 0 })
}
