package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// change is one write on behalf of a client, to be applied at most once.
type change struct {
	group   *group
	bucket  string          // must be open; empty if the change does not need it
	key     string          // whose version it replaces or amends, if any
	aborts  Name            // the upload's, if it is an abort, which needs no bucket
	owner   reference       // of the extents
	extents []stripe.Extent // newly written, if any
	reads   []span
	guess   *snapshot // if set, stands in for the first read
	since   int64     // the first read sees at least this revision
	record  string    // the key that it writes or deletes. Needed with extents or release

	// release, if set, logs the stripes of a version of the record. The transaction does that for the version that
	// decide saw, and begins with the operation that replaces it. If that was another, apply logs it afterwards.
	release func(old *keyValue) []clientv3.Op

	// decide makes the transaction from what was read, or refuses. What it is shown may be stale,
	// so the transaction must check whatever it relies on.
	decide func(ctx context.Context, b bucketRecord, seen snapshot) (txn, error)

	// version, if set, gives the owner's id after each decide. That differs between tries only if the bucket's copy has
	// changed, and then no earlier try can apply.
	version func() string

	blob    stripe.Blob
	receipt string
	sent    []string  // the values that its transactions would give the record
	copied  *keyValue // the bucket's copy that its last try saw
	waited  bool      // for a delete of the bucket
}

// The spans that every change reads before its own.
const (
	seenReceipt = iota
	seenFloor
	seenTombstone
	seenBucket
	seenOwn
)

// apply guesses the state by a local read, and sends a transaction that checks the guess. If the
// guess was wrong, that same call brings back the truth for the next try.
func (c *Catalog) apply(ctx context.Context, ch change) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	if err := ch.identify(ctx, c); err != nil {
		return err
	}
	g, spans := ch.group, ch.spans()
	if err := g.separateKey(ctx, cmp.Or(ch.aborts, Name{Bucket: ch.bucket, Key: cmp.Or(ch.key, ch.owner.Key)})); err != nil {
		return err
	}
	seen, err := ch.firstGuess(ctx)
	var inDoubt bool // some transaction went unanswered
	for err == nil || errors.Is(err, errUndone) {
		if err != nil {
			readCursorIn(ctx).restart(access.ReadPosition{})
			seen, err = g.read(ctx, linearizable, spans...)
			continue
		}
		switch receipt := seen.first(seenReceipt); {
		case receipt == nil:
		case !inDoubt:
			return errRecordedByAnother
		case !ch.owns(receipt):
			return ErrAbandoned
		default:
			return ch.recognise(ctx, receipt)
		}
		var t txn
		t, err = c.prepare(ctx, &ch, seen)
		if errors.Is(err, errReread) || (isRefusal(err) && seen.how == local) {
			seen, err = g.read(ctx, linearizable, spans...)
			continue
		}
		if err != nil {
			continue
		}
		own := len(t.otherwise)
		t.otherwise, t.wanted, t.author = append(t.otherwise, gets(linearizable, spans)...), wantedIn(ctx), authorIn(ctx)
		r, lost, sendErr := g.send(ctx, t)
		inDoubt, err = inDoubt || lost, sendErr
		if err == nil && r.Succeeded {
			ch.releaseSurprise(ctx, r, seen)
			return nil
		} else if err == nil && t.instead != nil && r.Responses[0].GetResponseTxn().Succeeded {
			return nil
		} else if err == nil {
			seen = snapshotOf(r, linearizable).from(own)
		}
	}
	if inDoubt {
		return ch.cancel(ctx, err)
	}
	return err
}

// A restore records the writes that it finds on the nodes, those under way too, with the reference that their commit
// would have left. What it found may be an attempt that then failed, and lacks a site's fragments.
var errRecordedByAnother = fmt.Errorf("%w: a restore has recorded this write while it was under way", ErrUnknown)

// owns says that a receipt, which may be nil, names this change's owner.
func (ch *change) owns(receipt *keyValue) bool {
	return string(receipt.GetValue()) == encode(ch.owner) || ch.wrote(receipt)
}

// wrote says that no restore can have written it. That needs no history, which a ledger loses when it restarts.
func (ch *change) wrote(receipt *keyValue) bool {
	own := ch.owner
	own.Committed = true
	return string(receipt.GetValue()) == encode(own)
}

