package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// firstLabelBytes hold all but the longest.
const firstLabelBytes = 16 << 10

// Copies are the writes that packing and recoding have made since a backup. Those jobs then have the originals erased, so
// the backup's record of an object that no client has touched may list stripes that are gone.
type Copies struct {
	byName map[catalog.Name][]*write
	// Unreadable counts the blobs that may have had more.
	Unreadable int
}

// CopiesSince finds those that were committed after a time, of objects that are dated up to another. It needs no catalog.
func (c Cluster) CopiesSince(ctx context.Context, since, newestObject time.Time, progress Progress) (*Copies, error) {
	blobs, err := c.blobsSince(ctx, since.Add(-c.File.Timing.AbandonAfter-time.Minute), progress) // a copy is named before it is stored
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	copies, r := &Copies{byName: make(map[catalog.Name][]*write)}, newReader(c)
	step := "reading what was packed or recoded since the backup"
	return copies, inParallel(ctx, step, progress, readsAtOnce, slices.Collect(maps.Values(blobs)), func(ctx context.Context, blob []source) error {
		if l := r.firstLabel(ctx, blob[0]); l != nil && l.Origin == nil && l.Directory == nil { // a client's own write
			return nil
		}
		writes, err := r.read(ctx, blob)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			copies.Unreadable++
		}
		for _, w := range writes {
			if w.label.Origin != nil && w.label.Modified <= newestObject.UnixMilli() {
				copies.byName[w.name()] = append(copies.byName[w.name()], w)
			}
		}
		return ctx.Err()
	})
}

// blobsSince gives, in order, the whole stripes of each blob that began after a time.
func (c Cluster) blobsSince(ctx context.Context, since time.Time, progress Progress) (map[stripe.Blob][]source, error) {
	m, err := clustermap.Load(ctx, c.Map)
	if err != nil {
		return nil, fmt.Errorf("reading the cluster map: %w", err)
	}
	nodes := census.Take(ctx, c.File.Sites, c.Via)
	var mu sync.Mutex
	blobs := make(map[stripe.Blob][]source)
	err = inParallel(ctx, "listing the volumes", progress, volumesAtOnce, slices.Collect(maps.Values(m.Volumes)), func(ctx context.Context, v *volume.Volume) error {
		for after := stripe.MakeBlob(0, since, 0).Stripe(0); after != listing.End; {
			page := c.listPage(ctx, v, c.answering(v, nodes), after, nil)
			mu.Lock()
			for _, s := range page.Stripes {
				found := source{Entry: s.Entry, volume: v, has: s.Has, reached: page.Reached}
				if !s.ID.Reserved() && !s.ID.Ledger() && s.Possible(v.Code()) && found.whole() {
					blobs[s.ID.Blob()] = append(blobs[s.ID.Blob()], found)
				}
			}
			mu.Unlock()
			after = page.Through
		}
		return ctx.Err()
	})
	sortSources(blobs)
	return blobs, err
}

// firstLabel reads only the start of a stripe. It gives nil if that does not tell.
func (r reader) firstLabel(ctx context.Context, from source) *stripe.Label {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	v, c := from.volume, from.volume.Code()
	partSize := from.Length / uint32(c.Parts())
	start := make([]byte, min(partSize, firstLabelBytes))
	got := r.gatherer.Run(ctx, gather.Task{
		Volume: v, Out: [][]byte{start}, ExtraWait: callLimit / 20, Unusable: v.Everywhere().Minus(from.has),
		Batch: protocol.Batch{Cuts: []protocol.Cut{{Stripe: from.ID, PartSize: partSize, Length: uint32(len(start))}}},
		Plan:  func(s code.Situation) (*code.Plan, error) { return c.PlanRead(0, 1, s) },
	})
	if got.Errs[0] != nil {
		return nil
	}
	label, _, _ := stripe.ParseRun(from.ID, start, 0)
	return label
}

// Follow has a backup's entry list the latest copy of each of its writes. No copy is given twice, since it has one reference.
func (c *Copies) Follow(e catalog.Entry) {
	n := catalog.Name{Bucket: e.Bucket, Key: e.Key()}
	if e.Object == nil || len(c.byName[n]) == 0 {
		return
	}
	slices.SortFunc(c.byName[n], func(a, b *write) int { return b.compare(a) })
	for _, own := range e.Writes() {
		if i := slices.IndexFunc(c.byName[n], func(w *write) bool { return w.copies(e, own) }); i >= 0 {
			e.Replace(own, c.byName[n][i].extents)
			c.byName[n] = slices.Delete(c.byName[n], i, i+1)
		}
	}
}

// copies says that w was made from one of an object's writes, or from a copy of that.
func (w *write) copies(e catalog.Entry, own catalog.Write) bool {
	o, l, first := e.Object, w.label, own.Extents[0]
	if l.Upload != o.Upload || l.Part != own.Part || w.size != own.Size() || w.extents[0].Stripe.Blob().Group() != first.Stripe.Blob().Group() {
		return false
	}
	later := l.Modified == o.Modified.UnixMilli() && w.extents[0].Stripe.Blob().Time().After(first.Stripe.Blob().Time())
	return (idOf(*l.Origin) == idOf(first) || later) && (own.Part != 0 || w.md5 == o.MD5) && !w.some(source.lackedByASite)
}
