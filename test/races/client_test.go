package races

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/control/clock"
	"github.com/regrow-archive/regrow/internal/etcd/fence"
	"github.com/regrow-archive/regrow/internal/gateway/object"
	"github.com/regrow-archive/regrow/internal/gateway/relay"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// gateway is one without its S3 face.
type gateway struct {
	*relay.Relay
	c       *cluster
	self    *topology.Process
	archive *object.Archive
	misled  atomic.Bool // a read has met bytes that did not match their checksum
}

// Write takes the archive's log.
func (g *gateway) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("a read did not match its checksum")) {
		g.misled.Store(true)
	}
	return len(line), nil
}

// sending is a gateway about to send one site its fragments, before any of its timeouts for nodes has begun.
type sending struct {
	site   topology.SiteID
	stripe stripe.ID
}

var send = wire.Endpoint[sending, protocol.Spreading]{Name: "send"}

func (g *gateway) Spread(
	ctx context.Context, v *volume.Volume, site topology.SiteID, manifest, fragments []byte,
	class pace.Class, extraWait time.Duration,
) (*protocol.Spreading, error) {
	m, err := stripe.ParseManifest(manifest)
	if err != nil {
		return nil, err
	}
	return apply(ctx, g.c, send.Name, g.self, &sending{site, m.ID}, func(ctx context.Context) (*protocol.Spreading, error) {
		return g.Relay.Spread(ctx, v, site, manifest, fragments, class, extraWait)
	})
}

func (c *cluster) startGateway(p *topology.Process) *gateway {
	id, log := c.identity(p.Name), c.log(p.Name)
	m, server := clustermap.New(c.etcd, log), wire.NewServer(c.file.Load, p.Site)
	client := wire.NewClient(c.file.Load, p.Site, id)
	g := &gateway{c: c, self: p}
	clock.Wall(nil).Serve(server)
	g.Relay = relay.New(relay.Config{
		Requests: func() report.Requests { return report.Requests{} },
		Cluster:  c.file.Load, Site: p.Site, Name: p.Name, Client: client, Map: m, Log: log,
		Refusing: func() float32 { return 0 }, Silenced: func() {},
	}, server)
	// What the archive releases, it releases in the background, and so maybe after the test has stopped listening.
	silent := slog.New(slog.NewTextHandler(g, nil))
	keys := keyring.Only("a secret")
	g.archive = object.New(object.Config{
		Cluster: c.file.Load, Map: m, Keys: func() *keyring.Keys { return keys }, Sites: g, Registry: c.catalog, Dispute: func(*volume.Volume, stripe.ID) {}, Log: silent,
	})
	tokens := fence.NewWatcher(fence.Config{
		Cluster: c.file.Load, Site: p.Site, Ask: census.Ask(client, m.Cluster), Map: m, Now: time.Now, Log: log, Standby: true,
		Led: func(int) bool { return true },
	})
	c.serve(p.Name, func(ctx context.Context, l net.Listener) error {
		var wg sync.WaitGroup
		defer client.Close()
		defer wg.Wait()
		wg.Go(func() { m.Follow(ctx) })
		wg.Go(func() { g.Run(ctx) })
		wg.Go(func() { tokens.Run(ctx) })
		return server.Serve(ctx, l, id, log)
	})
	return g
}

func content(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(rand.Uint32()), byte(rand.Uint32()), byte(rand.Uint32())}).Read(data)
	return data
}

// version is an object whose stripes are durable.
type version struct {
	key     string
	data    []byte
	extents []stripe.Extent
}

func (v *version) stripe() stripe.ID { return v.extents[0].Stripe }

// tryWrite is the first half of a PUT in site a.
func (c *cluster) tryWrite(key string, data []byte) (*version, error) {
	label := stripe.Label{Bucket: bucket, Key: key}
	written, err := c.sites[siteA].archive.Write(c.ctx, 0, label, bytes.NewReader(data), int64(len(data)))
	return &version{key, data, written.Extents}, err
}

func (c *cluster) write(key string) *version {
	c.t.Helper()
	v, err := c.tryWrite(key, content(20_000))
	c.must(err)
	return v
}

func (c *cluster) tryCommit(v *version) error {
	o := &catalog.Object{Key: v.key, Size: int64(len(v.data)), Extents: v.extents}
	return c.catalog.Commit(c.ctx, bucket, o, catalog.Condition{})
}

// commit is the second half, after which the client has been told that the version is safe.
func (c *cluster) commit(v *version) *version {
	c.t.Helper()
	c.must(c.tryCommit(v))
	c.want[v.key] = v.data
	return v
}

func (c *cluster) put(key string) *version {
	c.t.Helper()
	return c.commit(c.write(key))
}

func (c *cluster) delete(key string) {
	c.t.Helper()
	c.must(c.catalog.Delete(c.ctx, bucket, key, catalog.Condition{}))
	c.want[key] = nil
}

