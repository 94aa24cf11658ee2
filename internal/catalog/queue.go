package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// The queue lists the stripes that packing should look at, by bucket and age. A stripe joins it whenever
// a small object moves in or out, so packing never has to search the catalog.

// packsPerCall bounds an answer, since a pack has up to stripe.MaxSharers references or vacancies.
const packsPerCall = 16

// mostNested transactions fit in one, since their own operations count too.
const mostNested = maxOps - 2*maxGuards

func queueKey(bucket string, b stripe.Blob) string { return queueSpace + name(bucket, string(b[:])) }

func (c *Catalog) enqueue(bucket string, e stripe.Extent) clientv3.Op {
	return clientv3.OpPut(queueKey(bucket, e.Stripe.Blob()), encode(c.now().UnixMilli()))
}

// QueueRows give packing those of the entry's stripes that small objects share. A backup does not have the queue.
func (e Entry) QueueRows(at time.Time) (rows []*keyValue) {
	for _, x := range e.Extents() {
		if x.Sharers > 0 {
			rows = append(rows, firstRow(queueKey(e.Bucket, x.Stripe.Blob()), encode(at.UnixMilli())))
		}
	}
	return rows
}

// requeue is for an object that moves out. It keeps the date of an entry that is there, or a pack that keeps losing objects would never be due.
func (c *Catalog) requeue(bucket string, e stripe.Extent) clientv3.Op {
	return touch(queueKey(bucket, e.Stripe.Blob()), c.enqueue(bucket, e))
}

// requeues says whether an operation is the requeue of an extent's stripe.
func requeues(op clientv3.Op, bucket string, e stripe.Extent) bool {
	when, _, _ := op.Txn()
	return len(when) > 0 && string(when[0].KeyBytes()) == queueKey(bucket, e.Stripe.Blob())
}

// WithStranded gives the same catalog, which also queues a multipart object, by its trace, if its parts leave much of any stripe unused.
func (c *Catalog) WithStranded(stripes func([]stripe.Extent) map[stripe.ID]bool) *Catalog {
	watchful := *c
	watchful.stranded = stripes
	return &watchful
}

func (c *Catalog) enqueueStranded(bucket string, o *Object, chosen []Part) []clientv3.Op {
	if c.stranded == nil || len(o.Trace) == 0 || len(c.stranded(Entry{Parts: chosen}.Extents())) == 0 {
		return nil
	}
	return []clientv3.Op{c.enqueue(bucket, o.Trace[0])}
}

