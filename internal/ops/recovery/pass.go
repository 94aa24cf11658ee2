package recovery

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// pass restores one catalog group. It keeps the ids of the group's stripes in memory, but of the records only
// those that may change.
type pass struct {
	*restore
	group
	id   stripe.Group
	live catalog.Contents // if the group is behind

	news       map[name]*news     // by key: all that is known apart from the records that the group starts from
	writeOnce  map[string]bool    // by bucket
	buckets    map[string]bool    // of the objects that the group has
	lacking    map[name][]writeID // for each of the backup's objects that is not on the nodes, the writes that it lacks
	found      byOrigin           // in the fragments
	open       []catalog.Entry    // the uploads that it starts from, with those of their parts that are on the nodes
	were       []catalog.Entry    // the uploads as the group has them
	gone       []name             // the group's objects whose records may not stand as they are
	offered    []catalog.Entry    // the backup's objects that the group, if it is behind, does not have
	unfreed    []stripe.Ref       // the stripes that only the backup has as released, and that the nodes still hold
	openThen   map[string]bool    // the backup's uploads, if the group is behind
	savedLives map[string]int64   // of the backup's buckets
	torn       map[string]bool    // the uploads that made objects whose records lack parts
	recent     map[writeID]bool   // the backup's writes that may be read again

	savedLocked map[string]bool // the backup's write-once buckets
	unseen      []catalog.Entry // the records whose stripes are missing, with nothing on the nodes' lists to say why
	verdicts    verdicts
	horizons    horizons
}

func newPass(r *restore, id stripe.Group) *pass {
	p := &pass{
		restore: r, group: r.catalog()[id], id: id, live: r.Catalog.ContentsBehindFence(id),
		writeOnce: make(map[string]bool), buckets: make(map[string]bool), recent: make(map[writeID]bool),
		openThen: make(map[string]bool), torn: make(map[string]bool), savedLives: make(map[string]int64),
		savedLocked: make(map[string]bool), lacking: make(map[name][]writeID),
	}
	for _, b := range r.header.Buckets {
		p.writeOnce[b.Name], p.savedLocked[b.Name], p.savedLives[b.Name] = b.WriteOnce, b.WriteOnce, b.Created.UnixMilli()
	}
	return p
}

// run decides everything before it changes any record.
func (p *pass) run(ctx context.Context, into target) error {
	p.horizons = p.horizonsOf(p.id)
	if err := p.listStripes(ctx, p.id, p.horizons, p.savedAt); err != nil {
		return err
	}
	if err := p.survey(ctx); err != nil {
		return err
	}
	if err := p.collect(ctx); err != nil {
		return err
	}
	if err := p.sure(); err != nil {
		return err
	}
	if err := p.merge(ctx, into); err != nil {
		return err
	}
	if err := into.Flush(ctx); err != nil {
		return err
	}
	return into.Release(ctx, p.unfreed) // or the next restore would take what was deleted for lost
}

// survey finds which of the stripes the group and the backup account for.
func (p *pass) survey(ctx context.Context) (err error) {
	for _, g := range []catalog.Contents{p.Catalog.ContentsBehindFence(0), p.live} { // the first has the buckets' own records
		if err := g.WriteOnce(ctx, func(bucket string) { p.writeOnce[bucket] = true }); err != nil {
			return err
		}
	}
	if p.behind {
		if err := p.surveyLive(ctx); err != nil {
			return err
		}
	}
	if err := p.backup.Read(p.id, p.takeSaved); err != nil {
		return err
	}
	// The backup may be older than the group, and have what was deleted since.
	p.offered, err = undecided(ctx, p, p.offered, func(e catalog.Entry) stripe.Extent { return last(e.Writes()).Extents[0] })
	for _, e := range p.offered {
		p.claim(e, true)
	}
	return err
}

func (p *pass) surveyLive(ctx context.Context) error {
	if err := p.live.Released(ctx, p.release); err != nil {
		return err
	}
	return p.live.Export(ctx, func(e catalog.Entry) error {
		p.claim(e, false)
		if e.Upload != nil {
			p.were = append(p.were, e)
			p.reopen(e)
			return nil
		}
		p.report.Kept++
		if !e.LacksParts() && p.stock.has(e.Extents()) && !p.stock.onlyLeftovers(e.Extents()) && !p.recordOutlived(e, true) {
			p.buckets[e.Bucket] = true
		} else {
			p.gone = append(p.gone, nameOf(e))
		}
		p.Progress("reading a group that is behind", p.report.Kept, 0)
		return nil
	})
}

