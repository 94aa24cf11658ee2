package catalog

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A label never changes, so it lacks a lock that was set or extended later, and a thief with a gateway's certificate can delete
// the record that has it. So each such lock is also a row of its own, which the ledgers let no gateway delete until its date
// (see KeepsLaterLocks). Its key says all, so nothing is gained by writing over it.
//
// A thief could lift a hold as the bucket's owner can, so a hold's row stays for good.

// lockedWrite names a version by what its record and its labels both know: its upload, or else where its one write begins.
type lockedWrite string

const (
	lockedWriteLen = blobLen + 4
	laterLockLen   = len(laterLockSpace) + lockedWriteLen + 8
	heldUntil      = math.MaxInt64

	keepLaterLocks = time.Hour // beyond their dates, since a ledger judges those by its own clock
)

// lockedWriteOf takes any extent of a write, and the id of its upload, if it has one.
func lockedWriteOf(upload string, e stripe.Extent) lockedWrite {
	blob, offset := e.Stripe.Blob(), uint32(0)
	if id, err := hex.DecodeString(upload); err == nil && len(id) == blobLen {
		blob = stripe.Blob(id)
	} else if e.Sharers > 1 {
		offset = e.Offset
	}
	return lockedWrite(binary.BigEndian.AppendUint32(blob[:], offset))
}

func (o *Object) lockedWrite() lockedWrite {
	var first stripe.Extent
	if extents := slices.Concat(o.Trace, o.Extents); len(extents) > 0 {
		first = extents[0]
	}
	return lockedWriteOf(o.Upload, first)
}

func (w lockedWrite) rows() span { return under(laterLockSpace + string(w)) }

func (w lockedWrite) row(until int64) string {
	return string(binary.BigEndian.AppendUint64([]byte(w.rows().from), uint64(until)))
}

// expiry is the row by which pruning finds that one.
func (w lockedWrite) expiry(until int64) string {
	return string(binary.BigEndian.AppendUint64([]byte(lockExpirySpace), uint64(until))) + string(w)
}

// grow gives the operations, if any are needed, that record what one lock adds to another.
func (w lockedWrite) grow(from, to Lock) (ops []clientv3.Op) {
	if to.Hold == HoldOn && from.Hold != HoldOn {
		ops = append(ops, clientv3.OpPut(w.row(heldUntil), ""))
	}
	if to.Until <= from.Until {
		return ops
	}
	ops = append(ops, clientv3.OpPut(w.row(to.Until), ""), clientv3.OpPut(w.expiry(to.Until), ""))
	if from.Until > 0 {
		ops = append(ops, clientv3.OpDelete(w.row(from.Until)), clientv3.OpDelete(w.expiry(from.Until)))
	}
	return ops
}

// longestIn gives the lock that some rows add up to.
func longestIn(rows []*keyValue) (l Lock) {
	for _, row := range rows {
		if len(row.Key) != laterLockLen {
			continue
		}
		if until := untilOf(string(row.Key)); until == heldUntil {
			l.Hold = HoldOn
		} else {
			l = l.With(Lock{Retention: Retention{Compliance, until}})
		}
	}
	return l
}

func untilOf(row string) int64 {
	return int64(min(binary.BigEndian.Uint64([]byte(row[laterLockLen-8:])), heldUntil))
}

// With gives a lock that keeps its version whenever either does.
func (l Lock) With(other Lock) Lock {
	if other.Until > l.Until {
		l.Retention = other.Retention
	}
	if other.Hold == HoldOn {
		l.Hold = HoldOn
	}
	return l
}

// LaterLocks gives, for each of some runs, the longest lock that its version was given after it was written.
// It sees every one that was acknowledged before the call.
func (c *Catalog) LaterLocks(ctx context.Context, runs []stripe.Labelled) ([]Lock, error) {
	byGroup := make(map[*group][]int)
	for i, r := range runs {
		g := c.groupOf(r.Label.Bucket, r.Label.Key)
		byGroup[g] = append(byGroup[g], i)
	}
	locks := make([]Lock, len(runs))
	for g, all := range byGroup {
		spans := make([]span, len(all))
		for j, i := range all {
			spans[j] = lockedWriteOf(runs[i].Label.Upload, runs[i].Extent).rows()
		}
		err := g.eachLatestSpan(ctx, spans, func(j int, rows []*keyValue, _ int64) error {
			locks[all[j]] = longestIn(rows)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return locks, nil
}

// KeepsLaterLocks says whether a gateway may delete the keys in a range of a group, which has no end if it is one key.
// puts says whether some key is written in the same step.
func KeepsLaterLocks(from, to string, now time.Time, puts func(match func(key string) bool) bool) bool {
	if to != "" {
		return to <= laterLockSpace || from >= beyond(laterLockSpace)
	} else if !IsLaterLock(from) {
		return true
	}
	until := untilOf(from)
	return until <= now.UnixMilli() || puts(func(key string) bool {
		return IsLaterLock(key) && key[:laterLockLen-8] == from[:laterLockLen-8] && untilOf(key) > until
	})
}

// IsLaterLock says that a key is such a row's.
func IsLaterLock(key string) bool {
	return len(key) == laterLockLen && strings.HasPrefix(key, laterLockSpace)
}

// forgetLaterLocks deletes a page of those that have ended.
func (g *group) forgetLaterLocks(ctx context.Context, now time.Time) (more bool, _ error) {
	ended := span{from: lockExpirySpace, to: lockedWrite("").expiry(max(now.Add(-keepLaterLocks).UnixMilli(), 0)), limit: prunePage}
	seen, err := g.read(ctx, local, ended)
	if err != nil {
		return false, err
	}
	var ops []clientv3.Op
	for _, kv := range seen.all(0) {
		both := []clientv3.Op{clientv3.OpDelete(string(kv.Key))}
		if rest := kv.Key[len(lockExpirySpace):]; len(rest) == 8+lockedWriteLen {
			both = append(both, clientv3.OpDelete(lockedWrite(rest[8:]).row(int64(binary.BigEndian.Uint64(rest)))))
		}
		ops = append(ops, clientv3.OpTxn(nil, both, nil))
	}
	return seen.more(0), g.writeAtOnce(ctx, ops)
}
