package test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// forger has a gateway's certificate, and writes junk under the id of a write-once stripe.
type forger struct {
	*labtest.Cluster
	t        *testing.T
	file     *topology.Cluster
	victim   stripe.Ref
	was      *volume.Volume // before any forgery
	manifest []byte         // the true one
}

func newForger(t *testing.T, c *labtest.Cluster) *forger {
	f := &forger{Cluster: c, t: t, victim: writeOnceOf(t, c, 1)[0]}
	_, f.file = stolen(c, "admin")
	f.was = c.Map().Volumes[f.victim.Volume]
	var err error
	f.manifest, err = f.manifestAt(0)
	c.Must(err)
	return f
}

func (f *forger) client(as string, node topology.NodeID) *wire.Client {
	identity, _ := stolen(f.Cluster, as)
	return wire.NewClient(func() *topology.Cluster { return f.file }, f.file.Node(node).Site, identity)
}

// manifestAt asks the node that had the position before any forgery.
func (f *forger) manifestAt(p code.Position) ([]byte, error) {
	client := f.client("admin", f.was.Nodes[p])
	defer client.Close()
	q := &protocol.ManifestRequest{Slot: f.was.Slot(p), Stripe: f.victim.ID}
	manifest, err := protocol.Manifest.CallNode(f.t.Context(), client, wire.Control, f.was.Nodes[p], q)
	if err != nil {
		return nil, err
	}
	return *manifest, nil
}

// plant gives a node zeros for a position, which are a stripe of any code. alter may change their manifest.
func (f *forger) plant(node topology.NodeID, p code.Position, alter func(*stripe.Manifest)) {
	m, err := stripe.ParseManifest(f.manifest)
	f.Must(err)
	alter(m)
	zeros := make([]byte, m.PartSize*f.was.Code().Parts())
	m.Describe(slices.Repeat([][]byte{zeros}, len(m.Digests)))
	client := f.client(f.file.Sites[f.was.SiteOf(p)].Gateways[0].Name, node)
	defer client.Close()
	q := &protocol.WriteRequest{Slot: f.was.Slot(p), Epoch: f.was.Epoch, Manifest: m.Marshal()}
	q.Chunks = [][]byte{zeros}
	outcome, err := protocol.Write.CallNode(f.t.Context(), client, wire.Bulk, node, q)
	if err != nil || *outcome != protocol.Durable {
		f.t.Fatalf("planting gave %v: %v", outcome, err)
	}
}

// swapInJunk leaves the first few positions of each site where they are, and gives every other to a neighbour that has junk for it.
func (f *forger) swapInJunk(kept int, alter func(*stripe.Manifest)) {
	forged := *f.was
	forged.Epoch, forged.Moved, forged.Nodes = f.was.Epoch+1, f.was.Epoch+1, nil
	for site := range slices.Chunk(f.was.Nodes, f.was.Width()) {
		forged.Nodes = slices.Concat(forged.Nodes, site[:kept], site[kept+1:], site[kept:kept+1])
	}
	for p, n := range f.was.Nodes {
		if forged.Nodes[p] != n {
			f.plant(forged.Nodes[p], code.Position(p), alter)
			forged.Former = append(forged.Former, volume.Former{Position: code.Position(p), Node: n})
		}
	}
	forgeVolume(f.t, f.Cluster, &forged)
}

// wantIntact demands every true fragment where it was.
func (f *forger) wantIntact() {
	f.t.Helper()
	var erased code.Set
	for p := range f.was.Everywhere().All() {
		if manifest, _ := f.manifestAt(p); !bytes.Equal(manifest, f.manifest) {
			erased = erased.With(p)
		}
	}
	if !erased.Empty() {
		f.t.Fatalf("positions %v of the write-once stripe are erased", erased)
	}
}

func alike(*stripe.Manifest) {}

func TestJunkBehindAForgedSwapErasesNoWriteOnceFragment(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		f.swapInJunk(0, alike)
		time.Sleep(2 * grace)
		f.wantIntact()
		awaitProblem(t, c, report.ReplacedWriteOnce, f.file.Sites[f.was.Sites[0]].Name)
	})
}

