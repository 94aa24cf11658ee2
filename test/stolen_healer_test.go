package test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// With the embedded etcd, a healer's certificate cannot "change an object's or bucket's record". But the records of its parts
// say where a multipart object's bytes are: until it is completed, and for good if it has over 256 extents.
func TestAHealerChangesNoMultipartObject(t *testing.T) {
	c := labtest.Start(t, "--sites", "3", "--nodes-per-site", "4", "--racks-per-site", "4", "--fragments-per-site", "4", "--profile", "mbr",
		"--gateways-per-site", "1", "--rtt", "0", "--node-memory", "512MB", "--dead-after", "5m")
	c.Run("bucket", "write-once", labtest.Bucket, "--yes")
	operator, thief := dialAs(c, "admin", 1), dialAs(c, "a-healer1", 1)
	defer operator.Close()
	defer thief.Close()
	ctx, records, client := t.Context(), catalog.New([]*clientv3.Client{operator}), c.Clients[0]

	const partSize = 2000
	begin := func(key string, parts int64) (load.Object, *load.Upload, *catalog.Upload) {
		o := load.Object{Key: key, Size: parts * partSize}
		sent, err := client.StartUpload(ctx, o)
		c.Must(err)
		c.Must(sent.SendParts(ctx, partSize))
		open, err := records.ListUploads(ctx, labtest.Bucket, catalog.Query{Prefix: key, Limit: 1})
		c.Must(err)
		return o, sent, open.Entries[0]
	}
	firstPart := func(u *catalog.Upload) string { return "p" + u.ID + "\x00\x01" }
	// repoint gives one part the extents of another, and leaves it its MD5. It may be refused.
	repoint := func(part, other string) {
		var values [2][]byte
		var fields [2]map[int]cbor.RawMessage
		for i, key := range []string{part, other} {
			got, err := operator.Get(ctx, key)
			c.Must(err)
			values[i] = got.Kvs[0].Value
			c.Must(cbor.Unmarshal(values[i][1:], &fields[i]))
		}
		const extents = 5
		fields[0][extents] = fields[1][extents]
		forged, err := cbor.Marshal(fields[0])
		c.Must(err)
		_, err = thief.Put(ctx, part, string(slices.Concat(values[0][:1], forged)))
		t.Logf("the healer's write gave: %v", err)
	}
	_, _, decoy := begin("decoy", 1)

	o, sent, u := begin("under way", 1)
	repoint(firstPart(u), firstPart(decoy))
	if sent.Complete(ctx) == nil {
		if err := client.Get(ctx, o); err != nil {
			t.Errorf("an upload was acknowledged, and then: %v", err)
		}
	}

	// This stands for an object of over 2 GiB from the aws CLI. S3 would refuse to complete it with such small parts.
	o, _, u = begin("large", 257)
	parts, _, err := records.Parts(ctx, u, 0, catalog.MaxParts)
	c.Must(err)
	var sums []byte
	for _, p := range parts {
		sums = append(sums, p.MD5[:]...)
	}
	c.Must(records.Complete(ctx, u, parts, &catalog.Object{MD5: md5.Sum(sums)}, catalog.Condition{}))
	c.Must(client.Get(ctx, o))
	repoint(firstPart(u), firstPart(decoy))
	if err := client.Get(ctx, o); err != nil {
		t.Errorf("a write-once object, after the healer's write: %v", err)
	}
	_, err = thief.Delete(ctx, "p"+u.ID, clientv3.WithPrefix())
	t.Logf("the healer's delete gave: %v", err)
	if err := client.Get(ctx, o); err != nil {
		t.Errorf("a write-once object, after the healer's delete: %v", err)
	}
}

