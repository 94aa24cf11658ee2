package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// The queue lists the stripes that packing should look at, by bucket and age. A stripe joins it whenever a small object moves
// in, and stays until it is empty or a large pack. One that loses an object after that joins a second queue, of thinned
// packs. So packing never has to search the catalog, and new objects do not wait behind millions of packs that need nothing.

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

// requeue keeps the date of an entry that is there, or a pack that keeps losing objects would never be due.
func (c *Catalog) requeue(bucket string, e stripe.Extent) clientv3.Op {
	return touch(queueKey(bucket, e.Stripe.Blob()), c.enqueue(bucket, e))
}

// thinnedRecord has what it takes to judge a pack by its vacancies alone.
type thinnedRecord struct {
	Joined int64         `cbor:"1,keyasint"` // Unix milliseconds
	Run    stripe.Extent `cbor:"2,keyasint"`
}

func thinnedKey(bucket string, b stripe.Blob) string {
	return thinnedSpace + name(bucket, string(b[:]))
}

// noteThinned is for an object that moves out of a stripe that it shares.
func (c *Catalog) noteThinned(bucket string, e stripe.Extent) clientv3.Op {
	key := thinnedKey(bucket, e.Stripe.Blob())
	return touch(queueKey(bucket, e.Stripe.Blob()), touch(key, clientv3.OpPut(key, encode(thinnedRecord{c.now().UnixMilli(), e}))))
}

// requeues says whether an operation is the requeue or the noteThinned of an extent's stripe.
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
	Bucket  string
	Blob    stripe.Blob
	Thinned *stripe.Extent // a run that it has lost, if it is in the queue of thinned packs

	// Occupants fills in these.
	Objects []*Object // that are in it now
	Vacant  int64     // bytes that have been given up
	Traced  *Entry    // the multipart object whose trace it is

	revision int64 // of its row
	looked   int64 // the revision at which Occupants read its references
}

// Place is where its queue has it.
func (q *Queued) Place() []byte {
	if q.Thinned != nil {
		return []byte(thinnedKey(q.Bucket, q.Blob))
	}
	return []byte(queueKey(q.Bucket, q.Blob))
}

// QueuePlace is before those of a bucket's stripes that were written at a time or later.
func QueuePlace(bucket string, t time.Time) []byte {
	return []byte(timeKey(queueSpace+name(bucket, ""), t))
}

// Queue gives some of the stripes from a place on that have waited since a time, and the place after them.
// That is nil at the start and at the end. It crosses no link.
func (c *Catalog) Queue(ctx context.Context, group stripe.Group, place []byte, since time.Time, n int) (page []*Queued, next []byte, _ error) {
	return c.groups[group].queue(ctx, queueSpace, place, since, n)
}

// Thinned is Queue for the packs that have lost objects.
func (c *Catalog) Thinned(ctx context.Context, group stripe.Group, place []byte, since time.Time, n int) (page []*Queued, next []byte, _ error) {
	return c.groups[group].queue(ctx, thinnedSpace, place, since, n)
}

func (g *group) queue(ctx context.Context, space string, place []byte, since time.Time, n int) (page []*Queued, next []byte, _ error) {
	seen, err := g.read(ctx, local, span{from: max(space, string(place)), to: beyond(space), limit: n})
	if err != nil {
		return nil, nil, err
	}
	for _, kv := range seen.all(0) {
		next = []byte(after(string(kv.Key)))
		q, joined := decodeQueued(kv)
		if q == nil {
			continue
		} else if q.Blob.Time().After(since) { // as are the rest of its bucket
			return page, []byte(beyond(space + name(q.Bucket, ""))), nil
		} else if joined <= since.UnixMilli() {
			page = append(page, q)
		}
	}
	if !seen.more(0) {
		next = nil
	}
	return page, next, nil
}

// decodeQueued gives nil for a malformed key. A row whose value cannot be read is due.
func decodeQueued(kv *keyValue) (_ *Queued, joined int64) {
	n := nameOf(kv.Key)
	if len(n.Key) != blobLen {
		return nil, 0
	}
	q := &Queued{Bucket: n.Bucket, Blob: stripe.Blob([]byte(n.Key)), revision: kv.ModRevision}
	if string(kv.Key[:1]) == thinnedSpace {
		r, _ := decode[thinnedRecord](kv.Value)
		q.Thinned, joined = &r.Run, r.Joined
	} else {
		joined, _ = decode[int64](kv.Value)
	}
	return q, joined
}

// Vacancy is a run that has been given up.
type Vacancy struct {
	Since  time.Time
	Length int64
}

// Vacancies gives those of each of some Thinned packs. They are adjacent rows, where Occupants must look up each object.
func (c *Catalog) Vacancies(ctx context.Context, group stripe.Group, packs []*Queued) (all [][]Vacancy, _ error) {
	for some := range slices.Chunk(packs, packsPerCall) {
		var spans []span
		var since int64
		for _, q := range some {
			spans, since = append(spans, vacanciesIn(q.Thinned.Stripe)), max(since, q.revision)
		}
		seen, err := c.groups[group].readSince(ctx, since, spans...)
		if err != nil {
			return nil, err
		}
		for i := range some {
			vacancies := make([]Vacancy, len(seen.all(i)))
			for j, kv := range seen.all(i) {
				v, _ := decode[vacancy](kv.Value)
				vacancies[j] = Vacancy{fromMillis(v.Since), int64(v.Length)}
			}
			all = append(all, vacancies)
		}
	}
	return all, nil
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
			q.looked = seen.revision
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
	records, err := g.readVersions(ctx, &since, names)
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

// Dequeue takes stripes out of their queues, but for those that have changed since they were given.
func (c *Catalog) Dequeue(ctx context.Context, group stripe.Group, stripes []*Queued) error {
	return c.groups[group].dequeue(ctx, stripes, func(q *Queued) clientv3.Cmp { return unwrittenSince(one(string(q.Place())), q.revision) })
}

// DequeueEmptied is for stripes whose Objects have all been moved out. It keeps those that another has moved into since.
func (c *Catalog) DequeueEmptied(ctx context.Context, group stripe.Group, stripes []*Queued) error {
	return c.groups[group].dequeue(ctx, stripes, func(q *Queued) clientv3.Cmp { return unwrittenSince(under(blobKey(refSpace, q.Blob)), q.looked) })
}

func (g *group) dequeue(ctx context.Context, stripes []*Queued, provided func(*Queued) clientv3.Cmp) error {
	ops := make([]clientv3.Op, len(stripes))
	for i, q := range stripes {
		ops[i] = clientv3.OpTxn([]clientv3.Cmp{provided(q)}, []clientv3.Op{clientv3.OpDelete(string(q.Place()))}, nil)
	}
	return g.writeAtOnce(ctx, ops)
}
