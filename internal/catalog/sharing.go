package catalog

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Objects that share a stripe leave it one by one. That nothing refers to it is not enough to free it at once: one of them
// may have lost its record, and is owed the quarantine. So each run that is given up leaves a vacancy, in the same
// transaction, and the log releases the stripe only when all its runs have one.

type vacancy struct {
	Since  int64  `cbor:"1,keyasint"` // Unix milliseconds
	Length uint32 `cbor:"2,keyasint"`
	Ahead  bool   `cbor:"3,keyasint,omitempty"` // of the run's write, whose commit was still to come
}

func vacanciesIn(id stripe.ID) span { return under(vacancySpace + string(id[:])) }

func vacancyKey(e stripe.Extent) string {
	return string(binary.BigEndian.AppendUint32([]byte(vacanciesIn(e.Stripe).from), e.Offset))
}

func (c *Catalog) vacate(e stripe.Extent, ahead bool) clientv3.Op {
	return clientv3.OpPut(vacancyKey(e), encode(vacancy{c.now().UnixMilli(), e.Length, ahead}))
}

// occupy gives what the commit of some extents must do beside its other operations. No key may be written twice.
func (c *Catalog) occupy(bucket string, extents []stripe.Extent, others []clientv3.Op) (ops []clientv3.Op) {
	for _, e := range extents {
		queues := func(op clientv3.Op) bool { return requeues(op, bucket, e) }
		if e.Sharers > 0 && !slices.ContainsFunc(others, queues) {
			ops = append(ops, c.enqueue(bucket, e))
		}
		if e.Sharers > 1 {
			ops = append(ops, clientv3.OpDelete(vacancyKey(e)))
		}
	}
	return ops
}

// giveUp gives the operations that release some of a bucket's extents.
func (c *Catalog) giveUp(g *group, bucket string, extents []stripe.Extent) (ops []clientv3.Op) {
	var r logRecord
	for _, e := range extents {
		if e.Sharers > 1 {
			ops, r.Vacated = append(ops, c.vacate(e, false), c.noteThinned(bucket, e)), append(r.Vacated, e)
		} else {
			r.Refs = append(r.Refs, e.Ref())
		}
	}
	return append(ops, c.log(g, r)...)
}

// GiveUp is Release for the extents of a write that has failed, which may share its stripe with others.
func (c *Catalog) GiveUp(ctx context.Context, extents []stripe.Extent) error {
	if len(extents) == 0 || extents[0].Sharers < 2 {
		return c.Release(ctx, stripe.RefsOf(extents))
	}
	err := c.Vacate(ctx, extents, 0)
	if b := extents[0].Stripe.Blob(); err != nil && c.checkOwner(b) == nil {
		c.groups[b.Group()].memory.unvacated.add(mostUnlogged, extents...)
	}
	return err
}

// vacateLate repeats what GiveUp could not record.
func (c *Catalog) vacateLate(ctx context.Context, g *group) {
	_ = c.GiveUp(ctx, g.memory.unvacated.take()) // which keeps them if it fails again
}

// Vacate records that no object has these runs, which are of one group's shared stripes, unless they were committed.
// A commit can still take one, until its stripe is released for having no other. That is not before the wait is over.
//
// A pack's runs are vacated before it is stored. So if its maker dies, the copies in it cannot pass for lost objects.
func (c *Catalog) Vacate(ctx context.Context, runs []stripe.Extent, wait time.Duration) error {
	b := runs[0].Stripe.Blob()
	if err := c.checkOwner(b); err != nil {
		return err
	}
	var vacancies []clientv3.Op
	for _, e := range runs { // a commit whose outcome is unknown may have applied
		committed := clientv3.Compare(clientv3.Value(refKey(e)), "!=", cancelled)
		vacancies = append(vacancies, clientv3.OpTxn([]clientv3.Cmp{committed}, nil, []clientv3.Op{c.vacate(e, wait > 0)}))
	}
	if err := c.groups[b.Group()].writeAtOnce(ctx, vacancies); err != nil {
		return err
	}
	var ops []clientv3.Op
	sameStripe := func(a, b stripe.Extent) bool { return a.Stripe == b.Stripe }
	for some := range slices.Chunk(slices.CompactFunc(slices.Clone(runs), sameStripe), maxLogged) {
		entry := blobKey(logSpace, stripe.NewBlob(b.Group(), c.now().Add(wait)))
		ops = append(ops, clientv3.OpPut(entry, encode(logRecord{Vacated: some})))
	}
	return c.groups[b.Group()].writeAll(ctx, ops)
}