// One healer's certificate forges what it can in the catalog, for objects of an ordinary bucket. Any of its writes may be
// refused. This needs the embedded etcd, since the simulated one checks no roles.
func TestAHealersForgedDeathsEraseNoObject(t *testing.T) {
	c := labtest.Start(t, strings.Fields("--sites 3 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --profile mbr "+
		"--gateways-per-site 1 --rtt 0 --node-memory 512MB --dead-after 5m --reclaim-after 1s")...)
	operator, thief := dialAs(c, "admin", 1), dialAs(c, "a-healer1", 1)
	defer operator.Close()
	defer thief.Close()
	ctx, records, forged := t.Context(), catalog.New([]*clientv3.Client{operator}), catalog.New([]*clientv3.Client{thief})

	// A true tombstone, of a stripe that was never written, shows the form of one.
	tombstone := func(id stripe.ID) string {
		unwritten := stripe.NewBlob(0, time.Now())
		_, err := records.Settle(ctx, []stripe.ID{unwritten.Stripe(id.Seq())}, time.Time{})
		c.Must(err)
		got, err := operator.Get(ctx, "m"+string(unwritten[:]))
		c.Must(err)
		return string(got.Kvs[0].Value)
	}
	bury := func(id stripe.ID) {
		blob := id.Blob()
		_, err := thief.Put(ctx, "m"+string(blob[:]), tombstone(id))
		t.Logf("the healer's tombstone gave: %v", err)
	}
	disown := func(id stripe.ID) {
		blob := id.Blob()
		_, err := thief.Delete(ctx, "r"+string(blob[:]), clientv3.WithPrefix())
		t.Logf("the healer's delete of the reference gave: %v", err)
	}
	forgeries := []struct {
		name  string
		forge func(stripe.ID)
	}{
		{"a tombstone", bury},
		{"no reference", disown},
		{"no reference and a tombstone", func(id stripe.ID) { disown(id); bury(id) }},
	}
	for i, f := range forgeries {
		c.Stored = append(c.Stored, load.Object{Key: f.name, Seed: uint64(i), Size: 2000})
		c.Must(c.Clients[0].Put(ctx, c.Stored[i]))
	}
	deleted := load.Object{Key: "deleted", Size: 2000}
	c.Must(c.Clients[0].Put(ctx, deleted))
	c.Await("all is stored", has(int64(len(c.Stored)+1)))

	refs := storedStripes(t, c)
	for i, f := range forgeries {
		f.forge(refs[i].ID)
	}
	t.Logf("the healer's release gave: %v", forged.Release(ctx, refs))

	// The log of releases is read in order. So a site that has freed a later delete is done with the forgeries.
	last, err := records.Lookup(ctx, labtest.Bucket, deleted.Key)
	c.Must(err)
	marker := stripe.RefsOf(last.Extents)[0]
	time.Sleep(2 * time.Second)
	c.Must(c.Clients[0].Delete(ctx, deleted.Key))
	c.Await("every site has freed the deleted object", func(*report.Status) bool { return fragmentsOf(t, c, marker, c.Map().Volumes[marker.Volume]) == 0 })

	for _, o := range c.Stored {
		if err := c.Clients[1].Get(ctx, o); err != nil {
			t.Errorf("after the forgery of %s: %v", o.Key, err)
		}
	}
}

// The catalog has lost an object, and its volume is then said to be so wide that three fragments in a site are few.
// The second site is put first, so that its slots 3 to 5 stay on their holders. All the others' seem to be on former holders.
func TestAForgedCodeErasesNoLostObject(t *testing.T) {
	t.Parallel()
	for name, tombstone := range map[string]bool{"with a tombstone": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, eager+" --nodes-per-site 8 --racks-per-site 8 --grace-period 5s", func(t *testing.T, c *labtest.Cluster) {
				c.Stored = putEach(t, c, "lost/", 1)
				ref := storedStripes(t, c)[0]
				was := c.Map().Volumes[ref.Volume]
				_, file := stolen(c, "admin")
				forged := volume.Volume{ID: was.ID, Epoch: was.Epoch + 1, Moved: was.Epoch + 1, Shape: was.Shape, Sites: slices.Clone(was.Sites)}
				forged.Shape.PerSite, forged.Sites[0], forged.Sites[1] = 8, was.Sites[1], was.Sites[0]
				for _, site := range forged.Sites {
					holders := was.Nodes[was.Index(site)*was.Width():][:was.Width()]
					var nodes []topology.NodeID
					for _, n := range file.Sites[site].Nodes {
						if !slices.Contains(holders, n.ID) {
							nodes = append(nodes, n.ID)
						}
					}
					forged.Nodes = append(forged.Nodes, slices.Insert(nodes, 3, holders...)...)
				}
				for p, n := range was.Nodes {
					forged.Former = append(forged.Former, volume.Former{Position: code.Position(p), Node: n})
				}
				c.Must(forged.Check())

				c.Lab("kill", gatewaysAndHealers(c)...) // so that no audit comes between the loss and the forgery
				forgetReceipts(c)
				loseRecords(t, c, "lost/", true)
				if tombstone {
					thief := dialAs(c, "a-healer1", 1)
					defer thief.Close()
					_, err := catalog.New([]*clientv3.Client{thief}).Settle(t.Context(), []stripe.ID{ref.ID}, time.Time{})
					c.Must(err)
				}
				forgeVolume(t, c, &forged)
				c.Lab("start", gatewaysAndHealers(c)...)
				time.Sleep(20 * time.Second)
				if left := fragmentsOf(t, c, ref, was); left < len(was.Nodes) {
					t.Errorf("%d of a lost object's %d fragments are left", left, len(was.Nodes))
				}
			})
		})
	}
}

