package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Format stamps the groups of a new cluster, which answer nothing until then. The caller must know
// that no node holds any data, since the groups will call every stripe dead. It can be repeated.
func (c *Catalog) Format(ctx context.Context) error {
	return c.eachGroup(func(g *group) error {
		_, _, err := g.repeat(ctx, txn{
			when: []clientv3.Cmp{unchanged(stampKey, nil)},
			then: []clientv3.Op{clientv3.OpPut(stampKey, g.stamp)},
		})
		if err == nil {
			_, err = g.read(ctx, linearizable, one(stampKey))
		}
		return err
	})
}

// Lost says which groups are empty, or were left by a restore that did not finish.
func (c *Catalog) Lost(ctx context.Context) ([]bool, error) {
	lost := make([]bool, len(c.groups))
	return lost, c.eachGroup(func(g *group) error {
		r, _, err := g.repeat(ctx, txn{then: gets(linearizable, []span{one(stampKey)})})
		if err != nil {
			return err
		}
		kv := snapshotOf(r, linearizable).first(0)
		if lost[g.id] = string(kv.GetValue()) != g.stamp; kv == nil || !lost[g.id] {
			return nil
		}
		stamp, err := decode[stampRecord](kv.Value)
		if err == nil && stamp.Restore == 0 {
			err = fmt.Errorf("%w: the cluster file's group %d of %d was set up as %d of %d",
				ErrInvalid, g.id, len(c.groups), stamp.Group, stamp.Of)
		}
		return err
	})
}

// Restore fills lost groups. They answer no one else until it is finished.
type Restore struct {
	public *Catalog
	own    *Catalog // the same groups, the lost ones under this restore's stamp
	lost   []bool
	born   map[string]uint64 // of the buckets
}

// BeginRestore takes over the groups that Lost reported, and empties them. An earlier restore that
// is still running fails from then on.
func (c *Catalog) BeginRestore(ctx context.Context, lost []bool) (*Restore, error) {
	r := &Restore{public: c, own: &Catalog{now: c.now}, lost: lost, born: make(map[string]uint64)}
	for _, g := range c.groups {
		own := *g
		if lost[g.id] {
			own.stamp = encode(stampRecord{int(g.id), len(c.groups), rand.Uint64() | 1})
		}
		r.own.groups = append(r.own.groups, &own)
	}
	err := r.eachLost(func(g *group) error {
		_, _, err := g.repeat(ctx, txn{
			when:      c.groups[g.id].stamped(),
			otherwise: []clientv3.Op{clientv3.OpPut(stampKey, g.stamp)},
		})
		if err != nil {
			return err
		}
		return g.writeAll(ctx, []clientv3.Op{
			clientv3.OpDelete("\x00", clientv3.WithRange(stampKey)),
			clientv3.OpDelete(after(stampKey), clientv3.WithRange("\xff")),
		})
	})
	if err == nil && lost[0] {
		err = r.recallBuckets(ctx)
	}
	return r, err
}

func (r *Restore) eachLost(f func(*group) error) error {
	return r.own.eachGroup(func(g *group) error {
		if !r.lost[g.id] {
			return nil
		}
		return f(g)
	})
}

