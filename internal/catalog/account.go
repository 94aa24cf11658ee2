package catalog

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A key's own mark (see marks.go) can go once no lost object needs it, and age does not show that. So a pass first goes through
// all references, and writes anew the mark of each key that has one without an owner. It then removes the old marks that nobody
// has written since it began. Any other committed object still had its record after those were made.

// Accounting is how far such a pass has come. The zero value is the start.
type Accounting struct {
	Group    stripe.Group `cbor:"1,keyasint"`
	Began    int64        `cbor:"2,keyasint"` // the group's revision, or zero
	Exact    int64        `cbor:"3,keyasint"` // the revision since which it has marks for keys. Another catalog has another
	Old      []byte       `cbor:"4,keyasint"` // the date before which a mark may go
	Sweeping bool         `cbor:"5,keyasint"` // the references are done
	After    []byte       `cbor:"6,keyasint"`
}

// Account takes a step of a pass. It gives a run of each stripe that it has found unaccounted, and that may hide a lost object.
// The first pass begins the marks for keys. Any number of passes may run at once.
func (c *Catalog) Account(ctx context.Context, at Accounting) (next Accounting, short []stripe.Extent, done bool, err error) {
	if int(at.Group) >= len(c.groups) {
		at = Accounting{}
	}
	ctx, g := withReadCursor(ctx), c.groups[at.Group]
	seen, err := g.read(ctx, local, one(exactSinceKey), one(accountedKey), one(marksSinceKey), lostPeriods)
	if err != nil {
		return at, nil, false, err
	}
	exact := seen.first(0)
	if exact == nil {
		return Accounting{Group: at.Group}, nil, false, g.writeAll(ctx, []clientv3.Op{c.markCell(exactSinceKey)})
	}
	if at.Began == 0 || at.Exact != exact.CreateRevision {
		at = Accounting{Group: at.Group, Began: seen.revision, Exact: exact.CreateRevision, Old: []byte(timeKey("", c.now().Add(-keepLog)))}
	}
	if at.Sweeping {
		if at.After, err = g.sweepMarks(ctx, at); err != nil || at.After != nil {
			return at, nil, false, err
		}
		return Accounting{Group: at.Group + 1}, nil, int(at.Group)+1 == len(c.groups), nil
	}
	claims, last, err := g.nextClaims(ctx, at)
	if err != nil {
		return at, nil, false, err
	}
	var ops []clientv3.Op
	if first := seen.first(1) == nil; first {
		ops, err = presumeMarks(ownerlessMarks(claims), string(exact.Value), last == nil), c.queueEarlier(ctx, claims)
	} else {
		ops, err = g.renewMarks(ctx, at, ownerlessMarks(claims))
	}
	if err != nil {
		return at, nil, false, err
	}
	if err := g.writeAtOnce(ctx, ops); err != nil {
		return at, nil, false, err
	}
	short, err = g.shortOfOwners(ctx, at.Began, claims, lostVacancies{seen.all(3), seen.first(2)})
	at.After, at.Sweeping = last, last == nil
	return at, short, false, err
}

// nextClaims gives a page of references, which ends with a blob's last, and the place after it. That is nil at the end.
func (g *group) nextClaims(ctx context.Context, at Accounting) (_ []*claim, last []byte, _ error) {
	seen, err := g.readSince(ctx, at.Began, span{from: max(refSpace, after(string(at.After))), to: beyond(refSpace), limit: refsPerPage})
	if err != nil {
		return nil, nil, err
	}
	refs := seen.all(0)
	if seen.more(0) {
		cut := blobOf(refs[len(refs)-1].Key)
		if whole := slices.IndexFunc(refs, func(kv *keyValue) bool { return blobOf(kv.Key) == cut }); whole > 0 {
			refs = refs[:whole]
		}
		last = refs[len(refs)-1].Key
	}
	claims, err := g.claimsOf(ctx, seen.revision, refs)
	return claims, last, err
}

// ownerless says that its write was committed, and that no record lists that now.
func (c *claim) ownerless() bool { return len(c.write) == 0 && c.owner.Bucket != "" }

func ownerlessMarks(claims []*claim) (marks []string) {
	for _, c := range claims {
		if c.ownerless() {
			marks = append(marks, markOf(c.owner.Bucket, c.owner.Key))
		}
	}
	slices.Sort(marks)
	return slices.Compact(marks)
}

// presumeMarks is for the first pass. A key may have been deleted at any time until its marks began.
func presumeMarks(marks []string, began string, lastPage bool) (ops []clientv3.Op) {
	for _, mark := range marks {
		ops = append(ops, raiseDate(mark, began))
	}
	if lastPage {
		ops = append(ops, clientv3.OpPut(accountedKey, ""))
	}
	return ops
}

// renewMarks gives the operations that keep some marks from this pass's sweep.
func (g *group) renewMarks(ctx context.Context, at Accounting, marks []string) (ops []clientv3.Op, _ error) {
	rows, err := g.readKeys(ctx, &at.Began, marks)
	for _, row := range rows {
		if row != nil && string(row.Value) < string(at.Old) {
			ops = append(ops, raiseDate(string(row.Key), string(row.Value)))
		}
	}
	return ops, err
}

// sweepMarks removes the needless ones of a page, and gives the place after it. That is nil at the end.
func (g *group) sweepMarks(ctx context.Context, at Accounting) (last []byte, _ error) {
	seen, err := g.readSince(ctx, at.Began, span{from: max(goneSpace, after(string(at.After))), to: beyond(goneSpace), limit: refsPerPage})
	if err != nil {
		return nil, err
	}
	var ops []clientv3.Op
	for _, row := range seen.all(0) {
		if key := string(row.Key); string(row.Value) < string(at.Old) && row.ModRevision <= at.Began {
			ops = append(ops, clientv3.OpTxn([]clientv3.Cmp{unchanged(key, row)}, []clientv3.Op{clientv3.OpDelete(key)}, nil))
		}
		if seen.more(0) {
			last = row.Key
		}
	}
	var all errgroup.Group
	all.SetLimit(writesAtOnce)
	for some := range slices.Chunk(ops, mostNested-1) {
		all.Go(func() error { return g.writeAtOnce(ctx, append(some, raiseDate(exactSinceKey, string(at.Old)))) })
	}
	return last, all.Wait()
}
