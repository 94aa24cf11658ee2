package races

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func (c *cluster) release(v *version) {
	c.must(c.catalog.Release(c.ctx, []stripe.Ref{{ID: v.stripe(), Volume: theVolume}}))
}

// A gateway that never heard how its commit went releases the stripes all the same.
func TestAStripeIsReleasedAfterItsCommit(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.release(c.put("key"))
		c.sweep()
		c.verify()
	})
}

func TestACommitComesAfterItsStripeIsReclaimed(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("key")
		late := c.write("key")
		c.release(late)
		c.sweep()
		c.freed(late.stripe(), c.everywhere())
		if err := c.tryCommit(late); !errors.Is(err, catalog.ErrAbandoned) {
			t.Fatalf("committing a stripe that was freed: %v", err)
		}
		c.verify()
	})
}

func TestACommitComesBetweenAHealersLookAndItsBurial(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		late := c.write("key")
		burials := hold(c, txn, func(p *topology.Process, q *etcdserverpb.TxnRequest) bool {
			return strings.Contains(p.Name, "healer") && slices.ContainsFunc(puts(q), func(put *etcdserverpb.PutRequest) bool {
				return bytes.HasPrefix(put.Key, []byte("catalog/m"))
			})
		})
		c.release(late)
		c.reclaimAtOnce()
		burials.await()
		c.commit(late)
		burials.open()
		c.sweep()
		c.verify()
	})
}

func (c *cluster) startUpload() *catalog.Upload {
	u := &catalog.Upload{Bucket: bucket, Key: "in parts"}
	c.must(c.catalog.CreateUpload(c.ctx, u))
	return u
}

// writeParts makes parts of these sizes durable, all at once, and commits none.
func (c *cluster) writeParts(u *catalog.Upload, sizes ...int) (parts []*version) {
	var writes []*future[*version]
	for i, size := range sizes {
		writes = append(writes, later(func() (*version, error) {
			label, data := stripe.Label{Bucket: bucket, Key: u.Key, Upload: u.ID, Part: i + 1}, content(size)
			written, err := c.sites[siteA].archive.Write(c.ctx, 0, label, bytes.NewReader(data), int64(size))
			return &version{u.Key, data, written.Extents}, err
		}))
	}
	for _, w := range writes {
		v, err := w.wait()
		c.must(err)
		parts = append(parts, v)
	}
	return parts
}

// packed gives an upload's first two parts, which share a stripe.
func (c *cluster) packed(u *catalog.Upload) (a, b *version) {
	c.eventually("two parts share a stripe", func() bool {
		parts := c.writeParts(u, 1000, 1000)
		a, b = parts[0], parts[1]
		return a.stripe() == b.stripe()
	})
	return a, b
}

func (c *cluster) putPart(u *catalog.Upload, number int, v *version) error {
	return c.catalog.PutPart(c.ctx, u, &catalog.Part{Number: number, Size: int64(len(v.data)), Extents: v.extents})
}

func TestOneOfTwoPartsInAStripeIsReplaced(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		u := c.startUpload()
		a, b := c.packed(u)
		c.must(errors.Join(c.putPart(u, 1, a), c.putPart(u, 2, b)))
		again := c.writeParts(u, 1000)[0]
		c.must(c.putPart(u, 1, again))
		c.sweep()
		parts, _, err := c.catalog.Parts(c.ctx, u, 0, catalog.MaxParts)
		c.must(err)
		c.must(c.catalog.Complete(c.ctx, u, parts, new(catalog.Object), catalog.Condition{}))
		c.want[u.Key] = slices.Concat(again.data, b.data)
		c.verify()
		c.delete(u.Key)
		c.freed(b.stripe(), c.everywhere())
	})
}

func TestOneOfTwoPartsInAStripeIsReplacedBeforeTheOtherCommits(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		u := c.startUpload()
		a, b := c.packed(u)
		c.must(c.putPart(u, 1, a))
		c.must(c.putPart(u, 1, c.writeParts(u, 1000)[0]))
		c.sweep()
		if err := c.putPart(u, 2, b); !errors.Is(err, catalog.ErrAbandoned) {
			t.Fatalf("committing a stripe that was freed: %v", err)
		}
	})
}

func TestAnAuditRacesCommits(t *testing.T) {
	simulate(t, options{audits: true}, func(t *testing.T, c *cluster) {
		c.reclaimAtOnce()
		lists := hold(c, protocol.List, every)
		c.put("committed before the audit")
		abandoned, racing := c.write("abandoned"), []*version{}
		for i := range 8 {
			racing = append(racing, c.write(fmt.Sprint("racing ", i)))
		}
		lists.await().shut()
		opened := later(func() (any, error) { lists.open(); return nil, nil })
		for _, v := range racing {
			if err := c.tryCommit(v); !errors.Is(err, catalog.ErrAbandoned) {
				c.must(err)
				c.want[v.key] = v.data
			}
		}
		opened.wait()
		c.freed(abandoned.stripe(), c.everywhere())
		c.verify()
	})
}

// A repair that finds the old version dead must leave it to its reader all the same.
func TestAReadOfAReplacedVersionOutlastsARepair(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		for i := range 3 { // so that the old disks have enough to be filled in where they are
			c.put(fmt.Sprint("other ", i))
		}
		var rollBacks []func()
		for _, name := range []string{"a-node0", "b-node0", "c-node0", "d-node0"} {
			rollBacks = append(rollBacks, c.copyDisk(name))
		}
		old := c.put("key")
		c.put("key")
		for _, rollBack := range rollBacks {
			rollBack()
			c.settle()
		}
		if got, err := c.read(siteA, old.extents, 0, len(old.data)); err != nil || !bytes.Equal(got, old.data) {
			t.Fatalf("reading a version that was replaced a moment ago: %v", err)
		}
		c.verify()
	})
}

func TestASlotThatNoSwapExplainsIsHeld(t *testing.T) {
	simulate(t, options{spares: 1}, func(t *testing.T, c *cluster) {
		c.edit(&c.file, func(f *topology.Cluster) { f.Timing.Grace = never })
		kept, first := c.put("kept"), c.holder(0)
		data, manifest := c.fragment(c.full.Process(c.holder(1)), c.volume(), 1, kept.extents[0])
		c.drain(0)()
		c.must(c.install(first, 1, data, manifest))
		c.eventually("the copy that the swap left is dropped", func() bool { return !c.lists(first, 0, kept.stripe()) })
		c.eventually("the other one is quarantined", func() bool {
			records, err := clustermap.SiteRecords(c.etcd, siteA).List(c.ctx, "quarantine/")
			return err == nil && len(records) == 1
		})
		if c.sweep(); !c.lists(first, 1, kept.stripe()) {
			t.Fatal("it was dropped within its grace period")
		}
		c.edit(&c.file, func(f *topology.Cluster) { f.Timing.Grace = 0 })
		c.eventually("it is dropped after that", func() bool { return !c.lists(first, 1, kept.stripe()) })
	})
}