// recallBuckets rebuilds the buckets' records from the copies in the groups that survived.
func (r *Restore) recallBuckets(ctx context.Context) error {
	latest := make(map[string]bucketRecord)
	for _, g := range r.own.groups {
		err := g.walkLatest(ctx, under(copySpace), func(kv *keyValue) error {
			b, err := decodeBucket(kv)
			if name := string(kv.Key[len(copySpace):]); b.Version > latest[name].Version {
				latest[name] = b
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	for name, b := range latest {
		b.Version += 1 << 20 // past any copy that is still on its way
		if b.State == closing {
			b.State = open
		}
		if err := r.own.home().writeAll(ctx, []clientv3.Op{clientv3.OpPut(bucketSpace+name, b.encode())}); err != nil {
			return err
		}
		if err := r.own.spread(ctx, name, b); err != nil {
			return err
		}
	}
	return nil
}

// AddBucket creates a bucket, unless it exists.
func (r *Restore) AddBucket(ctx context.Context, want Bucket) error {
	if err := r.own.createBucket(ctx, want); err != nil && !errors.Is(err, ErrBucketExists) {
		return err
	}
	b, err := r.own.readBucket(ctx, want.Name)
	r.born[want.Name] = b.Born
	return err
}

// AddAccessKeys stores keys. They belong to group 0, which must be among the lost.
func (r *Restore) AddAccessKeys(ctx context.Context, keys []*AccessKey) error {
	if !r.lost[0] {
		return fmt.Errorf("%w: the access keys were not lost", ErrInvalid)
	}
	var ops []clientv3.Op
	for _, k := range keys {
		ops = append(ops, clientv3.OpPut(accessSpace+k.ID, encodeAccessKey(k)))
	}
	return r.own.home().writeAll(ctx, ops)
}

// Add stores entries of lost groups, each key once. Their buckets are created as needed.
func (r *Restore) Add(ctx context.Context, entries []Entry) error {
	ops := make([][]clientv3.Op, len(r.lost))
	for _, e := range entries {
		g := r.own.Group(e.Bucket, e.Key())
		foreign := func(x stripe.Extent) bool { return x.Stripe.Blob().Group() != g }
		if !r.lost[g] || slices.ContainsFunc(e.Extents(), foreign) {
			return fmt.Errorf("%w: %s/%s does not belong in a lost group", ErrInvalid, e.Bucket, e.Key())
		}
		if _, known := r.born[e.Bucket]; !known {
			if err := r.AddBucket(ctx, Bucket{Name: e.Bucket, Created: r.own.now()}); err != nil {
				return err
			}
		}
		ops[g] = append(ops[g], e.puts(r.born[e.Bucket])...)
	}
	return r.eachLost(func(g *group) error { return g.writeAll(ctx, ops[g.id]) })
}

// puts writes the entry, with a reference for each of its blobs.
func (e Entry) puts(born uint64) (ops []clientv3.Op) {
	refer := func(extents []stripe.Extent, owner reference) {
		referred := make(map[stripe.Blob]bool)
		for _, x := range extents {
			if !referred[x.Stripe.Blob()] {
				referred[x.Stripe.Blob()] = true
				ops = append(ops, clientv3.OpPut(refKey(x), encode(owner)))
			}
		}
	}
	if o := e.Object; o != nil {
		ops = putListed(objectKey(e.Bucket, o.Key), encodeObject(o))
		refer(slices.Concat(o.Extents, o.Trace), reference{Bucket: e.Bucket, Key: o.Key})
	} else {
		ops = putListed(e.Upload.key(), encodeUpload(e.Upload, born))
	}
	for _, p := range e.Parts {
		ops = append(ops, clientv3.OpPut(partKey(e.UploadID(), p.Number), encodePart(&p)))
		refer(p.Extents, reference{Bucket: e.Bucket, Key: e.Key(), Upload: e.UploadID(), Part: uint16(p.Number)})
	}
	return ops
}

// Finish opens the groups. From then on, any of their stripes that was not added is dead. Their
// tombstones are gone, so a floor refuses the writes that began before now.
func (r *Restore) Finish(ctx context.Context) error {
	return r.eachLost(func(g *group) error {
		_, _, err := g.repeat(ctx, txn{when: g.stamped(), then: []clientv3.Op{
			clientv3.OpPut(timeKey(floorSpace, r.own.now()), ""),
			clientv3.OpPut(stampKey, r.public.groups[g.id].stamp),
		}})
		if err == nil {
			_, err = r.public.groups[g.id].read(ctx, linearizable, one(stampKey))
		}
		return err
	})
}