// recognise is for a change whose receipt is there although no answer said so. It looks back at the transaction
// that wrote the receipt, to see whether that was this change's own, and what it replaced.
func (ch *change) recognise(ctx context.Context, receipt *keyValue) error {
	err := ch.lookBack(ctx, receipt)
	if errors.Is(err, ErrUnavailable) {
		ch.postpone()
		if len(ch.extents) > 0 && !ch.wrote(receipt) && !ch.isCurrent(ctx) {
			return unknown(err)
		}
	} else if err != nil {
		return err
	}
	return nil
}

// isCurrent says that the record is now as this change would have left it. Nor does that need history.
func (ch *change) isCurrent(ctx context.Context) bool {
	seen, err := ch.group.read(ctx, linearizable, one(ch.record))
	return err == nil && slices.Contains(ch.sent, string(seen.first(0).GetValue()))
}

func (ch *change) lookBack(ctx context.Context, receipt *keyValue) error {
	if ch.record == "" {
		return nil
	}
	at := receipt.CreateRevision
	seen, err := ch.group.read(ctx, linearizable, span{from: ch.record, at: at}, span{from: ch.record, at: at - 1})
	if err != nil {
		return err
	}
	if ch.wrote(receipt) && seen.first(0).GetModRevision() != at { // it was absorbed, and replaced nothing
		return nil
	}
	if len(ch.extents) > 0 && !slices.Contains(ch.sent, string(seen.first(0).GetValue())) {
		return errRecordedByAnother
	}
	ch.logReplaced(ctx, seen.first(1))
	return nil
}

// releaseSurprise logs what a transaction replaced, unless that was the version which it had seen.
func (ch *change) releaseSurprise(ctx context.Context, r *clientv3.TxnResponse, seen snapshot) {
	replaced := r.Responses[0].GetResponsePut().GetPrevKv()
	if deleted := r.Responses[0].GetResponseDeleteRange().GetPrevKvs(); len(deleted) > 0 {
		replaced = deleted[0]
	}
	at := slices.Index(ch.reads, one(ch.record))
	if at >= 0 && replaced.GetModRevision() != seen.first(seenOwn+at).GetModRevision() {
		ch.logReplaced(ctx, replaced)
	}
}

func (ch *change) logReplaced(ctx context.Context, replaced *keyValue) {
	if ch.release != nil && ch.group.writeAll(ctx, ch.release(replaced)) != nil {
		ch.postpone()
	}
}

// postpone leaves it to Watch to find what the change replaced, if it applied.
func (ch *change) postpone() {
	if ch.release != nil {
		ch.group.memory.unsettled.add(mostUnsettled, new(*ch))
	}
}

// followUp finishes the postponed changes. One that is behind the floor is left to the audit, since a restore
// may have brought back what it replaced.
func (g *group) followUp(ctx context.Context) {
	changes := g.memory.unsettled.take()
	for i, ch := range changes {
		seen, err := g.read(ctx, linearizable, one(ch.receipt), floorsFrom(ch.blob))
		if err != nil {
			g.memory.unsettled.add(mostUnsettled, changes[i:]...)
			return
		}
		if receipt := seen.first(0); seen.first(1) == nil && ch.owns(receipt) {
			_ = ch.lookBack(ctx, receipt) // which fails for good once the ledgers have dropped that revision
		}
	}
}

func (ch *change) firstGuess(ctx context.Context) (snapshot, error) {
	if ch.guess != nil {
		readCursorIn(ctx).restart(ch.guess.position)
		return *ch.guess, nil
	}
	return ch.group.readSince(access.Unarchived(ctx), ch.since, ch.spans()...)
}

// errReread says that the state was put right, and should be read again.
var errReread = errors.New("read again")

func isRefusal(err error) bool { return err != nil && !errors.Is(err, ErrUnavailable) }

// identify chooses the change's receipt. With stripes, their reference serves as one.
func (ch *change) identify(ctx context.Context, c *Catalog) (err error) {
	if len(ch.extents) == 0 {
		ch.blob, err = c.NewBlob(ctx, ch.group.id)
		ch.receipt, ch.owner = blobKey(markSpace, ch.blob)+receiptSuffix, reference{Key: "done"}
		return err
	}
	ch.blob, ch.receipt = ch.extents[0].Stripe.Blob(), refKey(ch.extents[0])
	foreign := func(e stripe.Extent) bool { return e.Stripe.Blob() != ch.blob }
	if ch.blob.Group() != ch.group.id || slices.ContainsFunc(ch.extents, foreign) {
		return fmt.Errorf("%w: the extents must be of one blob, owned by group %d", ErrInvalid, ch.group.id)
	}
	return nil
}

// floorsFrom is where a floor that refuses a change with this blob would be.
func floorsFrom(b stripe.Blob) span {
	return span{from: blobKey(floorSpace, b), to: beyond(floorSpace)}
}