// The site's own healer makes this swap, and finds nothing left to copy.
func TestJunkOnTheTargetOfADrainErasesNoWriteOnceFragment(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		drained := f.file.Node(f.was.Nodes[0])
		for _, n := range f.file.Sites[drained.Site].Nodes {
			if !slices.Contains(f.was.Nodes, n.ID) {
				f.plant(n.ID, 0, alike)
			}
		}
		c.Run("drain", drained.Name)
		time.Sleep(2 * grace)
		if c.Map().Volumes[f.was.ID].Nodes[0] == drained.ID {
			t.Fatal("the slot has not moved")
		}
		f.wantIntact()
		awaitProblem(t, c, report.ReplacedWriteOnce, f.file.Sites[f.was.Sites[0]].Name)
	})
}

// The junk says that the stripe is of an ordinary bucket, whose dead stripes go at once.
func TestJunkCannotSayWhoseAnotherNodesFragmentIs(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		f.swapInJunk(1, func(m *stripe.Manifest) { m.Buckets = stripe.Buckets{stripe.HashBucket("ordinary")} })
		forgeDeaths(t, c, "a-gateway1", []stripe.Ref{f.victim}, "r")
		time.Sleep(grace / 2)
		f.wantIntact()
	})
}

// Most holders list the stripe with another length, so repair takes the true fragment for the wrong one.
func TestRepairWritesNoJunkOverAWriteOnceFragment(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		f.swapInJunk(1, func(m *stripe.Manifest) { m.PartSize *= 2 })
		c.Lab("restart", f.file.Node(f.was.Nodes[0]).Name)
		time.Sleep(grace / 2)
		f.wantIntact()
	})
}

// A repair takes each manifest from one helper. This one has the true bytes and the true digests, so every piece is
// right, but its manifest names an impossible part size. The other 23 holders have the true one.
func TestOneHelpersMalformedManifestStopsNoRepair(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(*stripe.Manifest){
		"sound":     func(*stripe.Manifest) {},
		"malformed": func(m *stripe.Manifest) { m.PartSize = 1 << 30 },
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 8 --fragments-per-site 4 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				c.Fill(1e6, load.Sizes{Large: 1e6})
				c.Healed()
				ref := storedStripes(t, c)[0]
				_, file := stolen(c, "admin")
				v := c.Map().Volumes[ref.Volume]
				helper, lost := file.Node(v.Nodes[0]), file.Node(v.Nodes[3])

				c.Lab("kill", helper.Name)
				nodes := c.Processes("node", "")
				dir := nodes[slices.IndexFunc(nodes, func(p labtest.Process) bool { return p.Name == helper.Name })].Dir
				var s *store.Store
				c.Eventually("its folder is free", func() (err error) {
					s, err = store.Open(dir, store.Options{Cluster: file.Name, Node: helper.Name, Capacity: helper.Capacity})
					return err
				})
				stored, err := s.Manifest(v.Slot(0), ref.ID)
				c.Must(err)
				m, err := stripe.ParseManifest(stored)
				c.Must(err)
				f := store.Fragment{Slot: v.Slot(0), Stripe: ref.ID, PartSize: m.PartSize, Data: make([]byte, m.PartSize*v.Code().Parts())}
				c.Must(s.Read(f.Data, f.Slot, f.Stripe, len(f.Data), []store.Span{{Length: len(f.Data)}}))
				alter(m)
				f.Manifest = m.Marshal()
				c.Must(s.Install(t.Context(), f))
				c.Must(s.Close())
				c.Lab("start", helper.Name)
				c.AwaitState("up", helper.Name)

				c.Lab("destroy", lost.Name)
				c.Await("the lost fragment rebuilt", func(s *report.Status) bool { return s.Healthy && s.Repair.RebuiltFragments > 0 })
			})
		})
	}
}