func last[T any](list []T) T { return list[len(list)-1] }

// undecided drops the items whose write a group that is behind had already committed or refused.
func undecided[T any](ctx context.Context, p *pass, items []T, first func(T) stripe.Extent) (open []T, _ error) {
	if !p.behind {
		return items, nil
	}
	firsts := make([]stripe.Extent, len(items))
	for i, item := range items {
		firsts[i] = first(item)
	}
	decided, err := p.live.Decided(ctx, firsts)
	for i, is := range decided {
		if !is {
			open = append(open, items[i])
		}
	}
	return open, err
}

// isRecent says that only some of a blob's writes may be among the records that the group starts from.
func (p *pass) isRecent(b stripe.Blob) bool { return b.Time().After(p.savedAt.Add(-recentFor)) }

// mayBeForged says that the group's word is not enough to give up what a bucket holds.
func (p *pass) mayBeForged(bucket string) bool {
	return p.named && p.everWriteOnce.HasAny(stripe.HashBucket(bucket))
}

func (p *pass) release(refs []stripe.Ref) error {
	for _, ref := range refs {
		if l := p.stock.find(ref.ID, ref.Volume); l != nil {
			l.released = true
		} else if !p.named || len(p.everWriteOnce) == 0 { // or else the release may be forged
			p.stock.excuse(ref)
		}
	}
	return nil
}

// claim marks the stripes that an entry names.
func (p *pass) claim(e catalog.Entry, ofBackup bool) {
	if e.LacksParts() { // it is read again, and put together from its trace
		p.torn[e.UploadID()] = true
		return
	}
	for _, x := range e.Extents() {
		if l := p.stock.find(x.Stripe, x.Volume); l != nil {
			l.claimed, l.complete = true, l.complete || e.Object != nil
			if ofBackup && p.isRecent(x.Stripe.Blob()) {
				p.recent[idOf(x)] = true
			}
		}
	}
	// One write that was freed proves nothing of the others, since it may have been recoded.
	if slices.ContainsFunc(writesOf(e), func(extents []stripe.Extent) bool { return p.stock.presenceOf(extents) == unseen }) {
		p.unseen = append(p.unseen, e)
	}
}

const ifMisplaced = "If nodes have come back that were replaced, stop those. If none have, the map may be forged: add --group map"

// doubtMissing has doubts about what was acknowledged and is not seen, unless a verdict has replaced it.
func (p *pass) doubtMissing() {
	disputed := func(x stripe.Extent) bool { return p.stock[x.Volume] != nil && p.stock[x.Volume].disputed }
	if slices.ContainsFunc(p.unseen, func(e catalog.Entry) bool { return !p.replaced(e) && slices.ContainsFunc(e.Extents(), disputed) }) {
		p.doubt("some objects that have a record are on other nodes than the cluster map says, and nothing shows that they were deleted. " + ifMisplaced)
	}
	var doubtful int
	for _, s := range p.stock {
		// Former holders keep verdicts that have been freed since, but only from before the sites' horizons.
		hidden := !s.strayVerdict.IsZero() && !p.horizons.mayHaveFreed(s.strayVerdict)
		if !p.sound && (hidden || s.misplaced) {
			p.doubt("a volume is on other nodes than the cluster map says. " + ifMisplaced)
		}
		doubtful += len(slices.DeleteFunc(s.doubtful, func(id stripe.ID) bool { return p.verdicts.released[id.Blob()] }))
	}
	if doubtful > 0 {
		p.doubt("%d stripes cannot be decoded without %s", doubtful, p.unheard())
	}
	if slices.ContainsFunc(p.unseen, func(e catalog.Entry) bool { return !p.replaced(e) }) {
		p.doubt("some objects that have a record cannot be decoded without %s, and nothing shows that they were deleted", p.unheard())
	}
	for _, v := range p.verdicts.last {
		if v.lacked && v.Kind == catalog.Committed && p.found[idOf(*v.Write)] == nil && p.stock.presence(*v.Write) == unseen {
			p.doubt("some objects that were acknowledged cannot be decoded without %s", p.unheard())
		}
	}
}