func (ch *change) spans() []span {
	common := []span{
		seenReceipt:   one(ch.receipt),
		seenFloor:     floorsFrom(ch.blob),
		seenTombstone: one(blobKey(markSpace, ch.blob)),
		seenBucket:    one(copySpace + ch.bucket),
	}
	return append(common, ch.reads...)
}

// firstTime holds if the change has not applied, and its receipt cannot have been forgotten.
func (ch *change) firstTime() []clientv3.Cmp {
	return []clientv3.Cmp{unchanged(ch.receipt, nil), unwrittenSince(floorsFrom(ch.blob), 0)}
}

// prepare adds what every change must check to the change's own transaction.
func (c *Catalog) prepare(ctx context.Context, ch *change, seen snapshot) (txn, error) {
	dead, err := decodeTombstone(seen.first(seenTombstone))
	if err != nil {
		return txn{}, err
	}
	isDead := func(e stripe.Extent) bool { return slices.Contains(dead, e.Stripe.Seq()) }
	for _, floor := range seen.all(seenFloor) {
		ch.group.floor.Store(blobOf(floor.Key).Time().UnixMilli())
	}
	if !passes(seen.all(seenFloor), ch.blob) || slices.ContainsFunc(ch.extents, isDead) {
		return txn{}, ErrAbandoned
	}
	b, err := decodeBucket(seen.first(seenBucket))
	if err != nil {
		return txn{}, err
	}
	if ch.bucket != "" && b.State != open {
		switch {
		case seen.how == local:
		case b.State == closing && !ch.waited:
			ch.waited, err = true, c.awaitDelete(ctx, ch.bucket)
		default:
			err = c.openCopy(ctx, ch.group, ch.bucket)
		}
		if err == nil {
			err = errReread
		}
		return txn{}, err
	}
	t, err := ch.decide(ctx, b, seen.from(seenOwn))
	if ch.version != nil && len(ch.extents) > 0 {
		ch.owner.Version = ch.version()
	}
	for _, op := range t.then {
		if op.IsPut() && string(op.KeyBytes()) == ch.record {
			ch.sent = append(ch.sent, string(op.ValueBytes()))
		}
	}
	if ch.lostToSetting(seen.first(seenBucket)) {
		t.otherwise = append(t.otherwise, c.openBucketRound(ch.bucket))
	}
	if t.otherwise != nil { // a late copy must leave nothing behind
		t.otherwise = []clientv3.Op{clientv3.OpTxn(ch.firstTime(), t.otherwise, nil)}
	}
	floors := passFloors(seen.all(seenFloor), ch.blob)
	allowed := append(floors.when,
		unchanged(ch.receipt, nil),
		unchanged(blobKey(markSpace, ch.blob), seen.first(seenTombstone)),
		unchanged(copySpace+ch.bucket, seen.first(seenBucket)))
	receipt := ch.owner
	receipt.Committed = len(ch.extents) > 0
	done := append(ch.putReceipt(encode(receipt)), floors.then...)
	t.when = append(t.when, allowed...)
	t.then = slices.Concat(t.then, done, c.occupy(ch.owner.Bucket, ch.extents, t.then))
	if other := t.instead; other != nil {
		t.otherwise = []clientv3.Op{clientv3.OpTxn(append(other.when, allowed...), append(other.then, done...), t.otherwise)}
	}
	return t, err
}

// putReceipt lists a reference, so that any number of them can be gone through when they are to be bundled.
func (ch *change) putReceipt(value string) []clientv3.Op {
	if len(ch.extents) > 0 {
		return ch.group.putListed(ch.receipt, value)
	}
	return []clientv3.Op{clientv3.OpPut(ch.receipt, value)}
}

// cancel makes sure that an unanswered transaction never applies, so that the refusal stays true.
// It returns nil if that transaction turns out to have applied.
func (ch *change) cancel(ctx context.Context, refusal error) error {
	r, _, err := ch.group.send(ctx, txn{
		when:      ch.firstTime(),
		then:      ch.putReceipt(cancelled),
		otherwise: gets(linearizable, []span{one(ch.receipt)}),
	})
	if err != nil {
		ch.postpone()
		return unknown(refusal)
	}
	if r.Succeeded {
		return refusal
	}
	switch receipt := snapshotOf(r, linearizable).first(0); {
	case receipt == nil:
		return unknown(refusal) // behind the floor, where a receipt may have been pruned
	case ch.owns(receipt):
		return ch.recognise(ctx, receipt)
	default:
		return refusal
	}
}