func (c *cluster) read(site topology.SiteID, extents []stripe.Extent, offset, length int) ([]byte, error) {
	r, err := c.sites[site].archive.Read(c.ctx, extents, int64(offset), int64(length))
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

// verify checks every promise: each key has its last version or stays deleted, and every fragment is in place.
func (c *cluster) verify() {
	c.t.Helper()
	c.settle()
	for key, want := range c.want {
		o, err := c.catalog.Lookup(c.ctx, bucket, key)
		if want == nil {
			if !errors.Is(err, catalog.ErrNoSuchKey) {
				c.t.Fatalf("the deleted key %s is back: %v", key, err)
			}
			continue
		}
		c.must(err)
		for _, e := range o.Extents {
			if lacking := c.lacking(e); !lacking.Empty() {
				c.t.Fatalf("positions %v do not have their fragments of the acknowledged key %s", lacking, key)
			}
		}
		for _, site := range []topology.SiteID{siteA, siteC} {
			if got, err := c.read(site, o.Extents, 0, int(o.Size)); err != nil || !bytes.Equal(got, want) {
				c.t.Fatalf("key %s is not its last version in site %d: %v", key, site, err)
			}
		}
	}
}

// lacking gives the positions whose holders do not have what was written. It believes nothing that they say.
func (c *cluster) lacking(e stripe.Extent) (lacking code.Set) {
	v := c.volume()
	for p := range code.Position(len(v.Nodes)) {
		data, manifest := c.fragment(c.full.Node(v.Nodes[p]), v, p, e)
		if m, err := stripe.ParseManifest(manifest); err != nil || m.ID != e.Stripe || !m.Matches(p, data) {
			lacking = lacking.With(p)
		}
	}
	return lacking
}

// fragment is nil if the node has none.
func (c *cluster) fragment(n *topology.Process, v *volume.Volume, p code.Position, e stripe.Extent) (data, manifest []byte) {
	copying, err := v.Code().PlanRepair(code.SetOf(p), code.Situation{Site: v.Code().Site(p)})
	c.must(err)
	q := &protocol.HelpRequest{Batch: protocol.Batch{
		Volume: v.ID, Parts: v.Code().Parts(), Manifests: true,
		Cuts: []protocol.Cut{{Stripe: e.Stripe, PartSize: e.PartSize, Length: e.PartSize}},
	}}
	q.Helper, err = copying.Sources[0].Helpers[0].MarshalBinary()
	c.must(err)
	pieces, err := protocol.Help.Call(c.ctx, c.admin, wire.Bulk, n, q)
	c.must(err)
	return pieces.Bytes(), pieces.Manifests[0]
}

// lists says whether a node lists a stripe in a position.
func (c *cluster) lists(name string, p code.Position, id stripe.ID) bool {
	q := &protocol.ListRequest{Slot: volume.Slot{Volume: theVolume, Position: uint8(p)}}
	listing, err := protocol.List.Call(c.ctx, c.admin, wire.Bulk, c.full.Process(name), q)
	c.must(err)
	return slices.ContainsFunc(listing.Entries, func(e stripe.Entry) bool { return e.ID == id })
}

// freed waits until none of these positions has the stripe.
func (c *cluster) freed(id stripe.ID, positions code.Set) {
	c.t.Helper()
	for p := range positions.All() {
		c.eventually("a dead stripe is freed", func() bool { return !c.lists(c.holder(p), p, id) })
	}
}

func (c *cluster) everywhere() code.Set {
	return c.volume().Where(func(topology.NodeID) bool { return true })
}

// sweep returns when every site's healer has dealt with all that was released before.
func (c *cluster) sweep() {
	c.t.Helper()
	c.reclaimAtOnce()
	marker := c.put("marker")
	c.delete(marker.key)
	c.freed(marker.stripe(), c.everywhere())
}

// install hands a node a fragment, as one of its neighbours would that had a healer's order for it.
func (c *cluster) install(name string, p code.Position, data, manifest []byte) error {
	to := c.full.Process(name)
	m, err := stripe.ParseManifest(manifest)
	c.must(err)
	capability := protocol.Capability{Healer: c.full.Sites[to.Site].Healers[0].Name, Secret: "the test's"}
	order := &protocol.Order{Node: to.ID, Slot: c.volume().Slot(p), Stripes: []stripe.Entry{{ID: m.ID, Length: uint32(len(data))}}}
	defer intercept(c, protocol.Redeem, func(_ *topology.Process, t *protocol.Capability) bool { return *t == capability },
		func(*protocol.Capability, func() (*protocol.Order, error)) (*protocol.Order, error) {
			return order, nil
		})()
	return c.installBy(capability, name, p, data, manifest)
}

func (c *cluster) installBy(capability protocol.Capability, name string, p code.Position, data, manifest []byte) error {
	to, v := c.full.Process(name), c.volume()
	client := wire.NewClient(c.direct.Load, to.Site, c.identity(name))
	defer client.Close()
	q := &protocol.InstallRequest{Slot: v.Slot(p), Parts: v.Code().Parts(), Manifests: [][]byte{manifest}, Capability: capability}
	q.Chunks = [][]byte{data}
	_, err := protocol.Install.Call(c.ctx, client, wire.Bulk, to, q)
	return err
}
