package security_test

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
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func newForger(t *testing.T, c *labtest.Cluster) *fixture.Forger {
	f := &fixture.Forger{Cluster: c, T: t, Victim: writeOnceOf(t, c, 1)[0]}
	_, f.File = fixture.Stolen(c, "admin")
	f.Was = c.Map().Volumes[f.Victim.Volume]
	var err error
	f.Manifest, err = f.ManifestAt(0)
	c.Must(err)
	return f
}

func alike(*stripe.Manifest) {}

func TestJunkBehindAForgedSwapErasesNoWriteOnceFragment(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		f.SwapInJunk(0, alike)
		time.Sleep(2 * grace)
		f.WantIntact()
		fixture.AwaitProblem(t, c, report.ReplacedWriteOnce, f.File.Sites[f.Was.Sites[0]].Name)
	})
}

// The site's own healer makes this swap, and finds nothing left to copy.
func TestJunkOnTheTargetOfADrainErasesNoWriteOnceFragment(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		drained := f.File.Node(f.Was.Nodes[0])
		for _, n := range f.File.Sites[drained.Site].Nodes {
			if !slices.Contains(f.Was.Nodes, n.ID) {
				f.Plant(n.ID, 0, alike)
			}
		}
		c.Run("drain", drained.Name)
		time.Sleep(2 * grace)
		if c.Map().Volumes[f.Was.ID].Nodes[0] == drained.ID {
			t.Fatal("the slot has not moved")
		}
		f.WantIntact()
		fixture.AwaitProblem(t, c, report.ReplacedWriteOnce, f.File.Sites[f.Was.Sites[0]].Name)
	})
}

// The junk says that the stripe is of an ordinary bucket, whose dead stripes go at once.
func TestJunkCannotSayWhoseAnotherNodesFragmentIs(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		f.SwapInJunk(1, func(m *stripe.Manifest) { m.Buckets = stripe.Buckets{stripe.HashBucket("ordinary")} })
		forgeDeaths(t, c, "a-gateway1", []stripe.Ref{f.Victim}, "r")
		time.Sleep(grace / 2)
		f.WantIntact()
	})
}

// Most holders list the stripe with another length, so repair takes the true fragment for the wrong one.
func TestRepairWritesNoJunkOverAWriteOnceFragment(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		f := newForger(t, c)
		f.SwapInJunk(1, func(m *stripe.Manifest) { m.PartSize *= 2 })
		c.Lab("restart", f.File.Node(f.Was.Nodes[0]).Name)
		time.Sleep(grace / 2)
		f.WantIntact()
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
				ref := fixture.StoredStripes(t, c)[0]
				_, file := fixture.Stolen(c, "admin")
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
				_, file := fixture.Stolen(c, "admin")
				ref := fixture.StoredStripes(t, c)[0]
				f := &fixture.Forger{Cluster: c, T: t, File: file, Victim: ref, Was: c.Map().Volumes[ref.Volume]}
				var err error
				f.Manifest, err = f.ManifestAt(0)
				c.Must(err)
				at := code.Position(f.Was.Index(file.Site("b").ID) * f.Was.Width())
				var madeUp []stripe.ID
				for range 20 {
					id := stripe.NewBlob(0, time.Now().AddDate(100, 0, 0)).Stripe(0)
					f.Plant(f.Was.Nodes[at], at, func(m *stripe.Manifest) {
						if m.ID = id; f.Was.Shape.Whole() {
							m.Shape = code.Shape{Profile: "mbr", Sites: 4, PerSite: 4} // or repair would copy it
						}
					})
					madeUp = append(madeUp, id)
				}

				lost := slices.DeleteFunc(c.Holders(ref.Volume, loss.site), func(n string) bool { return n == file.Node(f.Was.Nodes[at]).Name })
				if !loss.whole {
					lost = lost[:1]
				}
				c.Lab("destroy", lost...)
				c.Lab("start", lost...)
				c.Await("it is rebuilt", func(s *report.Status) bool { return s.Healthy && s.Repair.RebuiltFragments >= int64(len(lost)) })
				f.WantIntact()

				etcd := fixture.DialAs(c, "admin", 1)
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
		_, file := fixture.Stolen(c, "admin")
		ref := fixture.StoredStripes(t, c)[0]
		f := &fixture.Forger{Cluster: c, T: t, File: file, Victim: ref, Was: c.Map().Volumes[ref.Volume]}
		var err error
		f.Manifest, err = f.ManifestAt(0)
		c.Must(err)

		// These two calls stand in for what the node's owner can do to its disk.
		at := code.Position(f.Was.Index(file.Site("b").ID) * f.Was.Width())
		hostile := fixture.Victim{Forger: f, At: at, Node: f.Was.Nodes[at]}
		c.Must(hostile.Free("b-healer1", ref.ID))
		f.Plant(hostile.Node, at, alike)

		lost := c.Holders(ref.Volume, "a")
		c.Lab("destroy", lost...)
		c.Lab("start", lost...)
		c.Await("site a rebuilt", func(s *report.Status) bool { return s.Healthy && s.Repair.RebuiltFragments >= int64(len(lost)) })

		for p := range f.Was.Positions(file.Site("a").ID).All() {
			if manifest, err := f.ManifestAt(p); err != nil || !bytes.Equal(manifest, f.Manifest) {
				t.Errorf("position %d, in site a, was rebuilt with the forged manifest: %v", p, err)
			}
		}
		c.Verify(c.At("a"))
	})
}