// A node in site b has stripes that nobody wrote, dated so far ahead that their tombstones would never be pruned. It can make up any number.
func TestOneNodesMadeUpStripesMakeNoTombstones(t *testing.T) {
	t.Parallel()
	for name, loss := range map[string]struct {
		size  int64
		site  string
		whole bool
	}{
		"a neighbour":              {1e6, "b", false},
		"a node elsewhere":         {1e6, "a", false},
		"a whole site":             {1e6, "a", true},
		"a neighbour with copies":  {2000, "b", false},
		"a whole site with copies": {2000, "a", true},
	} {
		t.Run(name, func(t *testing.T) {
			flags := "--profile mbr --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --gateways-per-site 1 --grace-period 1000h"
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				c.Stored = []load.Object{{Key: "kept", Size: loss.size}}
				c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
				c.Healed()
				_, file := stolen(c, "admin")
				ref := storedStripes(t, c)[0]
				f := &forger{Cluster: c, t: t, file: file, victim: ref, was: c.Map().Volumes[ref.Volume]}
				var err error
				f.manifest, err = f.manifestAt(0)
				c.Must(err)
				at := code.Position(f.was.Index(file.Site("b").ID) * f.was.Width())
				var madeUp []stripe.ID
				for range 20 {
					id := stripe.NewBlob(0, time.Now().AddDate(100, 0, 0)).Stripe(0)
					f.plant(f.was.Nodes[at], at, func(m *stripe.Manifest) {
						if m.ID = id; f.was.Shape.Whole() {
							m.Shape = code.Shape{Profile: "mbr", Sites: 4, PerSite: 4} // or repair would copy it
						}
					})
					madeUp = append(madeUp, id)
				}

				lost := slices.DeleteFunc(c.Holders(ref.Volume, loss.site), func(n string) bool { return n == file.Node(f.was.Nodes[at]).Name })
				if !loss.whole {
					lost = lost[:1]
				}
				c.Lab("destroy", lost...)
				c.Lab("start", lost...)
				c.Await("it is rebuilt", func(s *report.Status) bool { return s.Healthy && s.Repair.RebuiltFragments >= int64(len(lost)) })
				f.wantIntact()

				etcd := dialAs(c, "admin", 1)
				defer etcd.Close()
				fates, err := catalog.New([]*clientv3.Client{etcd}).Fates(t.Context(), madeUp, time.Time{})
				c.Must(err)
				maps.DeleteFunc(fates, func(_ stripe.ID, fate catalog.Fate) bool { return fate != catalog.Buried })
				if len(fates) > 0 {
					t.Errorf("%d of %d made-up stripes have tombstones", len(fates), len(madeUp))
				}
			})
		})
	}
}

// A node that has been taken over can put junk only in its own site, and reads get past junk in only one. Here one node of
// site b has spoilt its own copy of a small object, and site a then loses the three disks that have its copies.
func TestOneNodesJunkIsNotRebuiltIntoAnotherSite(t *testing.T) {
	flags := "--nodes-per-site 8 --fragments-per-site 4 --gateways-per-site 1 --link-price a:b=0.01"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = []load.Object{{Key: "small", Size: 2000}}
		c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
		c.Healed()
		_, file := stolen(c, "admin")
		ref := storedStripes(t, c)[0]
		f := &forger{Cluster: c, t: t, file: file, victim: ref, was: c.Map().Volumes[ref.Volume]}
		var err error
		f.manifest, err = f.manifestAt(0)
		c.Must(err)

		// These two calls stand in for what the node's owner can do to its disk.
		at := code.Position(f.was.Index(file.Site("b").ID) * f.was.Width())
		hostile := victim{forger: f, at: at, node: f.was.Nodes[at]}
		c.Must(callAs(hostile, "b-healer1", protocol.Free, &protocol.FreeRequest{Slot: hostile.slot(), Stripes: []stripe.ID{ref.ID}}))
		f.plant(hostile.node, at, alike)

		lost := c.Holders(ref.Volume, "a")
		c.Lab("destroy", lost...)
		c.Lab("start", lost...)
		c.Await("site a rebuilt", func(s *report.Status) bool { return s.Healthy && s.Repair.RebuiltFragments >= int64(len(lost)) })

		for p := range f.was.Positions(file.Site("a").ID).All() {
			if manifest, err := f.manifestAt(p); err != nil || !bytes.Equal(manifest, f.manifest) {
				t.Errorf("position %d, in site a, was rebuilt with the forged manifest: %v", p, err)
			}
		}
		c.Verify(c.At("a"))
	})
}

// A hostile node can put junk where a fragment was missing only "in its own site". Here the other sites are rebuilt, one
// at a time, and take each manifest from the same node as the bytes.
func TestAHostileNodePutsNoJunkInAnotherSite(t *testing.T) {
	labtest.Simulate(t, tinySites, func(t *testing.T, c *labtest.Cluster) {
		for i := range 60 {
			c.Stored = append(c.Stored, load.Object{Key: fmt.Sprint("kept/", i), Seed: uint64(i), Size: 2000})
			c.Must(c.Clients[i%len(c.Clients)].Put(t.Context(), c.Stored[i]))
		}
		_, file := stolen(c, "admin")
		v := c.Map().Volumes[storedStripes(t, c)[0].Volume]
		hostile := file.Node(v.Nodes[0])
		others := slices.Delete(slices.Clone(c.Sites), int(hostile.Site), int(hostile.Site)+1)
		c.Note("%s has spoilt its copies of %d objects", hostile.Name, spoilOwnCopies(t, c, hostile))

		for _, site := range others {
			c.Lab("destroy", c.Nodes(site)...)
			c.Lab("start", c.Nodes(site)...)
			c.Healed()
		}
		c.Lab("destroy", hostile.Name)
		c.AwaitState("dead", hostile.Name)
		c.Healed()
		for _, site := range others {
			if wrong := wrongAtAll(t, c, c.At(site)); wrong > 0 {
				t.Errorf("%s is gone, and site %s gives other bytes for %d of %d objects", hostile.Name, site, wrong, len(c.Stored))
			}
		}
	})
}

