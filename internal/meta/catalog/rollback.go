package catalog

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/fence"
)

// The healers' tokens are seconds apart, and a rollback between two of them loses none. But every change
// writes a receipt, which is as good as a token. So a gateway remembers the receipt of its last change, makes it
// a condition of all that it asks of a quorum, and fences the group if it is gone. A Keeper carries it over a restart.

const recheckEvery = 2 * time.Second

// memory is what this process knows about a group at first hand.
type memory struct {
	era    atomic.Pointer[lineage.Era] // as of a moment ago; nil unless Watch runs or a token is required
	fenced atomic.Bool                 // false unless Watch runs
	last   atomic.Pointer[receipt]
	keep   func() // saves last; optional

	confirmed atomic.Pointer[confirmation] // nil unless Watch runs

	clerk     clerk
	unlogged  backlog[stripe.Ref]
	unvacated backlog[stripe.Extent]
	unsettled backlog[*change] // may have replaced a version that is not in the log
}

type receipt struct {
	key      string
	blob     stripe.Blob
	era      lineage.Era // not later than the one in which it was written
	revision int64
}

type receiptRecord struct {
	Key      []byte      `cbor:"1,keyasint"`
	Era      lineage.Era `cbor:"2,keyasint"`
	Revision int64       `cbor:"3,keyasint"`
}

// Keeper stores a small record for each group, where this process finds it again after a restart.
type Keeper interface {
	// Load gives nil if there is none, or it is damaged.
	Load(stripe.Group) []byte
	// Save stores what latest gives at some moment after the call began. It may give up, and never waits long.
	Save(_ stripe.Group, latest func() []byte)
}

// KeepReceipts has each change's receipt saved before the change is acknowledged, and begins from those that were
// saved. Call it before the catalog is used.
func (c *Catalog) KeepReceipts(k Keeper) {
	for _, g := range c.groups {
		m := g.memory
		if r, err := decode[receiptRecord](k.Load(g.id)); err == nil && len(r.Key) > blobLen {
			m.last.Store(&receipt{string(r.Key), blobOf(r.Key), r.Era, r.Revision})
		}
		m.keep = func() {
			k.Save(g.id, func() []byte {
				if r := m.last.Load(); r != nil {
					return []byte(encode(receiptRecord{[]byte(r.key), r.era, r.revision}))
				}
				return nil
			})
		}
	}
}

// leaveReceipt follows a change that wrote none, such as a bucket's. No rollback can undo that and keep this.
func (c *Catalog) leaveReceipt(ctx context.Context, g *group, v *Verdict) error {
	if g.memory.era.Load() == nil && v == nil { // nobody would remember it
		return nil
	}
	nothing := func(context.Context, bucketRecord, snapshot) (txn, error) { return txn{}, nil }
	if err := c.apply(WhileWanted(ctx, nil), change{group: g, decide: nothing, verdict: v}); err != nil {
		return unknown(err)
	}
	return nil
}

// FenceOf gives the history of a catalog group.
func FenceOf(etcd clientv3.KV) *fence.Group { return fence.New(etcd, statePrefix, historyPrefix) }

// Fences gives each group's history.
func (c *Catalog) Fences() (fences []*fence.Group) {
	for _, g := range c.groups {
		fences = append(fences, g.fence)
	}
	return fences
}

// Current waits for a reading of a group's history, made at notBefore or later, that the nodes bear out, and gives
// its last token.
type Current func(_ context.Context, _ stripe.Group, notBefore time.Time) (lineage.Token, error)

// RequireToken makes such a token a condition of every call, so that a process which remembers no
// receipt does not believe an old copy either. Call it before the catalog is used.
func (c *Catalog) RequireToken(current Current) {
	for _, g := range c.groups {
		g.current = current
	}
}

// Watch fences a group that loses a change which was made through c, even while c is idle, and repeats the
// releases that failed. Final gives nothing without it. It ends with ctx.
func (c *Catalog) Watch(ctx context.Context) {
	var wg sync.WaitGroup
	for _, g := range c.groups {
		wg.Go(func() { pace.Every(ctx, recheckEvery, func() { g.watch(ctx) }) })
		wg.Go(func() { pace.Every(ctx, confirmEvery, func() { g.confirm(ctx) }) })
		wg.Go(func() { pace.Every(ctx, recheckEvery, func() { _ = c.release(ctx, g, g.memory.unlogged.take()) }) })
		wg.Go(func() { pace.Every(ctx, recheckEvery, func() { c.vacateLate(ctx, g) }) })
		wg.Go(func() { pace.Every(ctx, recheckEvery, func() { g.followUp(ctx) }) })
		wg.Go(func() { pace.Every(ctx, recheckEvery, func() { g.payOwed(ctx) }) })
	}
	wg.Wait()
}