// A hostile node can put junk where a fragment was missing only "in its own site". Here the other sites are rebuilt, one
// at a time, and take each manifest from the same node as the bytes.
func TestAHostileNodePutsNoJunkInAnotherSite(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		for i := range 60 {
			c.Stored = append(c.Stored, load.Object{Key: fmt.Sprint("kept/", i), Seed: uint64(i), Size: 2000})
			c.Must(c.Clients[i%len(c.Clients)].Put(t.Context(), c.Stored[i]))
		}
		_, file := fixture.Stolen(c, "admin")
		v := c.Map().Volumes[fixture.StoredStripes(t, c)[0].Volume]
		hostile := file.Node(v.Nodes[0])
		others := slices.Delete(slices.Clone(c.Sites), int(hostile.Site), int(hostile.Site)+1)
		c.Note("%s has spoilt its copies of %d objects", hostile.Name, fixture.SpoilOwnCopies(t, c, hostile))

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
func rebuildBesideAForger(t *testing.T, price string, alone bool, forge func(*fixture.Forger, []byte, *stripe.Manifest) []byte) {
	labtest.Simulate(t, "--nodes-per-site 8 --fragments-per-site 4 --gateways-per-site 1 --link-price a:b="+price, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = []load.Object{{Key: "small", Size: 3000}}
		c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
		c.Healed()
		_, file := fixture.Stolen(c, "admin")
		ref := fixture.StoredStripes(t, c)[0]
		f := &fixture.Forger{Cluster: c, T: t, File: file, Victim: ref, Was: c.Map().Volumes[ref.Volume]}
		var err error
		f.Manifest, err = f.ManifestAt(0)
		c.Must(err)
		m, err := stripe.ParseManifest(f.Manifest)
		c.Must(err)
		truth, _ := f.CopyOn(0)

		at := code.Position(f.Was.Index(file.Site("b").ID) * f.Was.Width())
		f.ReplaceCopy(at, forge(f, truth, m), m)
		if junk, _ := f.CopyOn(at); len(junk) != len(truth) || bytes.Equal(junk, truth) {
			t.Fatal("the forgery is not in place")
		}
		if alone {
			c.Lab("kill", slices.Concat(c.Holders(ref.Volume, "b")[1:], c.Holders(ref.Volume, "d"))...)
			c.Lab("kill", labtest.Names(slices.Concat(c.Processes("healer", "b"), c.Processes("healer", "d")))...)
		}

		lost := c.Holders(ref.Volume, "a")
		c.Lab("destroy", lost...)
		c.Lab("start", lost...)
		for p := range f.Was.Positions(file.Site("a").ID).All() {
			c.Eventually("site a has a copy", func() error { _, err := f.ManifestAt(p); return err })
			if data, _ := f.CopyOn(p); !bytes.Equal(data, truth) {
				t.Errorf("position %d, in site a, was rebuilt from the junk", p)
			}
		}
	})
}

func TestJunkWithTheTrueDigestIsNotRebuiltIntoAnotherSite(t *testing.T) {
	rebuildBesideAForger(t, "0.01", false, func(_ *fixture.Forger, data []byte, _ *stripe.Manifest) []byte { return sameXXH3(data) })
}

func TestJunkWithTheTrueDigestOfAnOldStripeIsNotRebuiltIntoAnotherSite(t *testing.T) {
	rebuildBesideAForger(t, "0.01", false, func(f *fixture.Forger, data []byte, m *stripe.Manifest) []byte {
		m.Proofs = nil
		for p := range f.Was.Everywhere().All() {
			f.ReplaceCopy(p, data, m)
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
		_, file := fixture.Stolen(c, "admin")
		ref := fixture.StoredStripes(t, c)[0]
		f := &fixture.Forger{Cluster: c, T: t, File: file, Victim: ref, Was: c.Map().Volumes[ref.Volume]}
		var err error
		f.Manifest, err = f.ManifestAt(0)
		c.Must(err)
		m, err := stripe.ParseManifest(f.Manifest)
		c.Must(err)
		m.Proofs = nil
		var fragments [][]byte
		for p := range f.Was.Everywhere().All() {
			data, _ := f.CopyOn(p)
			f.ReplaceCopy(p, data, m)
			fragments = append(fragments, data)
		}

		plan, err := f.Was.Code().PlanRepair(code.SetOf(0), code.Situation{Unusable: code.SetOf(0), Prices: f.Was.Prices(file)})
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
		f.ReplaceCopy(hostile, junk, m)

		lost := file.Node(f.Was.Nodes[0]).Name
		c.Lab("destroy", lost)
		c.Lab("start", lost)
		c.Eventually("it is rebuilt", func() error { _, err := f.ManifestAt(0); return err })
		if data, _ := f.CopyOn(0); !bytes.Equal(data, fragments[0]) {
			t.Errorf("position 0 was rebuilt from the junk of position %d", hostile)
		}
	})
}

func TestTheOnlyWitnessCannotHaveItsOwnJunkBelieved(t *testing.T) {
	t.Parallel()
	for _, price := range []string{"0.01", "0.1"} {
		t.Run(price, func(t *testing.T) {
			rebuildBesideAForger(t, price, true, func(_ *fixture.Forger, data []byte, m *stripe.Manifest) []byte {
				zeros := make([]byte, len(data))
				m.Describe(slices.Repeat([][]byte{zeros}, len(m.Digests)))
				return zeros
			})
		})
	}
}
