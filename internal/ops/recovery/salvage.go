package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

const keysAtOnce = 256

// salvage brings back the objects of one catalog group whose records a bug or a thief has deleted or changed. The ledgers'
// log cannot, since it has the wrong change too. It reads the stripes that nothing keeps alive, while clients go on.
//
//   - What the log of releases names was deleted or given up, and is left alone. In a write-once bucket that may be forged.
//   - A record that still lists such stripes gets its references back.
//   - A record whose stripes are gone gets the copy that packing or recoding has made of them.
//   - What a client has committed since the search began is left alone.
//   - A failed attempt at a write, or a write-once object's former copy, is left alone if a live record has the same bytes.
//   - Any other whole object gets its key if that is catalog.Vacant, and is otherwise set aside. So nothing is displaced.
//     While some stripes cannot be read, it waits for its key: they may be of the write that replaced it.
type salvage struct {
	Cluster
	Options
	group stripe.Group

	hold      *catalog.Hold // nil in a dry run
	began     int64         // the catalog's revision
	volumes   map[volume.ID]*volume.Volume
	nodes     census.Census
	clusterID topology.ClusterID
	writeOnce stripe.Buckets // that ever were, by the nodes' word
	abandoned time.Time      // a write that began later may be under way
	reader    reader

	mu     sync.Mutex
	report *Report
	noKey  error                         // see stopForKey
	packs  map[stripe.ID]func() []*write // see readListed
}

func (s *salvage) run(ctx context.Context) (err error) {
	clock := s.clock(ctx)
	s.packs = make(map[stripe.ID]func() []*write)
	s.Catalog, s.abandoned, s.reader = s.Catalog.WithClock(clock), clock.Now().Add(-s.File.Timing.AbandonAfter), newReader(s.Cluster)
	if !s.DryRun {
		if s.hold, err = s.Catalog.Hold(ctx, s.group); err != nil {
			return err
		}
		defer s.hold.End()
	}
	if s.began, err = s.Catalog.Revision(ctx, s.group); err != nil {
		return err
	}
	nodes := census.Take(ctx, s.File.Sites, s.Via) // after which they obey no healer that has not seen the hold
	if err := nodes.Fits(s.File); err != nil {
		return err
	}
	s.nodes, s.report.SilentNodes = nodes, namesOf(nodes.Silent)
	if s.writeOnce, err = s.Catalog.WriteOnce(ctx); err != nil {
		return err
	}
	for _, t := range census.Testimonies(ctx, s.File.Sites, s.Via) {
		s.writeOnce = s.writeOnce.With(t.WriteOnce...)
	}
	m, err := clustermap.Load(ctx, s.Map)
	if err != nil {
		return err
	}
	s.volumes, s.clusterID = m.Volumes, m.Saved().Cluster
	blobs, err := s.unowned(ctx)
	if err != nil {
		return err
	}
	byKey, err := s.read(ctx, blobs)
	if err = cmp.Or(err, s.noKey); err != nil {
		return err
	}
	err = inParallel(ctx, "filling the catalog", s.Progress, keysAtOnce, slices.Collect(maps.Values(byKey)), s.settle)
	return cmp.Or(err, s.noKey)
}

// doubt needs the lock.
func (s *salvage) doubt(text string) {
	if !slices.Contains(s.report.Doubts, text) {
		s.report.Doubts = append(s.report.Doubts, text)
	}
}

func (s *salvage) inDoubt() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.report.Doubts) > 0 && !s.AcceptLoss || s.noKey != nil
}

func (s *salvage) count(n *int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*n++
}

// wasWriteOnce counts a bucket with Object Lock too.
func (s *salvage) wasWriteOnce(bucket string) bool {
	return s.writeOnce.HasAny(stripe.HashBucket(bucket))
}

