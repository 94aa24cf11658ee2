package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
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
	gone   func(stripe.Extent) bool
	// Unreadable counts the blobs that may have had more.
	Unreadable int
}

// CopiesSince finds those that were committed after a time, of objects that are dated up to another. It needs no catalog.
func (c Cluster) CopiesSince(ctx context.Context, since, newestObject time.Time, progress Progress) (*Copies, error) {
	m, err := clustermap.Load(ctx, c.Map)
	if err != nil {
		return nil, fmt.Errorf("reading the cluster map: %w", err)
	}
	nodes := census.Take(ctx, c.File.Sites, c.Via)
	blobs, err := c.blobsSince(ctx, m, nodes, since.Add(-c.File.Timing.AbandonAfter-time.Minute), progress) // a copy is named before it is stored
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	copies, r := &Copies{byName: make(map[catalog.Name][]*write)}, newReader(c)
	known := make(map[stripe.Ref]bool) // Follow is called for one entry at a time
	copies.gone = func(x stripe.Extent) bool {
		if _, asked := known[x.Ref()]; !asked {
			known[x.Ref()] = c.gone(ctx, m.Volumes[x.Volume], nodes, x.Stripe)
		}
		return known[x.Ref()]
	}
	step := "reading what was packed or recoded since the backup"
	return copies, inParallel(ctx, step, progress, readsAtOnce, slices.Collect(maps.Values(blobs)), func(ctx context.Context, blob []source) error {
		if l := r.firstLabel(ctx, blob[0]); l != nil && l.Origin == nil && l.Directory == nil { // a client's own write
			return nil
		}
		writes, err := r.read(ctx, blob)
		if err := stopForKey(err); err != nil { // to go on would leave the copies without records
			return err
		}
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
func (c Cluster) blobsSince(
	ctx context.Context, m *clustermap.Snapshot, nodes census.Census, since time.Time, progress Progress,
) (map[stripe.Blob][]source, error) {
	var mu sync.Mutex
	blobs := make(map[stripe.Blob][]source)
	err := inParallel(ctx, "listing the volumes", progress, volumesAtOnce, slices.Collect(maps.Values(m.Volumes)), func(ctx context.Context, v *volume.Volume) error {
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
	label, _, _ := r.keys.ParseRun(from.ID, start, 0)
	return label
}

// Follow has a backup's entry list the latest copy of each of its writes. No copy is given twice, since it has one reference.
func (c *Copies) Follow(e catalog.Entry) {
	n := catalog.Name{Bucket: e.Bucket, Key: e.Key()}
	if e.Object == nil || len(c.byName[n]) == 0 {
		return
	}
	for _, own := range e.Writes() {
		w := bestCopy(e, own, c.byName[n])
		if w != nil && (!w.some(source.lackedByASite) || slices.ContainsFunc(own.Extents, c.gone)) {
			e.Replace(own, w.extents)
			c.byName[n] = slices.DeleteFunc(c.byName[n], func(other *write) bool { return other == w })
		}
	}
}

// bestCopy gives the latest copy of a write that every site has, or else the latest, or nil. A site may lack one because it
// was never finished, but also because its disks are new. So such a copy is good only in the place of an original that is gone.
func bestCopy(e catalog.Entry, own catalog.Write, writes []*write) (best *write) {
	copies := slices.DeleteFunc(slices.Clone(writes), func(w *write) bool {
		return w.label.Origin == nil || !w.copies(e, own) || w.listedBy(e)
	})
	slices.SortFunc(copies, (*write).compare)
	for _, w := range copies {
		if best == nil || best.some(source.lackedByASite) || !w.some(source.lackedByASite) {
			best = w
		}
	}
	return best
}

// copies says that w was made from one of an object's writes, or from a copy of that.
func (w *write) copies(e catalog.Entry, own catalog.Write) bool {
	o, l, first := e.Object, w.label, own.Extents[0]
	if l.Upload != o.Upload || l.Part != own.Part || w.size != own.Size() || w.extents[0].Stripe.Blob().Group() != first.Stripe.Blob().Group() {
		return false
	}
	later := l.Modified == o.Modified.UnixMilli() && w.extents[0].Stripe.Blob().Time().After(first.Stripe.Blob().Time())
	return (idOf(*l.Origin) == idOf(first) || later) && (own.Part != 0 || w.md5 == o.MD5)
}
