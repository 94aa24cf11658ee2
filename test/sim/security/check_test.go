package security_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// One node has zeros in the place of its copy, with a manifest to match.
func TestACheckThatReadsFindsJunkWithItsOwnManifest(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		f, m := forgerOfFirst(t, c)
		zeros := make([]byte, m.PartSize*f.Was.Code().Parts())
		m.Describe(slices.Repeat([][]byte{zeros}, len(m.Digests)))
		f.ReplaceCopy(0, zeros, m)
		wantDegraded(t, c, 1)
	})
}

func wantDegraded(t *testing.T, c *labtest.Cluster, want int) {
	t.Helper()
	operator, err := c.Admin()
	c.Must(err)
	defer operator.Close()
	result, err := operator.Check(t.Context(), "", "", protocol.OnDisk, func(int64) {})
	c.Must(err)
	if len(result.Degraded) != want || len(result.Unreadable)+len(result.Unreachable) > 0 {
		t.Fatalf("the check gives %+v, want %d degraded", result, want)
	}
}

// The site's nodes agree with each other, and no client reads.
func TestACheckThatReadsHasASiteOfJunkMended(t *testing.T) {
	labtest.Simulate(t, fixture.ThiefsSites, func(t *testing.T, c *labtest.Cluster) {
		all := firstSite(t, c)
		for _, v := range all {
			c.Must(v.Free(v.File.Sites[0].Healers[0].Name, v.Victim.ID))
			v.Plant(v.Node, v.At, alike)
		}
		wantDegraded(t, c, len(c.Stored))
		for _, v := range all {
			c.Eventually("it is rebuilt", func() error { _, err := v.ManifestAt(v.At); return err })
		}
		wantAllIntact(all)
		wantDegraded(t, c, 0)
	})
}

func TestACheckThatReadsHasJunkWithTheTrueDigestMended(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = []load.Object{{Key: "small", Size: 3000}}
		c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
		f, m := forgerOfFirst(t, c)
		truth, _ := f.CopyOn(0)
		f.ReplaceCopy(0, sameXXH3(truth), m)
		wantDegraded(t, c, 1)
		c.Eventually("it is rebuilt", func() error { _, err := f.ManifestAt(0); return err })
		if data, _ := f.CopyOn(0); !bytes.Equal(data, truth) {
			t.Error("the junk is still there")
		}
	})
}

func TestWriteOnceJunkStaysAndEveryCheckThatReadsFindsIt(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		drained := f.File.Node(f.Was.Nodes[0])
		for _, n := range f.File.Sites[drained.Site].Nodes {
			if !slices.Contains(f.Was.Nodes, n.ID) {
				f.Plant(n.ID, 0, alike)
			}
		}
		c.Run("drain", drained.Name)
		c.Await("the slot has moved", func(*report.Status) bool { return c.Map().Volumes[f.Was.ID].Nodes[0] != drained.ID })
		wantDegraded(t, c, 1)
		time.Sleep(grace)
		wantDegraded(t, c, 1)
		f.WantIntact()
	})
}

func forgerOfFirst(t *testing.T, c *labtest.Cluster) (*fixture.Forger, *stripe.Manifest) {
	_, file := fixture.Stolen(c, "admin")
	ref := fixture.StoredStripes(t, c)[0]
	f := &fixture.Forger{Cluster: c, T: t, File: file, Victim: ref, Was: c.Map().Volumes[ref.Volume]}
	var err error
	f.Manifest, err = f.ManifestAt(0)
	c.Must(err)
	m, err := stripe.ParseManifest(f.Manifest)
	c.Must(err)
	return f, m
}