// The thief has been removed by now. It has left its site's leader key behind, under a lease that outlasts everyone, or none.
func TestAForgedLeaderKeyLeavesNoSiteWithoutALeader(t *testing.T) {
	labtest.Simulate(t, tinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = putEach(t, c, "kept/", 1)
		etcd := dialAs(c, "d-healer2", 0)
		defer etcd.Close()
		c.Lab("kill", "d-healer2")
		long, err := etcd.Grant(t.Context(), 1e6)
		c.Must(err)
		for _, forged := range []struct {
			name  string
			lease clientv3.LeaseID
		}{{"d-healer3", long.ID}, {"d-healer2", clientv3.NoLease}, {"d-healer1", long.ID}} {
			c.Await("site d has a leader", func(s *report.Status) bool { return labtest.Site(s, "d").Healer == "d-healer1" })
			put, err := etcd.Put(t.Context(), "leader/3", forged.name, clientv3.WithLease(forged.lease))
			c.Must(err)
			time.Sleep(10 * time.Second)
			got, err := etcd.Get(t.Context(), "leader/3")
			c.Must(err)
			if len(got.Kvs) == 0 || got.Kvs[0].ModRevision == put.Header.Revision {
				t.Fatalf("nobody has been elected in the place of %+v", forged)
			}
		}
		lost := c.Holders(storedStripes(t, c)[0].Volume, "d")[0]
		c.Lab("destroy", lost)
		c.AwaitState("dead", lost)
		c.Await("the site heals", has(1))
	})
}

// The forged record of a volume has no place for one site, and says that its nodes have handed their slots on.
func TestAForgedVolumeErasesNoOtherSite(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = putEach(t, c, "kept/", 1)
		ref := storedStripes(t, c)[0]
		v := c.Map().Volumes[ref.Volume]
		before := fragmentsOf(t, c, ref, v)

		forged, out := *v, v.Sites[len(v.Sites)-1]
		forged.Epoch, forged.Moved, forged.Former = v.Epoch+1, v.Epoch+1, nil
		forged.Shape.Sites, forged.Sites, forged.Nodes = len(v.Sites)-1, v.Sites[:len(v.Sites)-1], v.Nodes[:len(v.Nodes)-v.Width()]
		for p := range v.Positions(out).All() {
			forged.Former = append(forged.Former, volume.Former{Position: p, Node: v.Nodes[p]})
		}
		c.Must(forged.Check())
		c.Lab("kill", labtest.Names(c.Processes("gateway", ""))...) // or they would recode the object, which frees its stripe rightly
		forgeVolume(t, c, &forged)
		time.Sleep(grace / 2)
		if after := fragmentsOf(t, c, ref, v); after < before {
			t.Errorf("within half a grace period, %d of a live stripe's %d fragments are erased", before-after, before)
		}
	})
}

// fragmentsOf counts the nodes of v that have their fragment of a stripe.
func fragmentsOf(t *testing.T, c *labtest.Cluster, ref stripe.Ref, v *volume.Volume) (n int) {
	f := &forger{Cluster: c, t: t, victim: ref, was: v}
	_, f.file = stolen(c, "admin")
	for p := range v.Everywhere().All() {
		if manifest, _ := f.manifestAt(p); bytes.Contains(manifest, ref.ID[:]) {
			n++
		}
	}
	return n
}