// vacant takes one run of each of some stripes, and gives those stripes of which every run was given up before a time.
func (g *group) vacant(ctx context.Context, since int64, runs []stripe.Extent, before time.Time) (refs []stripe.Ref, _ error) {
	slices.SortFunc(runs, func(a, b stripe.Extent) int { return a.Stripe.Compare(b.Stripe) })
	// Nearly every scattered delete leaves its pack in use, and the ledger's count shows that without sending the rows.
	runs, err := g.keepByVacancies(ctx, since, runs, 1, func(e stripe.Extent, _ []*keyValue, count int64) bool {
		return count >= int64(e.Sharers)
	})
	if err != nil {
		return nil, err
	}
	recent := func(kv *keyValue) bool { // its own entry in the log is still to come
		v, _ := decode[vacancy](kv.Value)
		return v.Since > before.UnixMilli()
	}
	runs, err = g.keepByVacancies(ctx, since, runs, 0, func(e stripe.Extent, all []*keyValue, _ int64) bool {
		return len(all) >= int(e.Sharers) && !slices.ContainsFunc(all, recent)
	})
	return stripe.RefsOf(runs), err
}

// keepByVacancies gives the runs that keep accepts. That is shown up to limit vacancies of each run's stripe, or all for zero.
func (g *group) keepByVacancies(
	ctx context.Context, since int64, runs []stripe.Extent, limit int, keep func(_ stripe.Extent, vacancies []*keyValue, count int64) bool,
) ([]stripe.Extent, error) {
	chunks := inCalls(runs)
	kept := make([][]stripe.Extent, len(chunks))
	var all errgroup.Group
	all.SetLimit(readsAtOnce)
	for n, some := range chunks {
		all.Go(func() error {
			spans := make([]span, len(some))
			for i, e := range some {
				spans[i] = vacanciesIn(e.Stripe)
				spans[i].limit = limit
			}
			seen, err := g.readSince(ctx, since, spans...)
			if err != nil {
				return err
			}
			for i, e := range some {
				if keep(e, seen.all(i), seen.count(i)) {
					kept[n] = append(kept[n], e)
				}
			}
			return nil
		})
	}
	err := all.Wait()
	return slices.Concat(kept...), err
}

// inCalls cuts runs into as many as one call may read the vacancies of. Most stripes of copies have only a few.
func inCalls(runs []stripe.Extent) (calls [][]stripe.Extent) {
	for len(runs) > 0 {
		n, rows := 1, int(runs[0].Sharers)
		for ; n < min(len(runs), spansPerCall) && rows+int(runs[n].Sharers) <= packsPerCall*stripe.MaxSharers; n++ {
			rows += int(runs[n].Sharers)
		}
		calls, runs = append(calls, runs[:n]), runs[n:]
	}
	return calls
}

// forgetVacancies deletes those of the blob's dead stripes. Objects share only one of a blob's first attempts.
func (h *history) forgetVacancies() (ops []clientv3.Op) {
	for _, seq := range h.buried {
		if seq < stripe.MaxAttempts && h.fate(seq, time.Time{}) != Alive {
			keys := vacanciesIn(h.blob.Stripe(seq))
			ops = append(ops, clientv3.OpDelete(keys.from, clientv3.WithRange(keys.to)))
		}
	}
	return ops
}

// Vacated says which of some runs of shared stripes have been given up. Such a run is no lost object, whatever its label says.
func (c *Catalog) Vacated(ctx context.Context, runs []stripe.Extent) (map[stripe.Extent]bool, error) {
	byGroup := make([][]stripe.Extent, len(c.groups))
	for _, e := range runs {
		if b := e.Stripe.Blob(); e.Sharers > 1 && c.checkOwner(b) == nil {
			byGroup[b.Group()] = append(byGroup[b.Group()], e)
		}
	}
	vacated := make(map[stripe.Extent]bool)
	for id, runs := range byGroup {
		keys := make([]string, len(runs))
		for i, e := range runs {
			keys[i] = vacancyKey(e)
		}
		err := c.groups[id].eachLatest(ctx, keys, func(i int, kv *keyValue, _ int64) error {
			vacated[runs[i]] = kv != nil
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return vacated, nil
}
