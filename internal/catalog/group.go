package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
)

const (
	patience   = 5 * time.Second // for one call, with its retries: longer than an election
	mostCopies = 3               // of a write that are awaited at once; while none is answered, they are spread over the patience
	retryAfter = 50 * time.Millisecond
	maxOps     = 128     // etcd's default limit on a transaction
	maxGuards  = 4       // conditions that come on top of any transaction, and count as operations
	maxRequest = 1 << 20 // bytes, a little under its default limit
)

type keyValue = mvccpb.KeyValue

// group is one range of the ledgers' keys. All of the package's I/O goes through it.
type group struct {
	id       stripe.Group
	kv       clientv3.KV
	ledger   ledgerapi.KV
	via      clientv3.KV // optional; see through
	leases   clientv3.Lease
	stamp    string // what the group must say that it is
	patience time.Duration
	usable   []clientv3.Cmp // hold if it is the group that it is taken for
	memory   *memory
	floor    *atomic.Int64 // the time, in Unix milliseconds, of the last floor that refused a change
}

// through gives the same group, whose reads take the form that via gives them. Its own checks do not.
func (g *group) through(via clientv3.KV) *group {
	shaped := *g
	shaped.via = via
	return &shaped
}

// span is a key, or a range of keys, to read.
type span struct {
	from, to string
	limit    int
	at       int64 // a revision; zero for the latest
}

func one(key string) span      { return span{from: key} }
func under(prefix string) span { return span{from: prefix, to: beyond(prefix)} }

type consistency bool

const (
	local        consistency = false // a guess: whatever this site's ledger has applied, even if that is not safe yet
	linearizable consistency = true
)

func gets(how consistency, spans []span) []clientv3.Op {
	ops := make([]clientv3.Op, len(spans))
	for i, s := range spans {
		options := []clientv3.OpOption{clientv3.WithRange(s.to), clientv3.WithLimit(int64(s.limit)), clientv3.WithRev(s.at)}
		if how == local {
			options = append(options, clientv3.WithSerializable())
		}
		ops[i] = clientv3.OpGet(s.from, options...)
	}
	return ops
}

// snapshot holds the spans of one read, as they all were at one revision.
type snapshot struct {
	revision int64
	position access.ReadPosition
	how      consistency
	spans    []*etcdserverpb.ResponseOp
}

func snapshotOf(r *clientv3.TxnResponse, how consistency) snapshot {
	return snapshot{r.Header.Revision, access.PositionIn(r.Header), how, r.Responses}
}

func (s snapshot) all(i int) []*keyValue { return s.spans[i].GetResponseRange().GetKvs() }
func (s snapshot) more(i int) bool       { return s.spans[i].GetResponseRange().More }

// count is not bounded by the span's limit.
func (s snapshot) count(i int) int64 { return s.spans[i].GetResponseRange().Count }

// first returns nil if the span is empty.
func (s snapshot) first(i int) *keyValue {
	if kvs := s.all(i); len(kvs) > 0 {
		return kvs[0]
	}
	return nil
}

// from drops the spans before i.
func (s snapshot) from(i int) snapshot {
	s.spans = s.spans[i:]
	return s
}

// txn is a transaction. It must be safe to apply twice, or late.
type txn struct {
	when            []clientv3.Cmp
	then, otherwise []clientv3.Op
	instead         *txn         // optional, for apply: another way for the change to succeed, if this one does not
	via             clientv3.KV  // optional; in place of the group's
	wanted          func() error // optional; no copy is sent after it has given an error
	author          string       // optional; it does not apply once this access key has been revoked
}

// putListed writes a key, and has the answer give what it replaced.
func (g *group) putListed(key, value string) []clientv3.Op {
	return []clientv3.Op{clientv3.OpPut(key, value, clientv3.WithPrevKV())}
}

// deleteListed deletes a key, and has the answer give what it held.
func (g *group) deleteListed(key string) []clientv3.Op {
	return []clientv3.Op{clientv3.OpDelete(key, clientv3.WithPrevKV())}
}

// unchanged holds while key is as it was read. kv is nil if it was absent.
func unchanged(key string, kv *keyValue) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", kv.GetModRevision())
}

