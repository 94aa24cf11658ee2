package disk

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// bbolt's layout, in the machine's byte order. Positions count from the start of their element.
//
//	page     id u64, kind u16, elements u16, further pages u32, then the elements
//	branch   key position u32, key length u32, child's id u64
//	leaf     1 if it is a bucket u32, key position u32, key length u32, value length u32
//	bucket   root's id u64, sequence u64, then the root itself if its id is 0
const (
	headerSize                     = 16 // of a page, an element and a bucket alike
	branchPage, leafPage, metaPage = 1, 2, 4
)

var native = binary.NativeEndian

// walk visits each page of a database once. bbolt's own cursors and checks believe what they read: one
// flipped bit can send them round in a circle for ever, or crash a goroutine of theirs.
type walk struct {
	file     *os.File
	pageSize uint64
	seen     []bool
	applied  uint64
}

// checkDatabase returns the index of the last entry applied to it, which is zero if there is no file.
func checkDatabase(path string) (applied uint64, err error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return 0, nil
	}
	defer recoverDamage(&err) // the walk panics at a position outside its page, as etcd does at a bad revision
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return 0, err
	}
	defer db.Close()
	w := &walk{pageSize: uint64(db.Info().PageSize)}
	if w.file, err = os.Open(path); err != nil {
		return 0, err
	}
	defer w.file.Close()
	for id := range uint64(2) { // their checksums leave the header out
		header := make([]byte, headerSize)
		_, err := w.file.ReadAt(header, int64(id*w.pageSize))
		if err != nil || native.Uint64(header) != id || native.Uint16(header[8:]) != metaPage {
			return 0, fmt.Errorf("%w: the header of page %d", ErrDamaged, id)
		}
	}
	err = db.View(func(tx *bolt.Tx) error {
		w.seen = make([]bool, uint64(min(tx.Size(), info.Size()))/w.pageSize)
		return w.page(uint64(tx.Cursor().Bucket().Root()), &bucket{})
	})
	return w.applied, err
}

// bucket is one tree of keys. The outermost has no name, and holds all the others.
type bucket struct {
	name   []byte
	last   []byte // the last key seen in a leaf
	bounds []byte // the last key seen in a branch, which no later one may be below
}

func (w *walk) page(id uint64, b *bucket) error {
	var page []byte
	for n, more := uint64(0), uint64(0); n <= more; n++ {
		if id < 2 || id+n >= uint64(len(w.seen)) || w.seen[id+n] {
			return fmt.Errorf("%w: page %d is out of bounds, or used twice", ErrDamaged, id+n)
		}
		w.seen[id+n] = true
		page = append(page, make([]byte, w.pageSize)...)
		if _, err := w.file.ReadAt(page[n*w.pageSize:], int64((id+n)*w.pageSize)); err != nil {
			return err
		}
		more = uint64(native.Uint32(page[12:]))
	}
	if native.Uint64(page) != id {
		return fmt.Errorf("%w: page %d has another id", ErrDamaged, id)
	}
	return w.elements(page[:len(page):len(page)], b)
}

func (w *walk) elements(page []byte, b *bucket) error {
	kind, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	if kind != leafPage && (kind != branchPage || count == 0) {
		return fmt.Errorf("%w: a page of unknown kind in %q", ErrDamaged, b.name)
	}
	for i := range count {
		e := page[headerSize*(1+i):]
		field := func(n int) uint32 { return native.Uint32(e[4*n:]) }
		var key []byte
		if kind == branchPage {
			key = e[field(0):][:field(1)]
		} else {
			key = e[field(1):][:field(2)]
		}
		if bytes.Compare(key, b.last) <= 0 || bytes.Compare(key, b.bounds) < 0 {
			return fmt.Errorf("%w: keys out of order in %q", ErrDamaged, b.name)
		}
		var err error
		if kind == branchPage {
			b.bounds = key
			err = w.page(native.Uint64(e[8:]), b)
		} else {
			b.last = key
			err = w.pair(b, field(0), key, e[field(1):][len(key):][:field(3):field(3)])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *walk) pair(b *bucket, flags uint32, key, value []byte) error {
	in := func(name []byte) bool { return bytes.Equal(b.name, name) }
	switch {
	case b.name == nil && flags == 1 && native.Uint64(value) == 0:
		return w.elements(value[headerSize:], &bucket{name: key})
	case b.name == nil && flags == 1:
		return w.page(native.Uint64(value), &bucket{name: key})
	case b.name == nil || flags != 0:
		return fmt.Errorf("%w: a bucket out of place", ErrDamaged)
	case in(schema.Key.Name()):
		mvcc.BytesToBucketKey(key)
		return proto.Unmarshal(value, &mvccpb.KeyValue{})
	case in(schema.Members.Name()):
		var m membership.Member
		if json.Unmarshal(value, &m) != nil || m.ID.String() != string(key) || len(m.PeerURLs) != 1 {
			return fmt.Errorf("%w: a member's record", ErrDamaged)
		}
	case in(schema.Meta.Name()) && bytes.Equal(key, schema.MetaConsistentIndexKeyName):
		w.applied = binary.BigEndian.Uint64(value)
	}
	return nil
}