// read gives the writes in some blobs that may be wanted.
func (s *salvage) read(ctx context.Context, blobs map[stripe.Blob][]source) (map[catalog.Name][]*write, error) {
	var ids []stripe.ID
	for _, sources := range blobs {
		for _, from := range sources {
			ids = append(ids, from.ID)
		}
	}
	released, err := s.Catalog.EverReleased(ctx, s.group, ids)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(released, func(id stripe.ID, _ bool) bool { return id.Blob().Shared() }) // that may have meant one part of several
	if len(s.writeOnce) == 0 {
		maps.DeleteFunc(blobs, func(_ stripe.Blob, sources []source) bool {
			return !slices.ContainsFunc(sources, func(from source) bool { return !released[from.ID] })
		})
	}
	byKey := make(map[catalog.Name][]*write)
	step := "reading the stripes that nothing refers to"
	return byKey, inParallel(ctx, step, s.Progress, readsAtOnce, slices.Collect(maps.Values(blobs)), func(ctx context.Context, blob []source) error {
		writes, err := s.reader.read(ctx, blob)
		// A dry run holds no erasing back, so what a client has deleted may have gone since it was listed.
		erased := func(from source) bool { return released[from.ID] && s.gone(ctx, from.volume, s.nodes, from.ID) }
		if err != nil && s.hold == nil && slices.ContainsFunc(blob, erased) {
			return ctx.Err()
		}
		s.noteRead(writes, err)
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, w := range writes {
			w.released = slices.ContainsFunc(w.extents, func(x stripe.Extent) bool { return released[x.Stripe] })
			if s.Catalog.Group(w.label.Bucket, w.label.Key) != s.group || w.label.Part < catalog.TracePart {
				s.report.Malformed++
			} else if s.wasWriteOnce(w.label.Bucket) || !w.released && !w.some(isDiscarded) {
				byKey[w.name()] = append(byKey[w.name()], w)
			}
		}
		return ctx.Err()
	})
}

func isDiscarded(s source) bool { return s.fate == catalog.Discarded }
func isSettled(s source) bool   { return s.fate != catalog.Unreferenced }

func (s *salvage) readBlob(ctx context.Context, blob []source) []*write {
	writes, err := s.reader.read(ctx, blob)
	s.noteRead(writes, err)
	return writes
}

// noteRead has a doubt if the read has failed.
func (s *salvage) noteRead(writes []*write, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noKey = cmp.Or(s.noKey, stopForKey(err))
	if err != nil {
		s.report.Unreadable++
	}
	if err != nil && s.report.Unreadable == 1 {
		s.doubt(fmt.Sprintf("some writes cannot be read (%v)", err))
	}
	for _, w := range writes {
		s.report.ReadBytes += w.size
	}
}

// settle decides about one key's writes.
func (s *salvage) settle(ctx context.Context, writes []*write) error {
	var uploads []string
	for _, w := range writes {
		if id := w.label.Upload; id != "" && !slices.Contains(uploads, id) {
			uploads = append(uploads, id)
		}
	}
	owners, err := s.Catalog.Owners(ctx, writes[0].name(), uploads)
	if err != nil {
		return err
	}
	for _, e := range owners {
		if err := s.follow(ctx, e, writes); err != nil {
			return err
		}
	}
	if writes, err = s.withoutVacated(ctx, writes); err != nil { // after the owners, so that none leaves between the two
		return err
	}
	all, reopened := slices.Clone(writes), make(map[string]bool)
	for _, e := range owners {
		if again, err := s.reopened(ctx, e, writes); err != nil {
			return err
		} else if again {
			all, reopened[e.Upload.ID] = append(all, s.readParts(ctx, e)...), true
		}
		if e.Object != nil && slices.Contains(uploads, e.Object.Upload) { // its trace says which of those parts it was made of
			all = append(all, s.readBlob(ctx, s.sourcesOf(e.Object.Trace))...)
		}
	}
	versions, malformed := assemble(all)
	for i, v := range versions {
		versions[i].reopened = reopened[v.Object.Upload]
	}
	for range malformed {
		s.count(&s.report.Malformed)
	}
	for _, e := range owners {
		if i := slices.IndexFunc(versions, func(v version) bool { return v.completes(e) }); i >= 0 {
			e.Parts = versions[i].Parts
		}
		if err := s.mend(ctx, e, writes); err != nil {
			return err
		}
		versions = slices.DeleteFunc(versions, func(v version) bool { return v.recordedAs(e) })
	}
	if err := s.rank(ctx, versions); err != nil {
		return err
	}
	for i, v := range versions {
		if err := s.place(ctx, v, owners, i == 0); err != nil {
			return err
		}
	}
	return nil
}

