package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
)

// The first byte of each kind of row. The package comment has the layout.
const (
	keySpace   = "k"
	totalSpace = "t"
	leasesKey  = "l"
	stateKey   = "s"
)

// A row's flags say which numbers follow them.
const (
	hasVersion = 1 << iota // other than 1
	hasLease
	hasWeight
)

// ErrDamaged means that the disk holds something other than what was written.
var ErrDamaged = errors.New("the ledger's store is damaged")

// row is one revision of a key. It never changes. A nil row stands for a key that is absent.
type row struct {
	mvccpb.KeyValue
	weight ledgerapi.Weight
}

func (r *row) keyValue() *mvccpb.KeyValue {
	if r == nil {
		return nil
	}
	return &r.KeyValue
}

func (r *row) size() int {
	if r == nil {
		return 0
	}
	return len(r.Key) + len(r.Value)
}

func (r *row) appendHead(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(r.ModRevision))
	b = binary.AppendUvarint(b, uint64(r.ModRevision-r.CreateRevision))
	flags := len(b)
	b = append(b, 0)
	if r.Version != 1 {
		b[flags] |= hasVersion
		b = binary.AppendUvarint(b, uint64(r.Version))
	}
	if r.Lease != 0 {
		b[flags] |= hasLease
		b = binary.AppendUvarint(b, uint64(r.Lease))
	}
	if r.weight.Account != 0 {
		b[flags] |= hasWeight
		b = r.weight.Append(b)
	}
	return b
}

func (r *row) hash() uint64 {
	if r == nil {
		return 0
	}
	var head [8 * binary.MaxVarintLen64]byte
	return xxh3.HashSeed(r.Value, xxh3.HashSeed(r.appendHead(head[:0]), xxh3.Hash(r.Key)))
}

// decodeRow copies what it keeps.
func decodeRow(key, stored []byte) (*row, error) {
	r := new(row)
	if err := r.borrow(key, stored); err != nil {
		return nil, err
	}
	both := slices.Concat(r.Key, r.Value)
	r.Key, r.Value = both[:len(key):len(key)], both[len(key):]
	return r, nil
}

// borrow decodes a row that shares the bytes which it is given.
func (r *row) borrow(key, stored []byte) error {
	in := numbers{rest: stored}
	r.ModRevision = int64(in.next())
	r.CreateRevision, r.Version, r.Lease, r.weight = r.ModRevision-int64(in.next()), 1, 0, ledgerapi.Weight{}
	flags := in.next()
	if flags&hasVersion != 0 {
		r.Version = int64(in.next())
	}
	if flags&hasLease != 0 {
		r.Lease = int64(in.next())
	}
	if flags&hasWeight != 0 {
		r.weight = in.weight()
	}
	if in.malformed || !r.weight.Fits(key) {
		return fmt.Errorf("%w: the row of %q cannot be read", ErrDamaged, key)
	}
	r.Key, r.Value = key, in.rest
	return nil
}

// numbers reads varints.
type numbers struct {
	rest      []byte
	malformed bool
}

func (in *numbers) next() uint64 {
	n, size := binary.Uvarint(in.rest)
	if size <= 0 {
		in.malformed = true
		return 0
	}
	in.rest = in.rest[size:]
	return n
}
