package catalog

import (
	"context"
	"encoding/hex"
	"maps"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// maxLogged is about the most stripes that one log entry names: 100 kB.
const maxLogged = 4096

// releasedPages is how many pages of the log one call of Released may read.
const releasedPages = 8

// entrySkew is far more than a vacancy's date can be ahead of its own entry's. One process reads its clock for both, in that order.
const entrySkew = 2 * time.Second

const mostUnlogged, mostUnsettled = 16 * maxLogged, 1024

// log returns the operation, if one is needed, that appends r to g's log.
func (c *Catalog) log(g *group, r logRecord) []clientv3.Op {
	if len(r.Refs)+len(r.Vacated) == 0 && r.Upload == "" {
		return nil
	}
	return []clientv3.Op{clientv3.OpPut(blobKey(logSpace, stripe.NewBlob(g.id, c.now())), encode(r))}
}

// logUploads logs uploads that have ended. Each has one key for each hour, however many of its parts lead to it.
func logUploads(ids []string, now time.Time) (ops []clientv3.Op) {
	hour := timeKey(logSpace, now.Truncate(time.Hour).Add(time.Hour)) // ahead of every cursor
	for _, id := range ids {
		blob, _ := hex.DecodeString(id)
		ops = append(ops, clientv3.OpPut(hour+string(blob[len(hour)-len(logSpace):]), encode(logRecord{Upload: id})))
	}
	return ops
}

// Release logs the stripes of a failed write as probably garbage. Naming a live one does no harm. If the group
// does not take that now, Watch tries again: unlogged, a refused write looks like an object that the catalog has lost.
func (c *Catalog) Release(ctx context.Context, refs []stripe.Ref) error {
	byGroup := make([][]stripe.Ref, len(c.groups))
	for _, ref := range refs {
		b := ref.ID.Blob()
		if err := c.checkOwner(b); err != nil {
			return err
		}
		byGroup[b.Group()] = append(byGroup[b.Group()], ref)
	}
	return c.eachGroup(func(g *group) error { return c.release(ctx, g, byGroup[g.id]) })
}

func (c *Catalog) release(ctx context.Context, g *group, refs []stripe.Ref) error {
	var ops []clientv3.Op
	for some := range slices.Chunk(refs, maxLogged) {
		ops = append(ops, c.log(g, logRecord{Refs: some})...)
	}
	err := g.writeAll(ctx, ops)
	if err != nil {
		g.memory.unlogged.add(mostUnlogged, refs...)
	}
	return err
}

// backlog is the releases that wait for their group. An audit finds what does not fit.
type backlog[T any] struct {
	mu    sync.Mutex
	items []T
}

func (b *backlog[T]) add(most int, items ...T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.items = append(b.items, items[:min(len(items), most-len(b.items))]...)
}

func (b *backlog[T]) take() (items []T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	items, b.items = b.items, nil
	return items
}

// Cursor is a place in the log of released stripes: for each group, the last entry read.
// The zero value is the start.
type Cursor []stripe.Blob

// Back gives the place that much earlier.
func (c Cursor) Back(by time.Duration) Cursor {
	earlier := make(Cursor, len(c))
	for i, b := range c {
		if b.Time().UnixMilli() > by.Milliseconds() {
			earlier[i] = stripe.MakeBlob(b.Group(), b.Time().Add(-by), 0)
		}
	}
	return earlier
}

// Released reads on in the log, up to the entries made at the time before, without crossing a link.
// It stops at about limit stripes, but never splits an entry. The log is only a hint: it may name a
// live stripe, and an entry from a slow clock may land behind the cursor.
func (c *Catalog) Released(
	ctx context.Context, after Cursor, before time.Time, limit int,
) ([]stripe.Ref, Cursor, error) {
	next := make(Cursor, len(c.groups))
	copy(next, after)
	found := make([][]stripe.Ref, len(c.groups))
	err := c.eachGroup(func(g *group) error {
		refs, err := g.released(ctx, &next[g.id], before, max(limit/len(c.groups), 1))
		found[g.id] = refs
		return err
	})
	if err != nil {
		return nil, after, err
	}
	return slices.Concat(found...), next, nil
}

// ReleasedAmong gives those of some stripes that the log names in its entries from since up to before. It reads all such
// entries of the stripes' groups, without crossing a link.
func (c *Catalog) ReleasedAmong(ctx context.Context, ids []stripe.ID, since, before time.Time) (map[stripe.ID]bool, error) {
	asked, owners := make(map[stripe.ID]bool), make(map[stripe.Group]bool)
	for _, id := range ids {
		asked[id], owners[id.Blob().Group()] = true, true
	}
	var mu sync.Mutex
	named := make(map[stripe.ID]bool)
	err := c.eachGroup(func(g *group) error {
		at := stripe.NewBlob(g.id, time.UnixMilli(max(since.UnixMilli()-1, 0)))
		for more := owners[g.id]; more; {
			from := at
			refs, err := g.released(ctx, &at, before, maxLogged)
			if err != nil {
				return err
			}
			mu.Lock()
			for _, ref := range refs {
				if asked[ref.ID] {
					named[ref.ID] = true
				}
			}
			mu.Unlock()
			more = at != from
		}
		return nil
	})
	return named, err
}

// released reads on until its entries name about limit stripes. Most entries of small objects release nothing, and name the same
// few stripes again and again. The caller's waits are the same for few stripes as for many, so it may read several pages.
func (g *group) released(ctx context.Context, at *stripe.Blob, before time.Time, limit int) ([]stripe.Ref, error) {
	var refs []stripe.Ref
	var revision int64
	vacated := make(map[stripe.ID]stripe.Extent)
	full := func() bool { return len(refs)+len(vacated) >= limit }
	more := true
	for page := 0; more && !full() && page < releasedPages; page++ {
		seen, err := g.read(ctx, local, span{from: after(blobKey(logSpace, *at)), to: timeKey(logSpace, before), limit: limit})
		if err != nil {
			return nil, err
		}
		more, revision = seen.more(0), max(revision, seen.revision)
		for _, kv := range seen.all(0) {
			if full() {
				more = true
				break
			}
			r, _ := decode[logRecord](kv.Value) // what an unreadable record would have named, an audit finds
			refs = append(refs, r.Refs...)
			for _, e := range r.Vacated {
				vacated[e.Stripe] = e
			}
			if r.Upload != "" {
				err := g.walk(ctx, seen.revision, under(partSpace+r.Upload), func(kv *keyValue) error {
					p, _ := decodePart(kv)
					refs = append(refs, stripe.RefsOf(p.Extents)...)
					return nil
				})
				if err != nil {
					return nil, err
				}
			}
			*at = blobOf(kv.Key)
		}
	}
	// A reader that is behind would find a stripe vacant at each of its thousand entries, and so it would fall further behind.
	if reached := at.Time().Add(entrySkew); more && reached.Before(before) {
		before = reached
	}
	vacant, err := g.vacant(ctx, revision, slices.Collect(maps.Values(vacated)), before)
	return append(refs, vacant...), err
}