// Ready is nil unless Watch has found a group fenced.
func (c *Catalog) Ready() error {
	for _, g := range c.groups {
		if g.memory.fenced.Load() {
			return fmt.Errorf("catalog group %d is fenced; see `regrow status`", g.id)
		}
	}
	return nil
}

// watch asks only this site's member while all is well. A failure is for the next call to report.
func (g *group) watch(ctx context.Context) {
	h, err := g.fence.State(ctx)
	if err != nil {
		return
	}
	g.memory.fenced.Store(h.Fence != "")
	g.memory.noteEra(h.Head.Era)
	if last := g.memory.last.Load(); last != nil && h.Fence == "" {
		r, _, err := g.repeat(ctx, txn{then: gets(local, []span{one(last.key)})})
		if err == nil && (snapshotOf(r, local).first(0) == nil || last.era != h.Head.Era) {
			_ = g.examine(ctx, last)
		}
	}
}

func (m *memory) noteEra(era lineage.Era) {
	for known := m.era.Load(); known == nil || *known < era; known = m.era.Load() {
		m.era.CompareAndSwap(known, new(era))
	}
}

// remember keeps the latest receipt. era is what memory had before the change was sent.
func (m *memory) remember(era *lineage.Era, ch *change, revision int64) {
	for last := m.last.Load(); era != nil && (last == nil || last.revision < revision); last = m.last.Load() {
		m.last.CompareAndSwap(last, &receipt{ch.receipt, ch.blob, *era, revision})
	}
	if m.keep != nil {
		m.keep()
	}
}

// guarded has a quorum apply a transaction that has no conditions, if the group is usable and has not gone back.
func (g *group) guarded(ctx context.Context, t txn) (_ *clientv3.TxnResponse, lost bool, _ error) {
	for refusedAt := (time.Time{}); ; refusedAt = time.Now() {
		last := g.memory.last.Load()
		when, err := g.guards(ctx, last, refusedAt)
		if err != nil {
			return nil, lost, err
		}
		r, unanswered, err := g.repeat(ctx, txn{when: when, then: t.then, via: t.via, wanted: t.wanted})
		lost = lost || unanswered
		if err != nil || r.Succeeded {
			return r, lost, err
		}
		if err := g.examine(ctx, last); err != nil {
			return nil, lost, err
		} else if !refusedAt.IsZero() {
			return nil, lost, g.errUnstamped()
		}
	}
}

func (g *group) guards(ctx context.Context, last *receipt, notBefore time.Time) ([]clientv3.Cmp, error) {
	when := slices.Clip(g.usable)
	if last != nil {
		when = append(when, clientv3.Compare(clientv3.CreateRevision(last.key), ">", 0))
	}
	if g.current == nil {
		return when, nil
	}
	ctx, cancel := context.WithTimeout(ctx, g.patience)
	defer cancel()
	token, err := g.current(ctx, g.id, notBefore)
	if err != nil {
		return nil, fmt.Errorf("%w: group %d: %v", ErrUnavailable, g.id, err)
	}
	g.memory.noteEra(token.Era) // so that the first change after a start is remembered too
	return append(when, g.fence.Has(token)), nil
}

// examine asks a quorum why the group is not as it was expected, and gives an error if it is fenced, or is now.
// A receipt that may rightly be gone, behind the floor or after a restore, is forgotten.
func (g *group) examine(ctx context.Context, last *receipt) error {
	spans := []span{under(statePrefix)}
	if last != nil {
		spans = append(spans, one(last.key), floorsFrom(last.blob))
	}
	r, _, err := g.repeat(ctx, txn{then: gets(linearizable, spans)})
	if err != nil {
		return err
	}
	seen := snapshotOf(r, linearizable)
	h, err := g.fence.Parse(seen.all(0))
	switch {
	case err != nil || last == nil || h.Fence != "":
	case h.Head.Era > last.era || h.Head.Era == last.era && seen.first(2) != nil:
		g.memory.last.CompareAndSwap(last, nil)
	case h.Head.Era < last.era || seen.first(1) == nil:
		h.Fence = "a gateway has acknowledged a write that it lacks"
		err = g.fence.Fence(ctx, h.Head.Era, h.Fence)
	}
	if err != nil {
		return fmt.Errorf("%w: group %d: %v", ErrUnavailable, g.id, err)
	} else if h.Fence != "" {
		return fmt.Errorf("%w: group %d: %s", ErrUnavailable, g.id, fence.Describe(h))
	}
	return nil
}