// copyOn gives what a position's node has of the stripe.
func (f *forger) copyOn(p code.Position) (data, manifest []byte) {
	m, err := stripe.ParseManifest(f.manifest)
	f.Must(err)
	q := &protocol.HelpRequest{Batch: protocol.Batch{
		Volume: f.was.ID, Parts: f.was.Code().Parts(), Manifests: true,
		Cuts: []protocol.Cut{{Stripe: m.ID, PartSize: uint32(m.PartSize), Length: uint32(m.PartSize)}},
	}}
	q.Helper, err = f.was.Code().Copy(p).Helpers[0].MarshalBinary()
	f.Must(err)
	client := f.client("admin", f.was.Nodes[p])
	defer client.Close()
	pieces, err := protocol.Help.CallNode(f.t.Context(), client, wire.Bulk, f.was.Nodes[p], q)
	f.Must(err)
	return pieces.Bytes(), pieces.Manifests[0]
}

// replaceCopy stands in for what a node's owner can do to its disk.
func (f *forger) replaceCopy(p code.Position, data []byte, m *stripe.Manifest) {
	v, site := victim{forger: f, at: p, node: f.was.Nodes[p]}, f.file.Sites[f.was.SiteOf(p)]
	f.Must(callAs(v, site.Healers[0].Name, protocol.Free, &protocol.FreeRequest{Slot: v.slot(), Stripes: []stripe.ID{m.ID}}))
	q := &protocol.WriteRequest{Slot: v.slot(), Epoch: f.was.Epoch, Manifest: m.Marshal()}
	q.Chunks = [][]byte{data}
	f.Must(callAs(v, site.Gateways[0].Name, protocol.Write, q))
}

// sameXXH3 changes four words of the second KiB, and leaves their sum and the sum of their halves' products as they were.
func sameXXH3(data []byte) []byte {
	const low = 1<<32 - 1
	secret, junk := [4]uint64{0xbe4ba423396cfeb8, 0x1cad21f72c81017c, 0xdb979083e96dd4de, 0x1f67b3b7a4a44072}, bytes.Clone(data)
	var sum, products uint64
	for i, k := range secret {
		word := binary.LittleEndian.Uint64(data[1024+64*i:])
		sum, products = sum+word, products+(word^k)>>32*((word^k)&low)
	}
	words := [4]uint64{secret[0] ^ (products/low<<32 | low), secret[1] ^ (products%low<<32 | 1), secret[2] &^ low, secret[3] & low}
	sum -= words[0] + words[1] + words[2] + words[3]
	words[2], words[3] = words[2]|sum&low, words[3]|sum&^low
	for i, word := range words {
		binary.LittleEndian.PutUint64(junk[1024+64*i:], word)
	}
	return junk
}

// rebuildBesideAForger has the first holder in site b forge its copy of a small object. Then site a loses its copies, and must get true ones.
// The link from b has this price. If the forger is alone, the only other holders that answer are those of site c.
func rebuildBesideAForger(t *testing.T, price string, alone bool, forge func(*forger, []byte, *stripe.Manifest) []byte) {
	labtest.Simulate(t, "--nodes-per-site 8 --fragments-per-site 4 --gateways-per-site 1 --link-price a:b="+price, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = []load.Object{{Key: "small", Size: 3000}}
		c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
		c.Healed()
		_, file := stolen(c, "admin")
		ref := storedStripes(t, c)[0]
		f := &forger{Cluster: c, t: t, file: file, victim: ref, was: c.Map().Volumes[ref.Volume]}
		var err error
		f.manifest, err = f.manifestAt(0)
		c.Must(err)
		m, err := stripe.ParseManifest(f.manifest)
		c.Must(err)
		truth, _ := f.copyOn(0)

		at := code.Position(f.was.Index(file.Site("b").ID) * f.was.Width())
		f.replaceCopy(at, forge(f, truth, m), m)
		if junk, _ := f.copyOn(at); len(junk) != len(truth) || bytes.Equal(junk, truth) {
			t.Fatal("the forgery is not in place")
		}
		if alone {
			c.Lab("kill", slices.Concat(c.Holders(ref.Volume, "b")[1:], c.Holders(ref.Volume, "d"))...)
			c.Lab("kill", labtest.Names(slices.Concat(c.Processes("healer", "b"), c.Processes("healer", "d")))...)
		}

		lost := c.Holders(ref.Volume, "a")
		c.Lab("destroy", lost...)
		c.Lab("start", lost...)
		for p := range f.was.Positions(file.Site("a").ID).All() {
			c.Eventually("site a has a copy", func() error { _, err := f.manifestAt(p); return err })
			if data, _ := f.copyOn(p); !bytes.Equal(data, truth) {
				t.Errorf("position %d, in site a, was rebuilt from the junk", p)
			}
		}
	})
}

