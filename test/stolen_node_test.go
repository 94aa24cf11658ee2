package test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// victim is one fragment in the first site, with junk for it that matches a manifest of its own.
type victim struct {
	*forger
	at           code.Position
	node         topology.NodeID
	junk, forged []byte
}

// firstSite stores 24 objects as whole copies and 24 coded, and gives all their fragments in the first site.
func firstSite(t *testing.T, c *labtest.Cluster) (all []victim) {
	for i := range 48 {
		c.Stored = append(c.Stored, load.Object{Key: fmt.Sprint("kept/", i), Seed: uint64(i), Size: int64(2000 + i%2*500_000)})
		c.Must(c.Clients[i%len(c.Clients)].Put(t.Context(), c.Stored[i]))
	}
	_, file := stolen(c, "admin")
	volumes, whole := c.Map().Volumes, 0
	for _, ref := range storedStripes(t, c) {
		f := &forger{Cluster: c, t: t, file: file, victim: ref, was: volumes[ref.Volume]}
		var err error
		f.manifest, err = f.manifestAt(0)
		c.Must(err)
		m, err := stripe.ParseManifest(f.manifest)
		c.Must(err)
		junk := make([]byte, m.PartSize*f.was.Code().Parts())
		m.Describe(slices.Repeat([][]byte{junk}, len(m.Digests)))
		for p := range f.was.Positions(0).All() {
			all = append(all, victim{f, p, f.was.Nodes[p], junk, m.Marshal()})
		}
		if m.Shape.Whole() {
			whole++
		}
	}
	if whole != 24 {
		t.Fatalf("%d objects are whole copies", whole)
	}
	return all
}

func (v victim) slot() volume.Slot { return v.was.Slot(v.at) }

func callAs[Q, A any](v victim, as string, e wire.Endpoint[Q, A], q *Q) error {
	client := v.client(as, v.node)
	defer client.Close()
	_, err := e.CallNode(v.t.Context(), client, wire.Bulk, v.node, q)
	return err
}

func unreadable(t *testing.T, c *labtest.Cluster) (n int) {
	for _, o := range c.Stored {
		if slices.ContainsFunc(c.Clients, func(client *load.Client) bool { return client.Get(t.Context(), o) != nil }) {
			n++
		}
	}
	return n
}

// pliantHealer takes the place of the first site's standby, and gives a ticket for any order, one at a time.
func pliantHealer(t *testing.T, c *labtest.Cluster) (ticketFor func(protocol.Order) protocol.Ticket, end func()) {
	_, file := stolen(c, "admin")
	self := file.Sites[0].Healers[0]
	if self.Name == c.Status().Sites[0].Healer {
		self = file.Sites[0].Healers[1]
	}
	identity, _ := stolen(c, self.Name)
	c.Lab("kill", self.Name)
	listen := func(addr string) (net.Listener, error) { return net.Listen("tcp", addr) }
	if c.Sim != nil {
		listen = c.Sim.Network.Host(0).Listen
	}
	l, err := listen(self.Addr)
	c.Must(err)
	var latest atomic.Pointer[protocol.Order]
	server := wire.NewServer(func() *topology.Cluster { return file }, 0)
	protocol.Redeem.Handle(server, func(context.Context, *protocol.Ticket) (*protocol.Order, error) { return latest.Load(), nil })
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(ctx, l, identity, slog.New(slog.DiscardHandler)) })
	return func(o protocol.Order) protocol.Ticket {
			latest.Store(&o)
			return protocol.Ticket{Healer: self.Name}
		}, func() {
			cancel()
			serving.Wait()
			c.Lab("start", self.Name)
		}
}

const thiefsSites = "--nodes-per-site 8 --racks-per-site 8 --fragments-per-site 4 --gateways-per-site 1"

func TestAStolenNodeCertificateReplacesNoFragment(t *testing.T) {
	labtest.Simulate(t, thiefsSites, func(t *testing.T, c *labtest.Cluster) {
		all := firstSite(t, c)
		install := func(v victim, ticket protocol.Ticket) error {
			q := &protocol.InstallRequest{Slot: v.slot(), Parts: v.was.Code().Parts(), Manifests: [][]byte{v.forged}, Ticket: ticket}
			q.Chunks = [][]byte{v.junk}
			return callAs(v, v.file.Sites[0].Nodes[0].Name, protocol.Install, q)
		}
		for _, v := range all {
			if install(v, protocol.Ticket{Healer: v.file.Sites[0].Healers[int(v.at)%2].Name}) == nil {
				t.Fatal("a fragment was taken without an order")
			}
		}
		ticketFor, end := pliantHealer(t, c)
		for _, v := range all {
			c.Must(install(v, ticketFor(protocol.Order{Node: v.node, Slot: v.slot(), Stripes: []stripe.Entry{{ID: v.victim.ID, Length: uint32(len(v.junk))}}})))
		}
		end()
		wantAllIntact(all)
		c.Verify(c.Clients)
	})
}