// withoutVacated does for the objects that have left a shared stripe what read does for released stripes.
func (s *salvage) withoutVacated(ctx context.Context, writes []*write) ([]*write, error) {
	firsts := make([]stripe.Extent, len(writes))
	for i, w := range writes {
		firsts[i] = w.extents[0]
	}
	vacated, err := s.Catalog.Vacated(ctx, firsts)
	for _, w := range writes {
		w.released = w.released || vacated[w.extents[0]]
	}
	return slices.DeleteFunc(writes, func(w *write) bool { return w.released && !s.wasWriteOnce(w.label.Bucket) }), err
}

// sourcesOf gives the stripes of a write that a record lists.
func (s *salvage) sourcesOf(extents []stripe.Extent) (blob []source) {
	for _, x := range extents {
		v := s.volumes[x.Volume]
		if v == nil {
			return nil
		}
		if e := (stripe.Entry{ID: x.Stripe, Length: x.PartSize * uint32(v.Code().Parts())}); e.Possible(v.Code()) {
			blob = append(blob, source{e, v, v.Everywhere(), v.Everywhere(), catalog.Alive})
		}
	}
	return blob
}

// mend gives a record its references back, if it lacks that of one of some writes.
func (s *salvage) mend(ctx context.Context, e catalog.Entry, writes []*write) error {
	lacks, err := s.lacksReference(ctx, e, writes)
	if !lacks {
		return err
	}
	mended := s.DryRun
	if !s.DryRun {
		mended, err = s.hold.Mend(ctx, e)
	}
	if mended {
		s.count(&s.report.Mended)
	}
	return err
}

// rank puts first the version that its key most likely had: the last to be committed, or else to be written. In a
// write-once bucket that is the first to be written.
func (s *salvage) rank(ctx context.Context, versions []version) (err error) {
	for i := range versions {
		if versions[i].committed, err = s.Catalog.CommittedAt(ctx, versions[i].last.extents[0]); err != nil {
			return err
		}
	}
	slices.SortFunc(versions, func(a, b version) int {
		byDate := b.last.time().Compare(a.last.time())
		if s.writeOnce.Has(stripe.HashBucket(a.Bucket)) {
			byDate = -byDate
		}
		return cmp.Or(cmp.Compare(b.committed, a.committed), a.last.flaws()-b.last.flaws(), byDate)
	})
	return nil
}

// place gives a version its key, if it is the best and nothing speaks against that, or else sets it aside.
func (s *salvage) place(ctx context.Context, v version, owners []catalog.Entry, best bool) (err error) {
	w := v.last
	if v.committed > s.began { // so it seemed ownerless only before its commit, or after a client had replaced it
		return nil
	}
	if v.committed == 0 && !w.released && !w.some(isSettled) && w.extents[0].Stripe.Blob().Time().After(s.abandoned) {
		s.count(&s.report.Recent)
		return nil
	}
	if needless, err := s.recordedElsewhere(ctx, v, owners); needless && !v.reopened || err != nil {
		return err
	}
	v.WasWriteOnce, v.Superseded = s.wasWriteOnce(v.Bucket), !best
	if v.WasWriteOnce || v.WasLocked {
		if v.Found, err = s.Catalog.Held(ctx, v.Found); err != nil {
			return err
		}
	}
	var current bool
	switch {
	case w.some(source.lackedByASite) || s.clusterID.Foreign(lineage.WriterOf(w.label)):
	case w.label.IfMatch && v.committed == 0: // an absent key cannot have met that
	case s.inDoubt():
		if vacant, err := s.Catalog.Vacant(ctx, v.Found); vacant || err != nil {
			return err
		}
	case s.DryRun:
		current, err = s.Catalog.Vacant(ctx, v.Found)
	default:
		current, err = s.hold.Revive(ctx, v.Found)
	}
	if err == nil && !current && !s.DryRun {
		err = s.hold.SetAside(ctx, v.Entry)
	}
	if current {
		s.count(&s.report.FromFragments)
	} else if err == nil {
		s.count(&s.report.SetAside)
	}
	return err
}
