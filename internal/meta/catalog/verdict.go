package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// The stripes of a write say what was stored, and not whether it won. So no client hears of a commit, a delete, an
// abort, a refusal, a new bucket or a new upload until a Verdict on it is on the nodes too, where a restore finds it.
// Nothing in the catalog
// refers to a stripe of verdicts. It is never buried, and each site's audit frees it.

const (
	verdictWrites = 4        // stripes that are being stored at once for a group. Verdicts that wait meanwhile share the next
	verdictBytes  = 32 << 10 // in one, about
	verdictLimit  = time.Minute
	mostOwed      = 1 << 16
	mostReplaced  = 64 // writes that one change names in its verdicts
)

// ErrUnwitnessed means that the change was made, but that a restore might not know of it. Its stripes must not be released.
var ErrUnwitnessed = fmt.Errorf("%w: it could not be recorded on the nodes", ErrUnknown)

// Witness makes verdicts durable on the nodes.
type Witness interface {
	// AwaitRoom is nil once one could be stored. One that Lasts gets stripe.ErrNoSpace from a full archive, whose last
	// room is for deletes.
	AwaitRoom(_ context.Context, lasts bool) error
	WriteVerdicts(_ context.Context, _ stripe.Group, encoded []byte) error
}

// RequireVerdicts has every decision wait for its verdict. Call it before the catalog is used.
func (c *Catalog) RequireVerdicts(w Witness) {
	for _, g := range c.groups {
		g.memory.clerk.witness = w
	}
}

// clerk stores one group's verdicts.
type clerk struct {
	witness Witness          // nil if there are to be none
	owed    backlog[Verdict] // on changes that were made, and whose clients got an error

	mu      sync.Mutex
	waiting []*docket
	writers int
}

// docket is the verdicts of one stripe.
type docket struct {
	verdicts []Verdict
	bytes    int
	done     chan struct{}
	err      error
}

// wantsVerdicts is true in a gateway. A command has no way to the nodes.
func (g *group) wantsVerdicts() bool { return g.memory.clerk.witness != nil }

// ifWanted gives v, or nil.
func (g *group) ifWanted(v Verdict) *Verdict {
	if !g.wantsVerdicts() {
		return nil
	}
	return &v
}

// record returns once the verdicts are durable. Each caller is an admitted request, which bounds the queue.
func (g *group) record(ctx context.Context, verdicts ...Verdict) error {
	k := &g.memory.clerk
	var dockets []*docket
	k.mu.Lock()
	for _, v := range verdicts {
		if len(k.waiting) == 0 || k.waiting[len(k.waiting)-1].bytes >= verdictBytes {
			k.waiting = append(k.waiting, &docket{done: make(chan struct{})})
		}
		d := k.waiting[len(k.waiting)-1]
		d.verdicts, d.bytes, dockets = append(d.verdicts, v), d.bytes+len(encode(v)), append(dockets, d)
	}
	if k.writers < verdictWrites {
		k.writers++
		go k.write(context.WithoutCancel(ctx), g.id)
	}
	k.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, verdictLimit)
	defer cancel()
	for _, d := range dockets {
		select {
		case <-d.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if d.err != nil {
			return d.err
		}
	}
	return nil
}

func (k *clerk) write(ctx context.Context, group stripe.Group) {
	for d := k.next(nil); d != nil; {
		limited, cancel := context.WithTimeout(ctx, verdictLimit)
		d.err = k.witness.WriteVerdicts(limited, group, EncodeVerdicts(d.verdicts))
		cancel()
		close(d.done)
		d = k.next(d.err)
	}
}

// next gives a writer its next docket, or ends it. After a failure those that have waited for it fail too.
func (k *clerk) next(failure error) (d *docket) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for ; failure != nil && len(k.waiting) > 0; k.waiting = k.waiting[1:] {
		k.waiting[0].err = failure
		close(k.waiting[0].done)
	}
	if len(k.waiting) == 0 {
		k.writers--
		return nil
	}
	d, k.waiting = k.waiting[0], k.waiting[1:]
	return d
}

// payOwed tries again to store the verdicts that failed, since others may have seen those changes. After a restore,
// which has decided without them, it is too late.
func (g *group) payOwed(ctx context.Context) {
	k, era := &g.memory.clerk, g.memory.era.Load()
	owed := slices.DeleteFunc(k.owed.take(), func(v Verdict) bool { return era != nil && v.At.Era < uint64(*era) })
	if len(owed) == 0 {
		return
	}
	if g.inEra(ctx, owed[0].At.Era) != nil || g.record(ctx, owed...) != nil {
		k.owed.add(mostOwed, owed...)
	}
}

// awaitRoom comes before a change that has stored nothing itself. It must not take effect if a restore would undo it.
func (g *group) awaitRoom(ctx context.Context, v *Verdict) error {
	if err := g.memory.clerk.witness.AwaitRoom(ctx, v.Lasts()); v.Lasts() && errors.Is(err, stripe.ErrNoSpace) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: the change could not be recorded on the nodes, so it was not made: %v", ErrUnavailable, whyUnstored(err))
	}
	return nil
}

