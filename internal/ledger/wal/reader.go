package wal

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

// reader is the log at one moment. It is a consensus.Log.
type reader struct {
	from pebble.Reader
	state
}

func newReader(from pebble.Reader) (*reader, error) {
	r := &reader{from: from}
	stored, err := lsm.Get(from, stateKey)
	if stored == nil || err != nil {
		return r, err
	}
	return r, format.Decode(stored, &r.state)
}

func (r *reader) State() consensus.State {
	return consensus.State{Promised: r.Promised, End: r.End.Position, Stable: r.Stable.Position, Trimmed: r.Trimmed.Index}
}

func (r *reader) Position(index uint64) (consensus.Position, error) {
	p, err := r.place(index)
	return p.Position, err
}

func (r *reader) After(index uint64) ([]consensus.Entry, error) {
	return r.entries(index, r.End.Index, supplyBytes)
}

func (r *reader) place(index uint64) (place, error) {
	for _, known := range []place{r.End, r.Trimmed} {
		if known.Index == index {
			return known, nil
		}
	}
	stored, err := lsm.Get(r.from, entryKey(index))
	if err != nil {
		return place{}, err
	}
	found, err := decodeRecord(index, stored)
	return place{found.Entry.Position, found.Offset}, err
}

// entries gives at least one, unless the range is empty.
func (r *reader) entries(after, through uint64, bytes int) (entries []consensus.Entry, err error) {
	if after >= through {
		return nil, nil
	}
	rows, err := r.from.NewIter(&pebble.IterOptions{LowerBound: entryKey(after + 1), UpperBound: entryKey(through + 1)})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(rows.Close(), err) }()
	for rows.First(); after < through && bytes > 0; rows.Next() {
		after++
		if !rows.Valid() {
			return nil, errMissing(after)
		}
		found, err := decodeRecord(after, rows.Value())
		if err != nil {
			return nil, err
		}
		entries, bytes = append(entries, found.Entry), bytes-entryOverhead-len(found.Entry.Data)
	}
	return entries, nil
}

func decodeRecord(index uint64, stored []byte) (r record, _ error) {
	if err := format.Decode(stored, &r); err != nil {
		return r, fmt.Errorf("%w: entry %d: %w", ErrDamaged, index, err)
	}
	if r.Entry.Index != index {
		return r, errMissing(index)
	}
	return r, nil
}

// ErrDamaged means that the disk holds something other than what was written.
var ErrDamaged = errors.New("the ledger's log is damaged")

func errMissing(index uint64) error {
	return fmt.Errorf("%w: entry %d is missing from the log", ErrDamaged, index)
}