// queueEarlier does for the objects that have some parts what a completion by 0.2.0 did not.
func (c *Catalog) queueEarlier(ctx context.Context, claims []*claim) error {
	parts := make(map[reference][]stripe.Extent)
	for _, part := range claims {
		if o := part.owner; o.Upload != "" && c.stranded != nil {
			upload := reference{Bucket: o.Bucket, Key: o.Key, Upload: o.Upload}
			parts[upload] = append(parts[upload], part.write...)
		}
	}
	for u, extents := range parts {
		if len(c.stranded(extents)) == 0 {
			continue
		}
		owners, err := c.Owners(ctx, Name{Bucket: u.Bucket, Key: u.Key}, nil)
		for _, e := range owners {
			if o := e.Object; o.Upload == u.Upload && len(o.Trace) > 0 && err == nil {
				err = c.groupOf(u.Bucket, u.Key).writeAll(ctx, []clientv3.Op{c.requeue(u.Bucket, o.Trace[0])})
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Queued is a stripe of small objects, or such a trace.
type Queued struct {
	Bucket string
	Blob   stripe.Blob

	// Occupants fills in these.
	Objects []*Object // that are in it now
	Vacant  int64     // bytes that have been given up
	Traced  *Entry    // the multipart object whose trace it is

	revision int64
}

// Place is where the queue has it.
func (q *Queued) Place() []byte { return []byte(queueKey(q.Bucket, q.Blob)) }

// QueuePlace is before those of a bucket's stripes that were written at a time or later.
func QueuePlace(bucket string, t time.Time) []byte {
	return []byte(timeKey(queueSpace+name(bucket, ""), t))
}

// Queue gives some of the stripes from a place on that have waited since a time, and the place after them.
// That is nil at the start and at the end. It crosses no link.
func (c *Catalog) Queue(ctx context.Context, group stripe.Group, place []byte, since time.Time, n int) (page []*Queued, next []byte, _ error) {
	seen, err := c.groups[group].read(ctx, local, span{from: max(queueSpace, string(place)), to: beyond(queueSpace), limit: n})
	if err != nil {
		return nil, nil, err
	}
	for _, kv := range seen.all(0) {
		next = []byte(after(string(kv.Key)))
		n := nameOf(kv.Key)
		if len(n.Key) != blobLen {
			continue
		}
		q := &Queued{Bucket: n.Bucket, Blob: stripe.Blob([]byte(n.Key)), revision: kv.ModRevision}
		if q.Blob.Time().After(since) { // as are the rest of its bucket
			return page, []byte(beyond(queueSpace + name(q.Bucket, ""))), nil
		}
		if joined, _ := decode[int64](kv.Value); joined <= since.UnixMilli() {
			page = append(page, q)
		}
	}
	if !seen.more(0) {
		next = nil
	}
	return page, next, nil
}

// Occupants finds out what is in some of a group's stripes. It crosses no link, so it may be a little behind.
func (c *Catalog) Occupants(ctx context.Context, group stripe.Group, stripes []*Queued) error {
	g := c.groups[group]
	for some := range slices.Chunk(stripes, packsPerCall) {
		var spans []span
		var since int64
		for _, q := range some {
			spans, since = append(spans, under(blobKey(refSpace, q.Blob)), under(blobKey(vacancySpace, q.Blob))), max(since, q.revision)
		}
		seen, err := g.readSince(ctx, since, spans...)
		if err != nil {
			return err
		}
		var claims []occupant
		for i, q := range some {
			for _, kv := range seen.all(2 * i) {
				if owner, err := decode[reference](kv.Value); err == nil && owner.Bucket == q.Bucket {
					claims = append(claims, occupant{q, string(kv.Key), Name{Bucket: owner.Bucket, Key: owner.Key, Version: owner.versions()[0]}})
				}
			}
		}
		if err := g.confirmOccupants(ctx, seen.revision, claims); err != nil {
			return err
		}
		for i, q := range some {
			q.countVacant(seen.all(2*i + 1))
		}
	}
	return nil
}

// occupant is a reference to a queued stripe.
type occupant struct {
	of        *Queued
	reference string
	owner     Name
}

func (g *group) confirmOccupants(ctx context.Context, since int64, claims []occupant) error {
	names := make([]Name, len(claims))
	for i, c := range claims {
		names[i] = c.owner
	}
	records, err := g.readKeys(ctx, &since, objectKeys(names))
	if err == nil {
		since, err = g.findVersions(ctx, since, names, records)
	}
	if err != nil {
		return err
	}
	for i, c := range claims {
		o, _ := decodeObject(c.owner.Key, records[i]) // one that cannot be read stays where it is
		switch {
		case o == nil:
		case o.Upload == "" && len(o.Extents) == 1 && refersTo(c.reference, o.Extents[0]):
			c.of.Objects = append(c.of.Objects, o)
		case o.Upload != "" && len(o.Trace) > 0 && refersTo(c.reference, o.Trace[0]):
			if c.of.Traced, err = g.objectEntry(ctx, since, c.owner, records[i]); err != nil && !errors.Is(err, ErrCorrupt) {
				return err
			}
		}
	}
	return nil
}

// countVacant leaves out the vacancies in the blob's failed attempts.
func (q *Queued) countVacant(vacancies []*keyValue) {
	if len(q.Objects) == 0 {
		return
	}
	own := vacanciesIn(q.Objects[0].Extents[0].Stripe)
	for _, kv := range vacancies {
		if key := string(kv.Key); own.from <= key && key < own.to {
			v, _ := decode[vacancy](kv.Value)
			q.Vacant += int64(v.Length)
		}
	}
}

// Dequeue takes stripes out of the queue, but for those that have changed since it gave them.
func (c *Catalog) Dequeue(ctx context.Context, group stripe.Group, stripes []*Queued) error {
	for some := range slices.Chunk(stripes, mostNested) {
		var t txn
		for _, q := range some {
			key := string(q.Place())
			t.then = append(t.then,
				clientv3.OpTxn([]clientv3.Cmp{unwrittenSince(one(key), q.revision)}, []clientv3.Op{clientv3.OpDelete(key)}, nil))
		}
		if _, err := c.groups[group].write(ctx, t); err != nil {
			return err
		}
	}
	return nil
}