// A stripe of a write that is under way is buried, so that every site may free it. Nothing that a healer's certificate
// does after that may let the write commit. This needs the embedded etcd, since the simulated one checks no roles.
func TestAHealerCannotUndoABurial(t *testing.T) {
	c := labtest.Start(t, strings.Fields("--sites 3 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --profile mbr "+
		"--gateways-per-site 1 --rtt 0 --node-memory 512MB --dead-after 5m")...)
	operator, thief := dialAs(c, "admin", 1), dialAs(c, "a-healer1", 1)
	defer operator.Close()
	defer thief.Close()
	ctx, records := t.Context(), catalog.New([]*clientv3.Client{operator})
	unwritten := func(key string, revision int64) clientv3.Cmp {
		return clientv3.Compare(clientv3.ModRevision(key), "<", revision+1).WithPrefix()
	}
	// guarded puts a value in the way that a burial does, as of so many revisions ahead.
	guarded := func(ahead int64, key, value string, options ...clientv3.OpOption) error {
		now, err := thief.Get(ctx, key)
		c.Must(err)
		_, err = thief.Txn(ctx).If(unwritten(key, now.Header.Revision+ahead)).Then(clientv3.OpPut(key, value, options...)).Commit()
		return err
	}
	for name, lift := range map[string]func(key, other string) error{
		"deleted":                       func(key, _ string) error { _, err := thief.Delete(ctx, key); return err },
		"overwritten":                   func(key, other string) error { _, err := thief.Put(ctx, key, other); return err },
		"overwritten as a burial would": func(key, other string) error { return guarded(0, key, other) },
		"overwritten as of the future":  func(key, other string) error { return guarded(1e6, key, other) },
		"overwritten when a condition fails": func(key, other string) error {
			_, err := thief.Txn(ctx).If(unwritten(key, 1)).Else(clientv3.OpPut(key, other)).Commit()
			return err
		},
		"given a lease that ends": func(key, _ string) error {
			same, noValue := thief.Get(ctx, key)
			lease, err := thief.Grant(ctx, 60)
			c.Must(errors.Join(noValue, err))
			defer thief.Revoke(ctx, lease.ID)
			return guarded(0, key, string(same.Kvs[0].Value), clientv3.WithLease(lease.ID))
		},
	} {
		blob, decoy := stripe.NewBlob(0, time.Now()), stripe.NewBlob(0, time.Now())
		for _, ids := range [][]stripe.ID{{blob.Stripe(1), decoy.Stripe(9)}, {blob.Stripe(0)}} { // a healer may write one, and add to it
			if dead, err := catalog.New([]*clientv3.Client{thief}).Settle(ctx, ids, time.Time{}); len(dead) != len(ids) {
				t.Fatalf("a healer buried %v of %v: %v", dead, ids, err)
			}
		}
		other, err := operator.Get(ctx, "m"+string(decoy[:]))
		c.Must(err)
		t.Logf("the healer's write gave: %v", lift("m"+string(blob[:]), string(other.Kvs[0].Value)))
		o := &catalog.Object{Key: name, Size: 100, Extents: []stripe.Extent{{Stripe: blob.Stripe(0), Volume: 1, PartSize: 9, Length: 100}}}
		if records.Commit(ctx, labtest.Bucket, o, catalog.Condition{}) == nil {
			t.Errorf("a stripe that was called dead is committed, once its tombstone is %s", name)
		}
	}
}

// forgeRotation says, with a healer's certificate, that each site has moved every slot of a volume to the next node.
func forgeRotation(t *testing.T, c *labtest.Cluster, v *volume.Volume) {
	forged := *v
	forged.Epoch, forged.Moved, forged.Nodes, forged.Former, forged.Intents = v.Epoch+1, v.Epoch+1, nil, nil, nil
	for site := range slices.Chunk(v.Nodes, v.Width()) {
		forged.Nodes = slices.Concat(forged.Nodes, site[1:], site[:1])
	}
	for p, n := range v.Nodes {
		forged.Former = append(forged.Former, volume.Former{Position: code.Position(p), Node: n})
	}
	forgeVolume(t, c, &forged)
}