// whyUnstored gives the client advice that it can follow. A full archive's own is to delete objects, which takes a verdict too.
func whyUnstored(err error) error {
	if errors.Is(err, stripe.ErrNoSpace) {
		return errors.New("they have no room even for that; clear other files from their disks, or add or replace nodes")
	}
	return err
}

// decision is the verdict on a change that has applied.
func (ch *change) decision() Verdict {
	v := *ch.verdict
	v.At, v.Follows = ch.applied, ch.follows
	if ch.released != nil {
		v.Released, v.Ended = slices.Compact(ch.released.take()), slices.Compact(ch.ended.take())
	}
	if len(ch.extents) == 0 {
		v.Receipt = []byte(ch.receipt)
	}
	return v
}

// announce stores the verdict on a change that has applied since began.
func (ch *change) announce(ctx context.Context, began time.Time) error {
	v, g := ch.decision(), ch.group
	if err := g.record(ctx, v); err != nil {
		g.memory.clerk.owed.add(mostOwed, v)
		return fmt.Errorf("%w: %v", ErrUnwitnessed, whyUnstored(err))
	}
	if time.Since(began) <= PromptVerdict {
		return nil
	}
	if err := g.inEra(ctx, v.At.Era); err != nil { // a restore may have listed the nodes before it was there
		return fmt.Errorf("%w: %v", ErrUnwitnessed, err)
	}
	return nil
}

// inEra is nil if the group is open, and has not been restored since that era began.
func (g *group) inEra(ctx context.Context, era uint64) error {
	seen, err := g.read(ctx, linearizable, g.eraSpan())
	if err == nil && g.eraIn(seen.first(0)) != era {
		err = fmt.Errorf("group %d was restored meanwhile", g.id)
	}
	return err
}

func (g *group) eraSpan() span { return one(g.fence.EraKey()) }

func (g *group) eraIn(kv *keyValue) uint64 {
	var era lineage.Era
	if kv != nil {
		if h, err := g.fence.Parse([]*keyValue{kv}); err == nil {
			era = h.Head.Era
		}
	}
	return uint64(era)
}

func committed(bucket string, o *Object) Verdict {
	v := Verdict{Bucket: bucket, Key: o.Key, Upload: o.Upload, Modified: o.Modified.UnixMilli(), MD5: o.MD5, Checksum: o.Checksum}
	if extents := slices.Concat(o.Trace, o.Extents); len(extents) > 0 {
		v.Write = &extents[0]
	}
	return v
}

func begun(u *Upload) Verdict {
	return Verdict{Kind: UploadBegun, Bucket: u.Bucket, Key: u.Key, Upload: u.ID, Life: u.Life, Checksum: u.Checksum, Headers: u.Headers, Starter: u.Starter}
}

func emptyPart(u *Upload, p *Part) Verdict {
	return Verdict{Kind: PartEmpty, Bucket: u.Bucket, Key: u.Key, Upload: u.ID, Part: p.Number, Checksum: p.Checksum}
}

// Refuse records that a write which was stored in full will never be committed.
func (c *Catalog) Refuse(ctx context.Context, l stripe.Label, first stripe.Extent) error {
	g := c.groupOf(l.Bucket, l.Key)
	v := Verdict{Kind: Refused, Bucket: l.Bucket, Key: l.Key, Write: &first}
	if l.Part > 0 { // Refused would release the other parts in its stripe
		v.Kind, v.Upload = PartReplaced, l.Upload
	}
	if !g.wantsVerdicts() {
		return nil
	}
	return g.record(ctx, v)
}

// Reaffirm stores a verdict on a version that Lookup gave, before a client is told again that it was committed. The
// first request may have died before its own. If the key has changed since, the error is ErrReplaced.
func (c *Catalog) Reaffirm(ctx context.Context, bucket string, o *Object) error {
	g, key := c.groupOf(bucket, o.Key), objectKey(bucket, o.Key)
	ch := change{group: g, reads: []span{one(key)}, verdict: g.ifWanted(committed(bucket, o))}
	if ch.verdict == nil {
		return nil
	} else if c.room(g.id) != nil { // it could be asked for without end
		return c.restateKey(ctx, *ch.verdict, o)
	}
	ch.decide = func(_ context.Context, _ bucketRecord, seen snapshot) (txn, error) {
		if now, err := decodeObject(o.Key, seen.first(0)); err != nil || now == nil || !now.sameAs(o) {
			return txn{}, cmp.Or(err, ErrReplaced)
		}
		return txn{when: []clientv3.Cmp{unchanged(key, seen.first(0))}}, nil
	}
	return c.apply(ctx, ch)
}

// withoutVerdicts leaves out the stripes that have no owner and need none.
func withoutVerdicts(ids []stripe.ID) []stripe.ID {
	return slices.DeleteFunc(slices.Clone(ids), stripe.ID.Verdict)
}