func TestJunkWithTheTrueDigestIsNotRebuiltIntoAnotherSite(t *testing.T) {
	rebuildBesideAForger(t, "0.01", false, func(_ *forger, data []byte, _ *stripe.Manifest) []byte { return sameXXH3(data) })
}

func TestJunkWithTheTrueDigestOfAnOldStripeIsNotRebuiltIntoAnotherSite(t *testing.T) {
	rebuildBesideAForger(t, "0.01", false, func(f *forger, data []byte, m *stripe.Manifest) []byte {
		m.Proofs = nil
		for p := range f.was.Everywhere().All() {
			f.replaceCopy(p, data, m)
		}
		return sameXXH3(data)
	})
}

// In "rs" a rebuilt fragment is a sum, to which each helper adds its own times some factor. So a helper can choose the result.
func TestNoHelperHasJunkRebuiltInACodedStripeWithoutProofs(t *testing.T) {
	labtest.Simulate(t, "--profile rs --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 3 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = []load.Object{{Key: "coded", Size: 200e3}}
		c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
		c.Healed()
		_, file := stolen(c, "admin")
		ref := storedStripes(t, c)[0]
		f := &forger{Cluster: c, t: t, file: file, victim: ref, was: c.Map().Volumes[ref.Volume]}
		var err error
		f.manifest, err = f.manifestAt(0)
		c.Must(err)
		m, err := stripe.ParseManifest(f.manifest)
		c.Must(err)
		m.Proofs = nil
		var fragments [][]byte
		for p := range f.was.Everywhere().All() {
			data, _ := f.copyOn(p)
			f.replaceCopy(p, data, m)
			fragments = append(fragments, data)
		}

		plan, err := f.was.Code().PlanRepair(code.SetOf(0), code.Situation{Unusable: code.SetOf(0), Prices: f.was.Prices(file)})
		c.Must(err)
		last := plan.Sources[len(plan.Sources)-1].Helpers
		hostile, in, out := last[len(last)-1].Position, make([][]byte, plan.Finish.Inputs()), [][]byte{make([]byte, 256)}
		for i := range in {
			in[i] = make([]byte, 256)
		}
		for b := range 256 {
			in[len(in)-1][b] = byte(b)
		}
		plan.Finish.Run(out, in) // what each change in its fragment does to the result
		junk := bytes.Clone(fragments[hostile])
		for i, b := range sameXXH3(fragments[0]) {
			junk[i] ^= byte(bytes.IndexByte(out[0], b^fragments[0][i]))
		}
		m.Digests[hostile] = stripe.DigestOf(junk)
		f.replaceCopy(hostile, junk, m)

		lost := file.Node(f.was.Nodes[0]).Name
		c.Lab("destroy", lost)
		c.Lab("start", lost)
		c.Eventually("it is rebuilt", func() error { _, err := f.manifestAt(0); return err })
		if data, _ := f.copyOn(0); !bytes.Equal(data, fragments[0]) {
			t.Errorf("position 0 was rebuilt from the junk of position %d", hostile)
		}
	})
}

func TestTheOnlyWitnessCannotHaveItsOwnJunkBelieved(t *testing.T) {
	t.Parallel()
	for _, price := range []string{"0.01", "0.1"} {
		t.Run(price, func(t *testing.T) {
			rebuildBesideAForger(t, price, true, func(_ *forger, data []byte, m *stripe.Manifest) []byte {
				zeros := make([]byte, len(data))
				m.Describe(slices.Repeat([][]byte{zeros}, len(m.Digests)))
				return zeros
			})
		})
	}
}