// touch writes a key anew, if it exists, so that it is no longer unchanged. If not, it does ifAbsent.
func touch(key string, ifAbsent ...clientv3.Op) clientv3.Op {
	return clientv3.OpTxn([]clientv3.Cmp{unchanged(key, nil)}, ifAbsent, []clientv3.Op{clientv3.OpPut(key, "", clientv3.WithIgnoreValue())})
}

// unwrittenSince holds if no key that is now in s was written after revision.
func unwrittenSince(s span, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(s.from), "<", revision+1).WithRange(s.to)
}

func (g *group) errUnstamped() error {
	return fmt.Errorf("%w: group %d is not set up: the cluster is new, or the group was erased "+
		"(see `regrow restore --help`), or the cluster file's list of groups has changed", ErrUnavailable, g.id)
}

// send repeats t until it is answered. lost says that an unanswered copy may have applied, or may yet.
func (g *group) send(ctx context.Context, t txn) (r *clientv3.TxnResponse, lost bool, err error) {
	r, lost, err = g.guarded(ctx, txn{then: []clientv3.Op{clientv3.OpTxn(t.when, t.then, t.otherwise)}, wanted: t.wanted, author: t.author})
	if err != nil {
		return nil, lost, err
	}
	inner := (*clientv3.TxnResponse)(r.Responses[0].GetResponseTxn())
	inner.Header = r.Header
	return inner, lost, nil
}

// guarded has a quorum apply a transaction that has no conditions, if the group is usable.
func (g *group) guarded(ctx context.Context, t txn) (_ *clientv3.TxnResponse, lost bool, _ error) {
	t.when = g.usable
	if ended := endedSpace + t.author; t.author != "" {
		t.when, t.otherwise = append(slices.Clip(t.when), unchanged(ended, nil)), []clientv3.Op{clientv3.OpGet(ended)}
	}
	switch r, lost, err := g.repeat(ctx, t); {
	case err != nil || r.Succeeded:
		return r, lost, err
	case t.author != "" && snapshotOf(r, linearizable).first(0) != nil:
		return nil, lost, ErrNoSuchAccessKey
	default:
		return nil, lost, g.errUnstamped()
	}
}

// within limits calls to the group. The time for which a ledger holds an answer back for the archive comes on top.
func (g *group) within(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return access.WithTimeout(ctx, limit)
}

type answer struct {
	*clientv3.TxnResponse
	err error
}

// repeat is send with no check that the group is usable. A write that is late may have gone with a leader, so a copy
// follows it. But it is still awaited, or a group that is merely slow would never be heard.
func (g *group) repeat(ctx context.Context, t txn) (_ *clientv3.TxnResponse, lost bool, err error) {
	var copies sync.WaitGroup
	defer copies.Wait()
	ctx, cancel := g.within(ctx, g.patience)
	defer cancel()
	// A ledger does not lose a read, so that is never late, and needs no goroutine.
	late, send := 2*g.patience+access.ArchiveLimit, func(call func()) { call() }
	if slices.ContainsFunc(slices.Concat(t.then, t.otherwise), func(op clientv3.Op) bool { return !op.IsGet() }) {
		late, send = g.patience/mostCopies, copies.Go
	}
	answers, awaited, backOff := make(chan answer, mostCopies), 0, retryAfter
	for ctx.Err() == nil || awaited > 0 {
		if ctx.Err() == nil && awaited < mostCopies {
			if t.wanted != nil {
				if err := t.wanted(); err != nil {
					return nil, lost || awaited > 0, err
				}
			}
			awaited++
			send(func() {
				r, err := cmp.Or(t.via, g.kv).Txn(readCursorIn(ctx).call(ctx)).If(t.when...).Then(t.then...).Else(t.otherwise...).Commit()
				answers <- answer{r, err}
			})
		}
		select {
		case <-time.After(late):
		case a := <-answers:
			awaited, err = awaited-1, a.err
			switch {
			case err == nil:
				readCursorIn(ctx).advance(access.PositionIn(a.Header))
				return a.TxnResponse, lost || awaited > 0, nil
			case errors.Is(err, access.ErrUndone):
				return nil, lost || awaited > 0, errUndone
			case errors.Is(err, access.ErrSpared), errors.Is(err, access.ErrRationed):
				return nil, lost || awaited > 0, err
			case errors.Is(err, rpctypes.ErrRequestTooLarge), errors.Is(err, rpctypes.ErrTooManyOps), errors.Is(err, ledgerapi.ErrTooBroad):
				return nil, lost || awaited > 0, fmt.Errorf("%w: %v", ErrInvalid, err)
			case errors.Is(err, rpctypes.ErrCompacted): // which is for good
				return nil, lost || awaited > 0, fmt.Errorf("%w: group %d: %v", ErrUnavailable, g.id, err)
			case errors.Is(err, rpctypes.ErrTooManyRequests): // which is refused before it is logged. To ask often would prolong it
				backOff = min(2*backOff, late)
				pace.Sleep(ctx, backOff-retryAfter)
			case !errors.Is(err, rpctypes.ErrNoLeader): // which is refused before it is proposed
				lost = true
			}
			pace.Sleep(ctx, retryAfter)
		}
	}
	return nil, lost, fmt.Errorf("%w: group %d: %v", ErrUnavailable, g.id, errors.Join(err, context.Cause(ctx)))
}

