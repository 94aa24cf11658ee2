package catalog

import (
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Every change that removes a version gets its operations from remove: a delete, an overwrite without versioning, and a write
// that takes another version's id. So a rule about which versions may go has one place.
//
// The exception is a try that overtakes others on a hot key, since it replaces a version that it has not seen. No rule can be
// asked about that one, so mayOvertake must be false wherever remove could refuse, or a lock could be written over.

// remove gives the operations that delete a version's rows and release its stripes, or refuses. o is nil if there is none.
// The caller's transaction must check that o is as it was read. It writes or deletes the rows named in own itself.
func (s *replacement) remove(b bucketRecord, o *Object, own ...string) ([]clientv3.Op, error) {
	if o == nil {
		return nil, nil
	}
	if err := s.cond.mayReplace(b); err != nil {
		return nil, err
	}
	if err := b.lockOf(o).forbids(s.c.agreedTime(), s.cond.BypassGovernance); err != nil {
		return nil, err
	}
	rows, ops := []string{o.recordKey(s.bucket)}, s.releaseVersion(o)
	if o.rank != 0 {
		rows = append(rows, indexKey(s.bucket, s.key, o.id()))
	}
	for _, row := range rows {
		if !slices.Contains(own, row) {
			ops = append(ops, clientv3.OpDelete(row))
		}
	}
	return append(ops, s.noteRemoval(b, o)...), nil
}

// mayReplace says whether a writer may take any of a bucket's versions away, or hide one under another.
func (cond Condition) mayReplace(b bucketRecord) error {
	switch {
	case cond.AddOnly:
		return ErrAddOnly
	case b.WriteOnce:
		return ErrWriteOnce
	case b.Unconfirmed:
		return fmt.Errorf("%w until an operator confirms its settings after a restore", ErrWriteOnce)
	}
	return nil
}

// mayOvertake says that the change does not depend on which version its key holds. rewrites says that it would remove that version,
// and not only add another on top.
func (s *replacement) mayOvertake(b bucketRecord, rewrites bool) bool {
	cond := s.cond
	cond.BypassGovernance = false
	mayBeLocked := b.Locking.Enabled || s.bucket == AsideBucket
	return (cond == Condition{} || cond == Condition{IfMatch: "*"}) && cond.mayReplace(b) == nil && !(rewrites && mayBeLocked)
}

// releaseOvertaken is given the record that a try turns out to have replaced.
func (s *replacement) releaseOvertaken(record *keyValue) []clientv3.Op {
	old, _ := decodeObject(s.key, record)                             // an unreadable record names no stripes
	if old == nil || s.version != nil && old.id() != s.version.id() { // or it is kept, as an older version
		return nil
	}
	return s.releaseVersion(old)
}

func (s *replacement) releaseVersion(o *Object) []clientv3.Op {
	g := s.c.groupOf(s.bucket, s.key)
	if s.keepsStripes {
		return nil
	} else if o.paged() {
		return s.c.log(g, logRecord{Refs: stripe.RefsOf(o.Trace), Upload: o.Upload})
	}
	return s.c.giveUp(g, s.bucket, slices.Concat(o.Extents, o.Trace))
}
