package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/access"
)

const (
	blobsPerCall = maxOps / 3 // each takes two spans to read, and a nested transaction to bury
	spansPerCall = maxOps - maxGuards
	firstClaims  = 8  // of a blob, which are all of an image in parts
	settleRounds = 16 // each one lost is another healer's or a writer's progress
)

// Settle says which of these stripes are dead, and may be freed or skipped for ever. They come back
// in id order.
//
// A committed stripe that its owner still lists is alive, and finding that out crosses no link.
// Any other is recorded as dead, in a transaction that a late commit loses to. The exception is a
// blob that was never committed and was renewed after spareRenewedAfter, unless that is zero.
// A blob with a record that cannot be read is left alone. So is a stripe that the ledgers do not let the caller bury.
func (c *Catalog) Settle(ctx context.Context, ids []stripe.ID, spareRenewedAfter time.Time) ([]stripe.ID, error) {
	dead, _, err := c.settleSince(ctx, make([]int64, len(c.groups)), ids, spareRenewedAfter)
	return dead, err
}

// settleSince sees at least a revision of each group. spared are the stripes that the ledgers do not let the caller bury.
func (c *Catalog) settleSince(
	ctx context.Context, since []int64, ids []stripe.ID, spareRenewedAfter time.Time,
) (dead, spared []stripe.ID, _ error) {
	var mu sync.Mutex
	reading := newReaders()
	var settle func(context.Context, *group, batch) error
	settle = func(ctx context.Context, g *group, b batch) error {
		found, err := g.settle(ctx, since[g.id], b, spareRenewedAfter, reading)
		var refused []stripe.ID
		half := 0
		switch {
		case errors.Is(err, access.ErrSpared):
			refused, err = b.stripes(), nil
			half = len(refused) / 2
		case errors.Is(err, access.ErrRationed): // blobs are charged for as a whole
			refused, err = b.stripes(), nil
			half = len(batch{b.blobs[:len(b.blobs)/2], b.asked}.stripes())
		}
		if half > 0 { // the refusal does not say which one it is for
			if err := settle(ctx, g, batchOf(refused[:half])); err != nil {
				return err
			}
			return settle(ctx, g, batchOf(refused[half:]))
		}
		mu.Lock()
		defer mu.Unlock()
		dead, spared = append(dead, found...), append(spared, refused...)
		return err
	}
	ownerless, err := c.eachBatchAtOnce(ctx, ids, blobsPerCall, writesAtOnce, settle)
	if err != nil {
		return nil, nil, err
	}
	dead = append(dead, ownerless...)
	slices.SortFunc(dead, stripe.ID.Compare)
	return slices.Compact(dead), spared, nil
}

// Appraise says what Settle would find, and changes nothing. dead are the stripes that a tombstone or a floor already keeps
// from being committed. open are those that nothing owns now, but that only a burial would keep so. The rest are alive.
func (c *Catalog) Appraise(ctx context.Context, ids []stripe.ID) (dead, open []stripe.ID, _ error) {
	return c.appraiseSince(ctx, make([]int64, len(c.groups)), ids)
}