func wantAllIntact(all []victim) {
	for _, v := range all {
		if int(v.at)%v.was.Width() == 0 { // once for each stripe
			v.wantIntact()
		}
	}
}

// It takes the certificates of the site's healer and gateway to do this now, or all its machines.
func TestReadsDoWithoutASiteOfJunkAndHaveItMended(t *testing.T) {
	labtest.Simulate(t, thiefsSites, func(t *testing.T, c *labtest.Cluster) {
		all := firstSite(t, c)
		for _, v := range all {
			site := v.file.Sites[0]
			c.Must(callAs(v, site.Healers[0].Name, protocol.Free, &protocol.FreeRequest{Slot: v.slot(), Stripes: []stripe.ID{v.victim.ID}}))
			v.plant(v.node, v.at, alike)
		}
		if n := unreadable(t, c); n > 0 {
			t.Fatalf("%d of %d objects are unreadable", n, len(c.Stored))
		}
		time.Sleep(10 * time.Second)
		c.Healed()
		wantAllIntact(all)
		misled := c.Logged("did not match its checksum")
		if unreadable(t, c) > 0 || c.Logged("did not match its checksum") > misled {
			t.Error("reads still meet junk")
		}
	})
}

func TestNoVoteHasAWriteOnceFragmentDiscarded(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		m, err := stripe.ParseManifest(f.manifest)
		c.Must(err)
		m.Buckets, m.Digests = nil, make([]stripe.Digest, len(m.Digests))
		blank := f.file.Node(f.was.Nodes[0]).Name // which has to be told again
		c.Lab("destroy", blank)
		c.Lab("start", blank)
		c.Await("it is rebuilt", func(s *report.Status) bool { return s.Healthy && s.Repair.RebuiltFragments > 0 })
		time.Sleep(2 * time.Second)
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...) // or they would mend it
		v := victim{forger: f, node: f.was.Nodes[0]}
		q := &protocol.HaveRequest{Depth: protocol.OnDisk, Against: m.Marshal(), Slots: []protocol.SlotStripes{{Slot: v.slot(), Stripes: []stripe.ID{m.ID}}}}
		if err := callAs(v, "a-gateway1", protocol.Have, q); err == nil || !strings.Contains(err.Error(), "write-once") {
			t.Errorf("the answer is %v", err)
		}
		f.wantIntact()
	})
}

// The totals are the record of what repair has cost, and the cluster map keeps them for good.
func TestAStolenNodeCannotSetTheRepairTotals(t *testing.T) {
	labtest.Simulate(t, thiefsSites+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		const absurd = 1e17
		for i, lie := range []report.Totals{
			{CrossSiteBytes: 1e6, ReedSolomonBytes: 1e6, OptimumCrossSiteBytes: 1e6, PlannedCrossSiteBytes: 1e6, RebuiltFragments: 1e6},
			{RebuiltBytes: absurd, MovedBytes: absurd, SameSiteBytes: absurd, DiskBytes: absurd},
			{RebuiltBytes: -1, MovedBytes: -1, SameSiteBytes: -1, DiskBytes: -1, CrossSiteBytes: -1},
		} {
			before := c.Status().Repair.Totals
			end := takeOver(t, c, c.Nodes("a")[i], func(s *wire.Server) {
				protocol.PollNode.Handle(s, func(context.Context, *protocol.NodePoll) (*protocol.NodeState, error) {
					return &protocol.NodeState{Meter: protocol.Meter{Boot: 1, Reading: report.Reading{Totals: lie}}, Recovering: true}, nil
				})
			})
			time.Sleep(5 * time.Second)
			if after := c.Status().Repair.Totals; after != before {
				t.Errorf("nothing is stored, and a node has taken the totals from %+v to %+v", before, after)
			}
			end()
		}
	})
}
