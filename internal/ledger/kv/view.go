package kv

import (
	"errors"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

// view is the store as one Apply left it. It never changes, so readers and the next Apply do not wait for each other.
type view struct {
	state
	disk          *pebble.Snapshot
	resident      tree   // a copy of the rows in residentSpans
	residentSpans []span // from Options.Resident, in order. None is within another
	leases        leases
	pending       pending

	users      atomic.Int32
	superseded chan struct{}
}

func (v *view) drop() {
	if v.users.Add(-1) == 0 {
		_ = v.disk.Close() // which cannot fail
	}
}

func (v *view) isResident(s span) bool {
	later := sort.Search(len(v.residentSpans), func(i int) bool { return v.residentSpans[i].from > s.from })
	return later > 0 && v.residentSpans[later-1].covers(s)
}

// residentAfter leaves the view's own rows as they are.
func (v *view) residentAfter(events []*event) tree {
	rows := tree{v.resident.Clone()}
	for _, e := range events {
		switch {
		case !v.isResident(span{from: e.key}):
		case e.after == nil:
			rows.Delete(e.key)
		default:
			rows.ReplaceOrInsert(e.key, e.after)
		}
	}
	return rows
}

func (v *view) get(key string) (*row, error) {
	if v.isResident(span{from: key}) {
		r, _ := v.resident.get(key)
		return r, nil
	}
	onDisk := []byte(keySpace + key)
	stored, err := lsm.Get(v.disk, onDisk)
	if stored == nil || err != nil {
		return nil, err
	}
	return decodeRow(onDisk[len(keySpace):], stored)
}

// scan visits a span's rows in order, for as long as visit says.
func (v *view) scan(s span, visit func(*row) bool) error {
	switch {
	case s.single():
		r, err := v.get(s.from)
		if r != nil {
			visit(r)
		}
		return err
	case v.isResident(s):
		v.resident.each(s, func(_ string, r *row) bool { return visit(r) })
		return nil
	}
	return v.scanDisk(s, visit)
}

func (v *view) scanDisk(s span, visit func(*row) bool) error {
	return v.walk(keySpace, s, func(key, stored []byte) (bool, error) {
		r, err := decodeRow(key, stored)
		return err == nil && visit(r), err
	})
}

// skim is scanDisk for passes over billions of rows. It copies none, so each is valid only during its visit.
func (v *view) skim(s span, visit func(*row) bool) error {
	r := new(row)
	return v.walk(keySpace, s, func(key, stored []byte) (bool, error) {
		err := r.borrow(key, stored)
		return err == nil && visit(r), err
	})
}

// walk visits what Pebble has in one space. The bytes are valid only during each visit.
func (v *view) walk(space string, s span, visit func(key, stored []byte) (more bool, _ error)) error {
	rows, err := v.disk.NewIter(s.bounds(space))
	if err != nil {
		return err
	}
	for more := rows.First(); more; more = more && err == nil && rows.Next() {
		more, err = visit(rows.Key()[len(space):], rows.Value())
	}
	return errors.Join(rows.Close(), err)
}