// write is send for a caller that does not care which copy applied.
func (g *group) write(ctx context.Context, t txn) (*clientv3.TxnResponse, error) {
	r, lost, err := g.send(ctx, t)
	if err != nil && lost {
		return nil, unknown(err)
	}
	return r, err
}

// writeAll applies any number of operations in order, not atomically.
func (g *group) writeAll(ctx context.Context, ops []clientv3.Op) error {
	for len(ops) > 0 {
		n := fitting(ops)
		if _, err := g.write(ctx, txn{then: ops[:n]}); err != nil {
			return err
		}
		ops = ops[n:]
	}
	return nil
}

// fitting says how many of the first operations go into one transaction.
func fitting(ops []clientv3.Op) int {
	n, size := 1, len(ops[0].ValueBytes())
	for ; n < min(len(ops), maxOps-maxGuards); n++ {
		if size += len(ops[n].KeyBytes()) + len(ops[n].ValueBytes()); size > maxRequest {
			break
		}
	}
	return n
}

// unknown hides the kind of err, which would claim that nothing was changed.
func unknown(err error) error { return fmt.Errorf("%w: %v", ErrUnknown, err) }

func (g *group) read(ctx context.Context, how consistency, spans ...span) (snapshot, error) {
	if how == local {
		return g.readSince(access.Unarchived(ctx), 0, spans...)
	}
	r, _, err := g.guarded(ctx, txn{then: gets(linearizable, spans), via: g.via})
	if err != nil {
		return snapshot{}, err
	}
	return snapshotOf(r, linearizable), nil
}

// readSince sees at least what revision saw. It crosses a link only if this site's ledger lags.
func (g *group) readSince(ctx context.Context, revision int64, spans ...span) (snapshot, error) {
	r, _, err := g.repeat(ctx, txn{when: g.usable, then: gets(local, spans), via: g.via})
	if err != nil {
		return snapshot{}, err
	} else if r.Succeeded && r.Header.Revision >= revision {
		return snapshotOf(r, local), nil
	}
	return g.read(ctx, linearizable, spans...)
}

// awaitArchive returns once all that a healer has read under ctx's cursor is in the archive, unless ctx is Unarchived.
// A busy ledger holds each read of a healer's for as long as a write takes. So a series is made Unarchived, and ends with this.
func (g *group) awaitArchive(ctx context.Context) error {
	_, err := g.readSince(ctx, 0, one(stampKey))
	return err
}

// walk visits a range of moderate size in pages, none older than revision.
func (g *group) walk(ctx context.Context, revision int64, s span, visit func(*keyValue) error) error {
	s.limit = 1000
	for {
		page, err := g.readSince(ctx, revision, s)
		if err != nil {
			return err
		}
		for _, kv := range page.all(0) {
			if err := visit(kv); err != nil {
				return err
			}
			s.from = after(string(kv.Key))
		}
		if !page.more(0) {
			return nil
		}
	}
}

// walkLatest is a walk that sees every change acknowledged before it began.
func (g *group) walkLatest(ctx context.Context, s span, visit func(*keyValue) error) error {
	latest, err := g.read(ctx, linearizable, one(s.from))
	if err != nil {
		return err
	}
	return g.walk(ctx, latest.revision, s, visit)
}