func (c *Catalog) appraiseSince(ctx context.Context, since []int64, ids []stripe.ID) (dead, open []stripe.ID, _ error) {
	var mu sync.Mutex
	ownerless, err := c.eachBatch(ctx, ids, blobsPerCall, func(ctx context.Context, g *group, b batch) error {
		histories, _, err := g.histories(ctx, since[g.id], b)
		unburied := func(h *history) bool {
			_, doomed := h.judge(b.asked[h.blob], time.Time{})
			return len(doomed) > 0
		}
		var floors []*keyValue
		if err == nil && slices.ContainsFunc(histories, unburied) { // this site's member may have yet to hear of their commits
			var latest snapshot
			if latest, err = g.read(ctx, linearizable, under(floorSpace)); err != nil {
				return err
			}
			floors = latest.all(0)
			histories, _, err = g.histories(ctx, latest.revision, b)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, h := range histories {
			buried, doomed := h.judge(b.asked[h.blob], time.Time{})
			if !passes(floors, h.blob) {
				buried, doomed = append(buried, doomed...), nil
			}
			for _, seq := range buried {
				dead = append(dead, h.blob.Stripe(seq))
			}
			for _, seq := range doomed {
				open = append(open, h.blob.Stripe(seq))
			}
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return append(dead, ownerless...), open, nil
}

// batch is some blobs of one group, and the stripes of each that were asked about.
type batch struct {
	blobs []stripe.Blob
	asked map[stripe.Blob][]uint16
}

func batchOf(ids []stripe.ID) batch {
	b := batch{asked: make(map[stripe.Blob][]uint16)}
	for _, id := range ids {
		if b.asked[id.Blob()] == nil {
			b.blobs = append(b.blobs, id.Blob())
		}
		b.asked[id.Blob()] = append(b.asked[id.Blob()], id.Seq())
	}
	return b
}

func (b batch) stripes() (ids []stripe.ID) {
	for _, blob := range b.blobs {
		for _, seq := range b.asked[blob] {
			ids = append(ids, blob.Stripe(seq))
		}
	}
	return ids
}

// eachBatch calls f, a few at once, on up to size blobs in the order of ids, but for reserved ones. It returns the ids that name
// a group which does not exist. Only a faulty node can have made those up, and no commit can ever name them.
func (c *Catalog) eachBatch(
	ctx context.Context, ids []stripe.ID, size int, f func(context.Context, *group, batch) error,
) (ownerless []stripe.ID, _ error) {
	return c.eachBatchAtOnce(ctx, ids, size, readsAtOnce, f)
}

func (c *Catalog) eachBatchAtOnce(
	ctx context.Context, ids []stripe.ID, size, atOnce int, f func(context.Context, *group, batch) error,
) (ownerless []stripe.ID, _ error) {
	asked := make(map[stripe.Blob][]uint16)
	byGroup := make([][]stripe.Blob, len(c.groups))
	for _, id := range slices.DeleteFunc(slices.Clone(ids), stripe.ID.Reserved) {
		b := id.Blob()
		if c.checkOwner(b) != nil {
			ownerless = append(ownerless, id)
			continue
		}
		if asked[b] == nil {
			byGroup[b.Group()] = append(byGroup[b.Group()], b)
		}
		asked[b] = append(asked[b], id.Seq())
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(atOnce)
	if len(ownerless) > 0 {
		all.Go(func() error { // the stamp confirms that there are no more groups than this process knows
			_, err := c.home().read(ctx, linearizable, one(stampKey))
			return err
		})
	}
	for i, blobs := range byGroup {
		for some := range slices.Chunk(blobs, size) {
			all.Go(func() error { return f(withReadCursor(ctx), c.groups[i], batch{some, asked}) })
		}
	}
	return ownerless, all.Wait()
}

func (c *Catalog) checkOwner(b stripe.Blob) error {
	if int(b.Group()) >= len(c.groups) {
		return fmt.Errorf("%w: blob %x belongs to group %d, but the cluster file has %d catalog groups",
			ErrInvalid, b, b.Group(), len(c.groups))
	}
	return nil
}

// history is what a group knows about one blob.
type history struct {
	blob    stripe.Blob
	buried  []uint16
	renewed time.Time
	claims  []claim
	garbled bool // its tombstone cannot be read
}

// claim is a reference, and the stripes of its blob that the owner still lists.
type claim struct {
	key     string
	blob    stripe.Blob
	owner   reference
	live    []uint16
	write   []stripe.Extent // those of its own write that the owner lists
	written int64           // the revision of its key

	orphan  bool // it is of a part whose key has outlived both its upload and its object
	garbled bool // it, or its owner's record, cannot be read
}

// judge splits the asked stripes that are not alive into those already buried and those to bury.
func (h *history) judge(asked []uint16, spareRenewedAfter time.Time) (buried, doomed []uint16) {
	for _, seq := range asked {
		switch {
		case h.fate(seq, spareRenewedAfter) == Alive:
		case slices.Contains(h.buried, seq):
			buried = append(buried, seq)
		default:
			doomed = append(doomed, seq)
		}
	}
	return buried, doomed
}

// bury adds to the blob's tombstone, unless a commit, a renewal or a burial came after revision. Those may have been
// forgotten since, but only after a floor had been raised past the blob.
func (h *history) bury(doomed []uint16, revision int64) clientv3.Op {
	marks := blobKey(markSpace, h.blob)
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(h.buried, doomed))))
	return clientv3.OpTxn([]clientv3.Cmp{
		unwrittenSince(under(marks), revision),
		unwrittenSince(under(blobKey(refSpace, h.blob)), revision),
		unwrittenSince(floorsFrom(h.blob), revision),
	}, []clientv3.Op{clientv3.OpPut(marks, encode(all))}, nil)
}

func (g *group) settle(
	ctx context.Context, since int64, b batch, spareRenewedAfter time.Time, reading readers,
) (dead []stripe.ID, err error) {
	blobs, asked := b.blobs, b.asked
	report := func(b stripe.Blob, seqs []uint16) {
		for _, seq := range seqs {
			dead = append(dead, b.Stripe(seq))
		}
	}
	for round := 0; round < settleRounds && len(blobs) > 0; round++ {
		end := reading.begin()
		histories, revision, err := g.unarchivedHistories(ctx, since, batch{blobs, asked})
		end()
		if err == nil { // before any burial, since repair takes even an unarchived tombstone to mean that the delete will last
			err = g.awaitArchiveUnlessAlive(ctx, histories, b)
		}
		if err != nil {
			return nil, err
		}
		var burials []clientv3.Op
		var doomed [][]uint16
		blobs = nil
		for _, h := range histories {
			buried, seqs := h.judge(asked[h.blob], spareRenewedAfter)
			report(h.blob, buried)
			if len(seqs) > 0 {
				blobs, doomed, burials = append(blobs, h.blob), append(doomed, seqs), append(burials, h.bury(seqs, revision))
			}
		}
		if len(burials) == 0 {
			break
		}
		r, err := g.write(ctx, txn{then: burials})
		if err != nil {
			return nil, err
		}
		var contested []stripe.Blob
		for i, b := range blobs {
			if r.Responses[i].GetResponseTxn().Succeeded {
				report(b, doomed[i])
			} else {
				contested = append(contested, b)
			}
		}
		blobs, since = contested, r.Header.Revision
	}
	if len(blobs) > 0 { // to leave them out would say that they are alive
		return nil, fmt.Errorf("%w: others kept changing %d blobs while they were being buried", ErrUnavailable, len(blobs))
	}
	return dead, nil
}

// histories reads the marks and references of a few blobs as of one revision, not before since. Of a blob that objects
// share, it reads only enough to find each asked stripe alive. They need not all have the same attempt at it, after a restore.
// It is for healers: see awaitArchive.
func (g *group) histories(ctx context.Context, since int64, b batch) ([]*history, int64, error) {
	histories, revision, err := g.unarchivedHistories(ctx, since, b)
	if err == nil {
		err = g.awaitArchiveUnlessAlive(ctx, histories, b)
	}
	return histories, revision, err
}

func (g *group) unarchivedHistories(ctx context.Context, since int64, b batch) ([]*history, int64, error) {
	return g.historiesUntil(access.Unarchived(ctx), since, b.blobs, b.aliveIn)
}

// aliveIn says that a history shows all its asked stripes to be alive.
func (b batch) aliveIn(h *history) bool {
	return !slices.ContainsFunc(b.asked[h.blob], func(seq uint16) bool { return h.fate(seq, time.Time{}) != Alive })
}

// awaitArchiveUnlessAlive need not wait for a commit that may yet be undone: that would only leave garbage, for the audit.
func (g *group) awaitArchiveUnlessAlive(ctx context.Context, histories []*history, b batch) error {
	if !slices.ContainsFunc(histories, func(h *history) bool { return !b.aliveIn(h) }) {
		return nil
	}
	return g.awaitArchive(ctx)
}

// wholeHistories has every claim.
func (g *group) wholeHistories(ctx context.Context, since int64, blobs []stripe.Blob) ([]*history, int64, error) {
	return g.historiesUntil(ctx, since, blobs, func(*history) bool { return false })
}

func (g *group) historiesUntil(ctx context.Context, since int64, blobs []stripe.Blob, enough func(*history) bool) ([]*history, int64, error) {
	var spans []span
	for _, b := range blobs {
		refs := under(blobKey(refSpace, b))
		refs.limit = firstClaims
		spans = append(spans, under(blobKey(markSpace, b)), refs)
	}
	seen, err := g.readSince(ctx, since, spans...)
	if err != nil {
		return nil, 0, err
	}
	histories := make([]*history, len(blobs))
	var claims []*claim
	var unfinished []*history
	for i, b := range blobs {
		histories[i] = decodeHistory(b, seen.all(2*i), seen.all(2*i+1))
		for j := range histories[i].claims {
			claims = append(claims, &histories[i].claims[j])
		}
		if seen.more(2*i + 1) {
			unfinished = append(unfinished, histories[i])
		}
	}
	// An owner read from before its reference was written would seem to have let go.
	err = g.askOwners(ctx, seen.revision, claims)
	for err == nil {
		if unfinished = slices.DeleteFunc(unfinished, enough); len(unfinished) == 0 {
			return histories, seen.revision, nil
		}
		unfinished, err = g.addClaims(ctx, seen.revision, unfinished)
	}
	return nil, 0, err
}

// addClaims reads the next references of some blobs, and gives those that have more. They may be later than the histories'
// revision, but then no burial applies.
func (g *group) addClaims(ctx context.Context, since int64, histories []*history) (unfinished []*history, _ error) {
	spans := make([]span, len(histories))
	for i, h := range histories {
		spans[i] = under(blobKey(refSpace, h.blob))
		spans[i].from, spans[i].limit = after(h.claims[len(h.claims)-1].key), spansPerCall
	}
	seen, err := g.readSince(ctx, since, spans...)
	if err != nil {
		return nil, err
	}
	var claims []*claim
	for i, h := range histories {
		known := len(h.claims)
		h.claims = append(h.claims, decodeHistory(h.blob, nil, seen.all(i)).claims...)
		for j := known; j < len(h.claims); j++ {
			claims = append(claims, &h.claims[j])
		}
		if seen.more(i) {
			unfinished = append(unfinished, h)
		}
	}
	return unfinished, g.askOwners(ctx, seen.revision, claims)
}

func decodeTombstone(kv *keyValue) ([]uint16, error) {
	if kv == nil {
		return nil, nil
	}
	return decode[[]uint16](kv.Value)
}

func decodeHistory(b stripe.Blob, marks, refs []*keyValue) *history {
	h := &history{blob: b}
	for _, kv := range marks {
		switch strings.TrimPrefix(string(kv.Key), blobKey(markSpace, b)) {
		case "":
			buried, err := decodeTombstone(kv)
			h.garbled = err != nil
			if err == nil {
				h.buried = buried
			}
		case renewalSuffix:
			at, _ := decode[int64](kv.Value) // an unreadable renewal spares nothing
			h.renewed = fromMillis(at)
		}
	}
	for _, kv := range refs {
		h.claims = append(h.claims, decodeClaim(kv))
	}
	return h
}

func decodeClaim(kv *keyValue) claim {
	owner, err := decode[reference](kv.Value)
	return claim{key: string(kv.Key), blob: blobOf(kv.Key), owner: owner, written: kv.ModRevision, garbled: err != nil}
}

// askOwners fills in each claim's live stripes.
func (g *group) askOwners(ctx context.Context, since int64, claims []*claim) error {
	for len(claims) > 0 {
		n, spans := 0, 0
		for ; n < len(claims) && spans+len(claims[n].owner.records()) <= spansPerCall; n++ {
			spans += len(claims[n].owner.records())
		}
		if err := g.askOwnersAtOnce(ctx, since, claims[:n]); err != nil {
			return err
		}
		claims = claims[n:]
	}
	return nil
}

// records are those that may list the owner's stripes. They must be read at one revision.
func (r reference) records() []span {
	if r.Upload == "" {
		return []span{one(objectKey(r.Bucket, r.Key))}
	}
	return []span{one(objectKey(r.Bucket, r.Key)), one(uploadKey(r.Bucket, r.Key, r.Upload)), one(partKey(r.Upload, int(r.Part)))}
}

func (g *group) askOwnersAtOnce(ctx context.Context, since int64, claims []*claim) error {
	var spans []span
	starts := make([]int, len(claims))
	for i, c := range claims {
		starts[i], spans = len(spans), append(spans, c.owner.records()...)
	}
	seen, err := g.readSince(ctx, since, spans...)
	if err != nil {
		return err
	}
	// A version's record may leave o, but never v. So it is safe to look there later, and only for what is not found alive.
	var names []Name
	var asking []int
	var records []*keyValue
	for i, c := range claims {
		own := seen.from(starts[i])
		current := own.first(0)
		if id := identityOf(current.GetValue()).Version; id != "" && !slices.Contains(c.owner.versions(), id) {
			current = nil // it is another version, though it may share the stripe
		}
		c.hear(current, own)
		if len(c.live) == 0 && !c.garbled && c.owner.Bucket != "" {
			for _, id := range c.owner.versions() {
				names = append(names, Name{Bucket: c.owner.Bucket, Key: c.owner.Key, Version: id})
				asking, records = append(asking, i), append(records, current)
			}
		}
	}
	if _, err := g.findVersions(ctx, seen.revision, names, records); err != nil {
		return err
	}
	for j, i := range asking {
		if c := claims[i]; records[j] != nil && len(c.live) == 0 {
			orphan := c.orphan
			c.hear(records[j], seen.from(starts[i]))
			c.orphan = c.orphan && orphan
		}
	}
	return nil
}

// versions gives the ids that the owner may have.
func (r reference) versions() []string {
	switch {
	case r.Version != "":
		return []string{r.Version}
	case r.Upload != "":
		return []string{r.Upload, NullVersion}
	}
	return []string{NullVersion}
}

// hear fills in the claim as if record were its owner's.
func (c *claim) hear(record *keyValue, seen snapshot) {
	extents, err := c.owner.extents(record, seen)
	c.garbled = c.garbled || err != nil
	c.orphan = !c.garbled && c.owner.outlived(record, seen)
	live := make(map[uint16]bool)
	for _, e := range extents {
		if e.Stripe.Blob() == c.blob {
			live[e.Stripe.Seq()] = true
		}
		if refersTo(c.key, e) {
			c.write = append(c.write, e)
		}
	}
	c.live = slices.Collect(maps.Keys(live))
}

// extents returns what the owner lists now, given its object and, for a part, its upload and part.
func (r reference) extents(record *keyValue, seen snapshot) ([]stripe.Extent, error) {
	o, err := decodeObject(r.Key, record)
	if err != nil {
		return nil, err
	}
	if r.Upload != "" && seen.first(2) != nil {
		chosen := o != nil && o.Upload == r.Upload && o.hasPart(int(r.Part))
		if chosen || seen.first(1) != nil {
			p, err := decodePart(seen.first(2))
			return p.Extents, err
		}
	}
	if o == nil {
		return nil, nil
	}
	return slices.Concat(o.Extents, o.Trace), nil
}

// outlived is given the same records. What it says stays true, unless a restore comes.
func (r reference) outlived(record *keyValue, seen snapshot) bool {
	if r.Upload == "" || seen.first(1) != nil || seen.first(2) == nil {
		return false
	}
	o, err := decodeObject(r.Key, record)
	return err == nil && (o == nil || o.Upload != r.Upload)
}

// Renew says that a long write is still going. A write that is silent for hours is given up.
func (c *Catalog) Renew(ctx context.Context, b stripe.Blob) error {
	if err := c.checkOwner(b); err != nil {
		return err
	}
	renewal := clientv3.OpPut(blobKey(markSpace, b)+renewalSuffix, encode(c.now().UnixMilli()))
	return c.groups[b.Group()].writeAll(ctx, []clientv3.Op{renewal})
}