// The stripes of a long PUT are on the nodes before it commits, and here their slots are said to move meanwhile.
// The PUT may fail, but what is acknowledged must be there.
func TestASwapForgedDuringAPutLosesNothingAcknowledged(t *testing.T) {
	labtest.Simulate(t, tinySites+" --rtt 0", func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "long", Seed: 1, Size: 130 << 20}
		finish := putSlowly(t, c.Clients[0], o)
		time.Sleep(2 * time.Second)
		for _, v := range c.Map().Volumes {
			forgeRotation(t, c, v)
		}
		time.Sleep(8 * time.Second)
		if err := finish(); err != nil {
			c.Note("the PUT gave: %v", err)
			return
		}
		c.Eventually("the acknowledged object", func() error { return c.Clients[1].Get(t.Context(), o) })
	})
}

// In an archive of large objects, the volumes of copies hold nothing but verdicts.
func TestAForgedSwapErasesNoVerdicts(t *testing.T) {
	labtest.Simulate(t, tinySites+" --rtt 0", func(t *testing.T, c *labtest.Cluster) {
		for i := range 5 {
			c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: "large", Seed: uint64(i), Size: 1e6}))
		}
		time.Sleep(3 * time.Second)
		before := labtest.Site(c.Status(), "b").Verdicts.Stripes
		for _, v := range c.Map().Volumes {
			if v.Shape.Whole() {
				forgeRotation(t, c, v)
			}
		}
		time.Sleep(20 * time.Second)
		if s := c.Status(); labtest.Site(s, "b").Verdicts.Stripes < before {
			t.Errorf("site b has %d of %d stripes of verdicts left, and the problems are %v", labtest.Site(s, "b").Verdicts.Stripes, before, s.Problems)
		}
	})
}

// The forged record says that each site is moving all its positions to one node. The thief calls off any move away from there.
func TestAForgedVolumeGathersNoSiteOnOneDisk(t *testing.T) {
	labtest.Simulate(t, tinySites+" --rtt 0", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = putEach(t, c, "kept/", 1)
		v := c.Map().Volumes[storedStripes(t, c)[0].Volume]
		forged := *v
		forged.Epoch, forged.Intents = v.Epoch+1, nil
		for i, site := range v.Sites {
			in, first := volume.Intent{Site: site, Epoch: forged.Epoch}, code.Position(i*v.Width())
			for p := range v.Positions(site).Without(first).All() {
				in.Moves = append(in.Moves, volume.Move{Position: p, To: v.Nodes[first], Rebalance: true})
			}
			forged.Intents = append(forged.Intents, in)
		}
		forgeVolume(t, c, &forged)
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			var disks int
			for _, name := range c.Nodes("b") {
				state, err := operator.NodeState(t.Context(), name)
				c.Must(err)
				if slices.ContainsFunc(state.Slots, func(s protocol.SlotUsage) bool { return s.Slot.Volume == v.ID && s.Stripes > 0 }) {
					disks++
				}
			}
			if disks < v.Width() {
				t.Fatalf("site b has its %d copies on %d disks", v.Width(), disks)
			}
		}
		c.Verify(c.Clients)
	})
}

// A site's records say when its quarantine ends and which verdicts it may free. A group's era orders all verdicts, and its
// nonces tell a restore that a key was revoked. This needs the embedded etcd, since the simulated one checks no roles.
func TestATokenWithAForgedDateUndoesNoDeleteInARestore(t *testing.T) {
	labtest.Simulate(t, smallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, deleted := t.Context(), c.Clients[0], load.Object{Key: "deleted", Size: 3000}
		c.Must(client.Put(ctx, deleted))
		thief := dialAs(c, "a-healer1", 1)
		defer thief.Close()
		history := catalog.FenceOf(thief)
		c.Eventually("", func() error {
			h, err := history.Read(ctx, nil)
			c.Must(err)
			forged := h.Head
			forged.Seq, forged.Millis = forged.Seq+1, time.Now().AddDate(1, 0, 0).UnixMilli()
			log, value := strings.TrimSuffix(history.VouchPrefix(), "a/v/"), string(versioned.Format(1).Encode(forged))
			key := fmt.Sprintf("%st/%016x%016x", log, forged.Era, forged.Seq)
			done, err := thief.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
				Then(clientv3.OpPut(key, value), clientv3.OpPut(log+"a/head", value)).Commit()
			if err == nil && !done.Succeeded {
				err = errors.New("another has made that token")
			}
			return err
		})
		time.Sleep(20 * time.Second)
		rollBack := c.CopyGroup("catalog1")
		c.Eventually("", func() error { return client.Delete(ctx, deleted.Key) })
		time.Sleep(20 * time.Second)
		rollBack()
		c.AwaitFence("catalog1")
		restoreMetadata(c, "--no-backup")
		if err := settledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
	})
}