func writesOf(e catalog.Entry) (all [][]stripe.Extent) {
	if e.Upload != nil {
		for _, part := range e.Parts {
			all = append(all, part.Extents)
		}
		return all
	}
	for _, w := range e.Writes() {
		all = append(all, w.Extents)
	}
	return all
}

// keeps says that a record stays although its stripes cannot all be decoded. A sound group has lost no delete. Any other
// gives up what was freed, and what the operator has accepted to lose.
func (p *pass) keeps(extents []stripe.Extent) bool {
	is := p.stock.presenceOf(extents)
	return p.sound || is == present || is == halfFreed
}

func (p *pass) reopen(e catalog.Entry) {
	if p.recordOutlived(e, p.behind) {
		return
	}
	e.Parts = slices.DeleteFunc(slices.Clone(e.Parts), func(part catalog.Part) bool { return !p.keeps(part.Extents) })
	p.open = append(p.open, e)
}

// takeSaved takes in an item of the backup.
func (p *pass) takeSaved(i backup.Item) error {
	if i.Entry == nil {
		for _, ref := range i.Released {
			if l := p.stock.find(ref.ID, ref.Volume); l != nil && !l.released {
				p.unfreed = append(p.unfreed, ref)
			}
		}
		return p.release(i.Released)
	}
	switch e, extents := *i.Entry, i.Entry.Extents(); {
	case p.behind && e.Upload != nil:
		p.openThen[e.Upload.ID] = true
		for _, x := range extents { // the log is only a hint, and the record says that they were in use
			if l := p.stock.find(x.Stripe, x.Volume); l != nil {
				l.released = false
			}
		}
	case p.behind:
		unclaimed := func(x stripe.Extent) bool { return !p.stock.find(x.Stripe, x.Volume).claimed }
		if !e.LacksParts() && p.stock.has(extents) && !p.stock.onlyLeftovers(extents) && slices.ContainsFunc(extents, unclaimed) {
			p.offered = append(p.offered, e)
		}
	case e.Upload != nil:
		p.claim(e, true)
		p.reopen(e)
	default:
		p.claim(e, true)
		p.saved++
		if !p.stock.has(extents) {
			var lacks []writeID
			for _, w := range e.Writes() {
				if !p.stock.has(w.Extents) {
					lacks = append(lacks, idOf(w.Extents[0]))
				}
			}
			p.lacking[nameOf(e)] = lacks
		}
		p.Progress("reading the backup", p.saved, 0)
	}
	return nil
}

// collect makes the news.
func (p *pass) collect(ctx context.Context) error {
	writes, err := p.scan(ctx)
	if err == nil {
		err = p.hearVerdicts(ctx, writes)
	}
	if err == nil {
		writes, err = p.stillOpen(ctx, p.dropDeleted(writes))
	}
	if err == nil {
		err = p.disownSuperseded(ctx, writes)
	}
	if err != nil {
		return err
	}
	p.obey(writes)
	p.disownUnsaved(writes)
	found := len(writes)
	writes = slices.DeleteFunc(writes, p.missedTheMap)
	p.report.Malformed += found - len(writes)
	for _, w := range writes {
		w.disowned = w.disowned || p.outlived(w.label.Bucket, w.label.Life, w.time())
		w.disowned = w.disowned || p.clusterID.Foreign(lineage.WriterOf(w.label)) // a disk of an earlier cluster
		// A release names a whole stripe, so while an upload was open it may have meant a sibling of this part.
		w.released = w.released && !(p.openThen[w.label.Upload] && w.extents[0].Stripe.Blob().Shared())
	}
	p.found = distinct(writes)
	p.doubtMissing()
	for key, lacks := range p.lacking {
		if !p.found.hasAll(lacks) && !p.verdicts.last[key].lacked {
			p.missing++
		}
	}
	p.reopenBegun(writes)
	if p.news, err = digest(slices.Collect(maps.Values(p.found)), p.open, p.verdicts.replaced); err != nil {
		p.doubt("some writes make no sense (%v)", err)
	}
	p.settleUploads()
	for _, e := range p.offered {
		p.relocate(about(p.news, nameOf(e)), &e)
		about(p.news, nameOf(e)).offer(e, p.recordOutlived(e, false))
	}
	for _, e := range p.were {
		n := about(p.news, nameOf(e))
		n.were = append(n.were, e)
	}
	for _, key := range p.gone {
		about(p.news, key)
	}
	for key, v := range p.verdicts.last {
		if v.lacked {
			about(p.news, key)
		}
	}
	if !p.behind || p.sound || len(p.verdicts.asideWrites)+len(p.verdicts.asideUploads) == 0 {
		return nil
	}
	return p.live.Export(ctx, func(e catalog.Entry) error { // such a verdict does not say whose the version was
		if p.verdicts.setAside(e) {
			about(p.news, nameOf(e))
		}
		return nil
	})
}

