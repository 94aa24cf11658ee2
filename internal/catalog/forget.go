package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const (
	rowsPerWrite = maxOps - maxGuards
	// vacanciesWeigh is what the delete of a stripe's vacancies counts as. Every ledger waits while it goes through up to a thousand rows.
	vacanciesWeigh = 3
)

// forget deletes those references of some blobs that keep nothing alive, and clears away what else their dead stripes have left.
// The floor had passed the blobs by the revision since. It is not done if another process has changed some of them meanwhile.
//
// A blob may have one reference or a thousand, so the readers hand full transactions to writers of their own.
func (p pruning) forget(ctx context.Context, since int64, blobs []stripe.Blob, now time.Time) (done bool, err error) {
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	writes, ctx := p.newWrites(ctx)
	send := func(t txn) { writes.add(ctx, t) }
	shares := make([][]stripe.Blob, (len(blobs)+rowsPerWrite-1)/rowsPerWrite)
	for i, b := range blobs { // packs are made in bursts, and one reader would else get all of those
		shares[i%len(shares)] = append(shares[i%len(shares)], b)
	}
	for _, share := range shares {
		reads.Go(func() error {
			c := clearing{send: send}
			defer c.flush()
			for some := range slices.Chunk(share, blobsPerCall) {
				if err := p.clear(ctx, since, some, now, &c); err != nil {
					return err
				}
			}
			return nil
		})
	}
	unread := reads.Wait()
	done, err = writes.wait()
	return done && unread == nil, errors.Join(err, unread)
}

// clearing gathers deletes into transactions.
type clearing struct {
	send   func(txn)
	open   txn
	weight int
}

func (c *clearing) add(weight int, op clientv3.Op, when ...clientv3.Cmp) {
	if c.weight+weight > rowsPerWrite {
		c.flush()
	}
	c.open.then, c.open.when, c.weight = append(c.open.then, op), append(c.open.when, when...), c.weight+weight
}

func (c *clearing) flush() {
	if c.weight > 0 {
		c.send(c.open)
	}
	c.open, c.weight = txn{}, 0
}

// clear is forget for as many blobs as one call reads.
func (g *group) clear(ctx context.Context, since int64, blobs []stripe.Blob, now time.Time, c *clearing) error {
	histories, revision, err := g.wholeHistories(ctx, since, blobs)
	if err != nil {
		return err
	}
	spans := make([]span, len(blobs))
	for i, b := range blobs {
		spans[i] = under(blobKey(vacancySpace, b))
		spans[i].limit = 1
	}
	vacancies, err := g.readSince(ctx, revision, spans...)
	if err != nil {
		return err
	}
	// Only the log leads to an upload's part keys, and its entry may never have been made.
	if err := g.writeAll(ctx, logUploads(orphansIn(histories), now)); err != nil {
		return err
	}
	for i, h := range histories {
		if vacancies.first(i) != nil {
			for _, op := range h.forgetVacancies() {
				c.add(vacanciesWeigh, op)
			}
		}
		for _, ref := range h.claims {
			if len(ref.live) == 0 && !ref.garbled { // a restore may have written it again, for an owner that it brought back
				c.add(1, clientv3.OpDelete(ref.key), unwrittenSince(one(ref.key), min(ref.written, since)))
			}
		}
	}
	return nil
}

// orphansIn gives the uploads whose part keys have outlived them.
func orphansIn(histories []*history) (uploads []string) {
	for _, h := range histories {
		for _, c := range h.claims {
			if c.orphan && validUploadID(c.owner.Upload) && !slices.Contains(uploads, c.owner.Upload) {
				uploads = append(uploads, c.owner.Upload)
			}
		}
	}
	return uploads
}
