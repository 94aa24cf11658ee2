package catalog

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// An object in a write-once bucket needs no quorum to be read. Every change to a key is conditional on its group's
// copy of the bucket. So once a member has applied both the object and a copy that says write-once, the key has those
// bytes for good, and the bucket can never again be empty enough to delete. However far the member lags, only
// its stripes can be out of date, and a read of freed stripes fails.
//
// But a member that has stalled or is cut off would also miss a revoked access key, or a fence. So a quorum is asked
// for the group's revision now and then, and a member counts only while it has applied one that is recent.

const (
	writeOnceBuckets = 4096
	confirmEvery     = 2 * time.Second
	confirmedFor     = 5 * time.Second
)

// confirmation says that all that was acknowledged before a time is in a revision.
type confirmation struct {
	asked    time.Time
	revision int64
}

func (g *group) confirm(ctx context.Context) error {
	asked := time.Now()
	seen, err := g.read(ctx, linearizable, one(distrustKey))
	if err != nil {
		return err
	}
	if heed := g.memory.heed; heed != nil {
		distrusted, err := decodeDistrust(seen.first(0))
		if err != nil {
			return err
		}
		heed(distrusted)
	}
	g.memory.confirmed.Store(&confirmation{asked, seen.revision})
	return nil
}

// confirmed gives the revision of a recent confirmation, or zero.
func (g *group) confirmed() int64 {
	if c := g.memory.confirmed.Load(); c != nil && time.Since(c.asked) < confirmedFor {
		return c.revision
	}
	return 0
}

// readRecent sees all that was acknowledged a few seconds ago. It crosses a link only if this site's member may not have that.
func (g *group) readRecent(ctx context.Context, spans ...span) (snapshot, error) {
	ctx = clientv3.WithRequireLeader(ctx)
	if revision := g.confirmed(); revision > 0 {
		return g.readSince(ctx, revision, spans...)
	}
	return g.read(ctx, linearizable, spans...)
}

// Final gives an object that can never change, without crossing a link. In any doubt it gives nil, and only
// Lookup can tell. That costs no call, unless the bucket was write-once when it was last seen.
func (c *Catalog) Final(ctx context.Context, bucket, key string) *Object {
	g := c.groupOf(bucket, key)
	revision := g.confirmed()
	if !c.writeOnce.Contains(bucket) || revision == 0 || c.home().confirmed() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peekFor)
	defer cancel()
	seen, err := g.readSince(ctx, revision, one(objectKey(bucket, key)), one(copySpace+bucket))
	if err != nil {
		return nil
	}
	if b, err := decodeBucket(seen.first(1)); err != nil || b.State != open || !b.WriteOnce || c.checkReader(ctx, bucket, b) != nil {
		return nil
	}
	o, _ := decodeObject(key, seen.first(0))
	return o
}

// noteBucket remembers whether Final is worth trying.
func (c *Catalog) noteBucket(name string, b bucketRecord) {
	if b.WriteOnce {
		c.writeOnce.Add(name, struct{}{})
	} else {
		c.writeOnce.Remove(name)
	}
}