// A key is deleted, and is written again while a thief keeps verdicts off. Once the group has forgotten the delete's receipt,
// the thief fences it and dates all its tokens long ago.
func TestBackdatedTokensHaveNoRestoreRepeatAnOldDelete(t *testing.T) {
	labtest.Simulate(t, smallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, o := t.Context(), c.Clients[0], load.Object{Key: "again", Size: 3000}
		c.Must(errors.Join(client.Put(ctx, o), client.Delete(ctx, o.Key)))
		inMap, thief := dialAs(c, "d-healer1", 0), dialAs(c, "d-healer1", 1)
		defer inMap.Close()
		defer thief.Close()
		c.Lab("kill", labtest.Names(c.Processes("healer", "d"))...)
		c.Must(clustermap.SiteRecords(inMap, 3).Set(ctx, map[string]any{"progress": struct{ Served time.Duration }{time.Hour}}))
		time.Sleep(10 * time.Second)
		o.Seed++
		c.Must(client.Put(ctx, o))

		c.Must(c.Sim.Skew(8*time.Hour, c.Sites...))
		c.Lab("restart", labtest.Names(c.Processes("gateway", ""))...) // which then prune at once
		time.Sleep(30 * time.Second)
		history := catalog.FenceOf(thief)
		h, err := history.Read(ctx, nil)
		c.Must(err)
		c.Must(history.Fence(ctx, h.Head.Era, "a theft"))
		h, err = history.Read(ctx, nil)
		c.Must(err)
		log := strings.TrimSuffix(history.VouchPrefix(), "a/v/")
		for _, token := range h.Tokens {
			keys := []string{fmt.Sprintf("%st/%016x%016x", log, token.Era, token.Seq)}
			if token == h.Head {
				keys = append(keys, log+"a/head")
			}
			token.Millis = 1
			for _, key := range keys {
				_, err := thief.Do(ctx, clientv3.OpPut(key, string(versioned.Format(1).Encode(token))))
				c.Must(err)
			}
		}
		c.AwaitFence("catalog1")
		restoreMetadata(c, "--no-backup")
		if err := settledRead(t, c, client, o); err != nil {
			t.Errorf("the object that was written since the delete gives %v", err)
		}
	})
}

func TestAHealerWritesNoOtherSitesRecordsAndNoEra(t *testing.T) {
	c := labtest.Start(t, strings.Fields("--sites 3 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --profile mbr "+
		"--gateways-per-site 1 --rtt 0 --node-memory 512MB --dead-after 5m")...)
	for group, keys := range [][]string{
		{"records/1/progress", "records/2/resume", "leader/1", "m/t/2", clustermap.FenceOf(nil).EraKey()},
		{catalog.FenceOf(nil).EraKey(), catalog.FenceOf(nil).NoncePrefix() + "1", "l in the log of releases"},
	} {
		thief := dialAs(c, "a-healer1", group)
		defer thief.Close()
		for _, key := range keys {
			c.Eventually("", func() error { _, err := thief.Get(t.Context(), key); return err })
			_, put := thief.Put(t.Context(), key, "forged")
			_, deleted := thief.Delete(t.Context(), key)
			if status.Code(put) != codes.PermissionDenied || status.Code(deleted) != codes.PermissionDenied {
				t.Errorf("%s: a put gives %v, and a delete %v", key, put, deleted)
			}
		}
		// The command that revokes a key succeeds once two sites vouch that their nodes know of it.
		vouches := []string{clustermap.FenceOf(nil).VouchPrefix(), catalog.FenceOf(nil).VouchPrefix()}[group]
		for _, site := range []string{"1", "01", "0/1", "77"} {
			if _, err := thief.Put(t.Context(), vouches+site, "forged"); status.Code(err) != codes.PermissionDenied {
				t.Errorf("to vouch for site %s gives %v", site, err)
			}
		}
	}
}