// missedTheMap says that a write was cut short in a volume which a sound map lacks, so that no gateway could read it. A
// gateway that still has a lost map can leave one on the nodes that were off during that map's restore.
func (p *pass) missedTheMap(w *write) bool {
	unmapped := func(x stripe.Extent) bool { return p.stock[x.Volume] != nil && p.stock[x.Volume].unrecorded }
	return p.mapIsSound() && slices.ContainsFunc(w.extents, unmapped) && w.lacks > 0 && w.label.Saw != nil && !w.committed
}

// stillOpen drops the writes that a group which is behind had decided. But if nothing says what became of one, it is
// what the healers hold as unreferenced: the group may have lost its record.
func (p *pass) stillOpen(ctx context.Context, writes []*write) ([]*write, error) {
	open, err := undecided(ctx, p, writes, func(w *write) stripe.Extent { return w.extents[0] })
	isOpen := make(map[*write]bool, len(open))
	for _, w := range open {
		isOpen[w] = true
	}
	for _, w := range writes {
		if x := w.extents[0]; !isOpen[w] && !w.released && !p.stock.find(x.Stripe, x.Volume).claimed {
			w.disowned, open = true, append(open, w)
		}
	}
	return open, err
}

// scan reads the writes that the records lack.
func (p *pass) scan(ctx context.Context) (writes []*write, _ error) {
	distrusted := func(stripe.Blob) bool { return p.named && len(p.everWriteOnce) > 0 || len(p.torn) > 0 }
	blobs := slices.Collect(maps.Values(p.stock.unknown(p.isRecent, distrusted)))
	err := p.readAll(ctx, "reading what the records lack", blobs, func(w *write) {
		w.lacks, w.torn = p.stock.lacks(w.extents), p.stock.some(w.extents, isTorn)
		distrust := p.mayBeForged(w.label.Bucket) || p.torn[w.label.Upload]
		for _, x := range w.extents {
			l := p.stock.find(x.Stripe, x.Volume)
			w.released, w.leftover = w.released || l.released && !distrust, l.leftover
		}
		if p.Catalog.Group(w.label.Bucket, w.label.Key) != p.id || w.label.Part < catalog.TracePart {
			p.report.Malformed++
		} else if !p.recent[idOf(w.extents[0])] {
			writes = append(writes, w)
		}
	})
	return writes, err
}

// readAll visits the writes in some blobs, one at a time. It has a doubt if any cannot be read.
func (p *pass) readAll(ctx context.Context, step string, blobs [][]source, visit func(*write)) error {
	earlier := openReadings(p.Resume, p.name)
	defer earlier.close()
	reader := newReader(p.Cluster, &p.stalls)
	var mu sync.Mutex
	var failure error
	read := func(ctx context.Context, blob []source) (err error) {
		found, known := earlier.get(blob)
		if !known {
			if found, err = reader.read(ctx, blob); err == nil {
				earlier.add(blob, found)
			}
		}
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			p.report.Unreadable, failure = p.report.Unreadable+1, err
		}
		for _, w := range found {
			if !known && w.label.Part != catalog.VerdictPart {
				p.report.ReadBytes += w.size
			}
			visit(w)
		}
		return ctx.Err()
	}
	err := inParallel(ctx, step, p.Progress, readsAtOnce, blobs, read)
	if failure != nil {
		p.doubt("%d writes cannot be read (%v)", p.report.Unreadable, failure)
	}
	return err
}
