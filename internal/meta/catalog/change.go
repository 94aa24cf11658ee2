package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// change is one write on behalf of a client, to be applied at most once.
type change struct {
	group   *group
	bucket  string          // must be open; empty if the change does not need it
	owner   reference       // of the extents
	extents []stripe.Extent // newly written, if any
	reads   []span
	guess   *snapshot // if set, stands in for the first read

	// decide makes the transaction from what was read, or refuses. What it is shown may be stale,
	// so the transaction must check whatever it relies on.
	decide func(ctx context.Context, b bucketRecord, seen snapshot) (txn, error)

	blob    stripe.Blob
	receipt string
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
// guess was wrong, that same call brings back the truth for the next try. It returns the answer
// to the transaction, or nil if it applied but the answer was lost.
func (c *Catalog) apply(ctx context.Context, ch change) (*clientv3.TxnResponse, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	if err := ch.identify(ctx, c); err != nil {
		return nil, err
	}
	g, spans := ch.group, ch.spans()
	seen, err := ch.firstGuess(ctx)
	if err == nil && seen.first(seenReceipt) != nil {
		return nil, fmt.Errorf("%w: these extents were offered before", ErrInvalid)
	}
	var inDoubt bool // some transaction went unanswered
	for err == nil {
		if receipt := seen.first(seenReceipt); receipt != nil {
			if string(receipt.Value) != encode(ch.owner) {
				return nil, ErrAbandoned
			}
			return nil, nil
		}
		var t txn
		t, err = c.prepare(ctx, &ch, seen)
		if errors.Is(err, errReread) || (isRefusal(err) && seen.how == local) {
			seen, err = g.read(ctx, linearizable, spans...)
			continue
		}
		if err != nil {
			break
		}
		t.otherwise = gets(linearizable, spans)
		era := g.memory.era.Load()
		r, lost, sendErr := g.send(ctx, t)
		inDoubt, err = inDoubt || lost, sendErr
		if err == nil && r.Succeeded {
			g.memory.remember(era, &ch, r.Header.Revision)
			return r, nil
		} else if err == nil {
			seen = snapshotOf(r, linearizable)
		}
	}
	if inDoubt {
		return nil, ch.cancel(ctx, err)
	}
	return nil, err
}

func (ch *change) firstGuess(ctx context.Context) (snapshot, error) {
	if ch.guess != nil {
		return *ch.guess, nil
	}
	return ch.group.read(ctx, local, ch.spans()...)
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
	if seen.first(seenFloor) != nil || slices.ContainsFunc(ch.extents, isDead) {
		return txn{}, ErrAbandoned
	}
	b, err := decodeBucket(seen.first(seenBucket))
	if err != nil {
		return txn{}, err
	}
	if ch.bucket != "" && b.State != open {
		if seen.how == linearizable {
			err = c.openCopy(ctx, ch.group, ch.bucket)
		}
		if err == nil {
			err = errReread
		}
		return txn{}, err
	}
	t, err := ch.decide(ctx, b, seen.from(seenOwn))
	t.when = append(append(t.when, ch.firstTime()...),
		unchanged(blobKey(markSpace, ch.blob), seen.first(seenTombstone)),
		unchanged(copySpace+ch.bucket, seen.first(seenBucket)))
	t.then = append(t.then, ch.putReceipt(encode(ch.owner))...)
	return t, err
}

// putReceipt lists a reference, so that any number of them can be gone through when they are to be bundled.
func (ch *change) putReceipt(value string) []clientv3.Op {
	if len(ch.extents) > 0 {
		return putListed(ch.receipt, value)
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
		return unknown(refusal)
	}
	if r.Succeeded {
		return refusal
	}
	switch receipt := snapshotOf(r, linearizable).first(0); {
	case receipt == nil:
		return unknown(refusal) // behind the floor, where a receipt may have been pruned
	case string(receipt.Value) == encode(ch.owner):
		return nil
	default:
		return refusal
	}
}
