package security_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// firstSite stores 24 objects as whole copies and 24 coded, and gives all their fragments in the first site.
func firstSite(t *testing.T, c *labtest.Cluster) (all []fixture.Victim) {
	for i := range 48 {
		c.Stored = append(c.Stored, load.Object{Key: fmt.Sprint("kept/", i), Seed: uint64(i), Size: int64(2000 + i%2*500_000)})
		c.Must(c.Clients[i%len(c.Clients)].Put(t.Context(), c.Stored[i]))
	}
	_, file := fixture.Stolen(c, "admin")
	volumes, whole := c.Map().Volumes, 0
	for _, ref := range fixture.StoredStripes(t, c) {
		f := &fixture.Forger{Cluster: c, T: t, File: file, Victim: ref, Was: volumes[ref.Volume]}
		var err error
		f.Manifest, err = f.ManifestAt(0)
		c.Must(err)
		m, err := stripe.ParseManifest(f.Manifest)
		c.Must(err)
		junk := make([]byte, m.PartSize*f.Was.Code().Parts())
		m.Describe(slices.Repeat([][]byte{junk}, len(m.Digests)))
		for p := range f.Was.Positions(0).All() {
			all = append(all, fixture.Victim{Forger: f, At: p, Node: f.Was.Nodes[p], Junk: junk, Forged: m.Marshal()})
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

func unreadable(t *testing.T, c *labtest.Cluster) (n int) {
	for _, o := range c.Stored {
		if slices.ContainsFunc(c.Clients, func(client *load.Client) bool { return client.Get(t.Context(), o) != nil }) {
			n++
		}
	}
	return n
}

func TestAStolenNodeCertificateReplacesNoFragment(t *testing.T) {
	labtest.Simulate(t, fixture.ThiefsSites, func(t *testing.T, c *labtest.Cluster) {
		all := firstSite(t, c)
		install := func(v fixture.Victim, capability protocol.Capability) error {
			q := &protocol.InstallRequest{Slot: v.Slot(), Parts: v.Was.Code().Parts(), Manifests: [][]byte{v.Forged}, Capability: capability}
			q.Chunks = [][]byte{v.Junk}
			return fixture.CallAs(v, v.File.Sites[0].Nodes[0].Name, protocol.Install, q)
		}
		for _, v := range all {
			if install(v, protocol.Capability{Healer: v.File.Sites[0].Healers[int(v.At)%2].Name}) == nil {
				t.Fatal("a fragment was taken without an order")
			}
		}
		capabilityFor, end := fixture.PliantHealer(t, c)
		for _, v := range all {
			c.Must(install(v, capabilityFor(protocol.Order{Node: v.Node, Slot: v.Slot(), Stripes: []stripe.Entry{{ID: v.Victim.ID, Length: uint32(len(v.Junk))}}})))
		}
		end()
		wantAllIntact(all)
		c.Verify(c.Clients)
	})
}

func wantAllIntact(all []fixture.Victim) {
	for _, v := range all {
		if int(v.At)%v.Was.Width() == 0 { // once for each stripe
			v.WantIntact()
		}
	}
}

// It takes the certificates of the site's healer and gateway to do this now, or all its machines.
func TestReadsDoWithoutASiteOfJunkAndHaveItMended(t *testing.T) {
	labtest.Simulate(t, fixture.ThiefsSites, func(t *testing.T, c *labtest.Cluster) {
		all := firstSite(t, c)
		for _, v := range all {
			site := v.File.Sites[0]
			c.Must(v.Free(site.Healers[0].Name, v.Victim.ID))
			v.Plant(v.Node, v.At, alike)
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
		m, err := stripe.ParseManifest(f.Manifest)
		c.Must(err)
		m.Buckets, m.Digests = nil, make([]stripe.Digest, len(m.Digests))
		blank := f.File.Node(f.Was.Nodes[0]).Name // which has to be told again
		c.Lab("destroy", blank)
		c.Lab("start", blank)
		c.Await("it is rebuilt", func(s *report.Status) bool { return s.Healthy && s.Repair.RebuiltFragments > 0 })
		time.Sleep(2 * time.Second)
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...) // or they would mend it
		v := fixture.Victim{Forger: f, Node: f.Was.Nodes[0]}
		q := &protocol.HaveRequest{Depth: protocol.OnDisk, Against: m.Marshal(), Slots: []protocol.SlotStripes{{Slot: v.Slot(), Stripes: []stripe.ID{m.ID}}}}
		if err := fixture.CallAs(v, "a-gateway1", protocol.Have, q); err == nil || !strings.Contains(err.Error(), "write-once") {
			t.Errorf("the answer is %v", err)
		}
		f.WantIntact()
	})
}

// The totals are the record of what repair has cost, and the cluster map keeps them for good.
func TestAStolenNodeCannotSetTheRepairTotals(t *testing.T) {
	labtest.Simulate(t, fixture.ThiefsSites+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		const absurd = 1e17
		for i, lie := range []report.Totals{
			{CrossSiteBytes: 1e6, ReedSolomonBytes: 1e6, OptimumCrossSiteBytes: 1e6, PlannedCrossSiteBytes: 1e6, RebuiltFragments: 1e6},
			{RebuiltBytes: absurd, MovedBytes: absurd, SameSiteBytes: absurd, DiskBytes: absurd},
			{RebuiltBytes: -1, MovedBytes: -1, SameSiteBytes: -1, DiskBytes: -1, CrossSiteBytes: -1},
		} {
			before := c.Status().Repair.Totals
			end := fixture.TakeOver(t, c, c.Nodes("a")[i], func(s *wire.Server) {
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
