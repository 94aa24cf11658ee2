package catalog

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// Fate is what the catalog can say of a stripe.
type Fate uint8

// The fates.
const (
	// Alive is listed by its owner, or may yet be: its writer says that it is still going.
	Alive Fate = iota
	// Unreferenced is listed by nobody, and no record says why. It may be of a write that is about to commit
	// or was given up, of an object that was deleted long or a moment ago, or of one that the catalog has lost.
	Unreferenced
	// Buried was never committed, as far as is known, and is recorded as dead.
	Buried
	// Disowned was committed, and then recorded as dead. As with Buried, any healer can have made that record.
	Disowned
	// Discarded is of a write that was committed without it.
	Discarded
	// Torn is Buried, but its writer says that it is still going. So no object had it, and it is yet to be released.
	Torn
)

func (h *history) fate(seq uint16, renewedAfter time.Time) Fate {
	anyClaim := func(f func(claim) bool) bool { return slices.ContainsFunc(h.claims, f) }
	going := len(h.claims) == 0 && !renewedAfter.IsZero() && h.renewed.After(renewedAfter)
	switch buried := slices.Contains(h.buried, seq); {
	case h.garbled || anyClaim(func(c claim) bool { return c.garbled || slices.Contains(c.live, seq) }):
		return Alive // whatever a tombstone says, which any healer can add to
	case anyClaim(func(c claim) bool { return len(c.live) > 0 }):
		return Discarded
	case buried && len(h.claims) > 0:
		return Disowned
	case buried && going:
		return Torn
	case buried:
		return Buried
	case going:
		return Alive
	}
	return Unreferenced
}

// Fates gives the fate of each of these stripes that is not Alive. It takes four reads for each blob, changes
// nothing, and may be behind: only Settle allows a stripe to be freed, and Appraise to be skipped. renewedAfter is as there.
func (c *Catalog) Fates(ctx context.Context, ids []stripe.ID, renewedAfter time.Time) (map[stripe.ID]Fate, error) {
	return c.fates(ctx, ids, renewedAfter, func(ctx context.Context, g *group, b batch) ([]*history, int64, error) { return g.histories(ctx, 0, b) })
}

func (c *Catalog) fates(
	ctx context.Context, ids []stripe.ID, renewedAfter time.Time, read func(context.Context, *group, batch) ([]*history, int64, error),
) (map[stripe.ID]Fate, error) {
	var mu sync.Mutex
	fates := make(map[stripe.ID]Fate)
	ownerless, err := c.eachBatch(ctx, ids, blobsPerCall, func(ctx context.Context, g *group, b batch) error {
		histories, _, err := read(ctx, g, b)
		mu.Lock()
		defer mu.Unlock()
		for _, h := range histories {
			for _, seq := range b.asked[h.blob] {
				if fate := h.fate(seq, renewedAfter); fate != Alive {
					fates[h.blob.Stripe(seq)] = fate
				}
			}
		}
		return err
	})
	for _, id := range ownerless {
		fates[id] = Buried
	}
	return fates, err
}

const blobsPerRange, refsPerPage = 1024, 4096

// Unclaimed gives those of the stripes, which must ascend, whose blob has no reference. It reads all the references
// from the first blob to the last as a range, so it is cheap only if few other blobs lie between them.
func (c *Catalog) Unclaimed(ctx context.Context, ids []stripe.ID) ([]stripe.ID, error) {
	var mu sync.Mutex
	var unclaimed []stripe.ID
	ownerless, err := c.eachBatch(ctx, ids, blobsPerRange, func(ctx context.Context, g *group, b batch) error {
		blobs, err := g.unclaimed(access.Unarchived(ctx), b.blobs)
		if err == nil && len(blobs) > 0 {
			err = g.awaitArchive(ctx)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, blob := range blobs {
			for _, seq := range b.asked[blob] {
				unclaimed = append(unclaimed, blob.Stripe(seq))
			}
		}
		return err
	})
	return append(unclaimed, ownerless...), err
}

func (g *group) unclaimed(ctx context.Context, blobs []stripe.Blob) (unclaimed []stripe.Blob, _ error) {
	var since int64
	for from, more := "", true; more && len(blobs) > 0; {
		keys := span{from: max(from, blobKey(refSpace, blobs[0])), to: beyond(blobKey(refSpace, blobs[len(blobs)-1])), limit: refsPerPage}
		seen, err := g.readSince(ctx, since, keys)
		if err != nil {
			return nil, err
		}
		for _, kv := range seen.all(0) {
			claimed := blobOf(kv.Key)
			for ; len(blobs) > 0 && string(blobs[0][:]) <= string(claimed[:]); blobs = blobs[1:] {
				if blobs[0] != claimed {
					unclaimed = append(unclaimed, blobs[0])
				}
			}
			from = after(string(kv.Key))
		}
		since, more = seen.revision, seen.more(0)
	}
	return append(unclaimed, blobs...), nil
}
