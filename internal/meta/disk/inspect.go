package disk

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/meta/guard"
)

// Inspect checks that etcd can start from the folder as a member of this history. The log has checksums.
// The database has none, so only its structure is checked, and its content must still be compared with
// the peers'. It is doubtful if it has applied entries that the log lacks, as a power cut can also cause.
func (f Folder) Inspect(history guard.History) (l Log, doubtful bool, err error) {
	if l, err = f.repairedLog(); err != nil {
		return l, false, fmt.Errorf("the log: %w", err)
	}
	if l.history != history || l.state.GetCommit() > l.Last.Index {
		return l, false, fmt.Errorf("the log is %w: it contradicts itself or the ledger", ErrDamaged)
	}
	path := datadir.ToBackendFileName(string(f))
	applied, err := checkDatabase(path)
	if err == nil && applied < l.snapshot {
		// etcd was stopped while it swapped in a database from the leader, and will finish that.
		applied, err = checkDatabase(filepath.Join(filepath.Dir(path), fmt.Sprintf("%016x.snap.db", l.snapshot)))
	}
	if err == nil && applied < l.snapshot {
		err = fmt.Errorf("%w: it ends before the log begins", ErrDamaged)
	}
	if err != nil {
		return l, false, fmt.Errorf("the database: %w", err)
	}
	return l, applied > l.Last.Index, nil
}

// checkDatabase returns the index of the last entry applied to it, which is zero if there is no file.
func checkDatabase(path string) (applied uint64, err error) {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return 0, nil
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer recoverDamage(&err)
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return 0, err
	}
	defer db.Close()
	err = db.View(func(tx *bolt.Tx) error {
		if err := tx.ForEach(checkBucket); err != nil {
			return err
		}
		if meta := tx.Bucket(schema.Meta.Name()); meta != nil {
			if index := meta.Get(schema.MetaConsistentIndexKeyName); index != nil {
				applied = binary.BigEndian.Uint64(index)
			}
		}
		return nil
	})
	return applied, err
}

func checkBucket(name []byte, b *bolt.Bucket) error {
	var previous []byte
	return b.ForEach(func(key, value []byte) error {
		if bytes.Compare(previous, key) >= 0 || !bytes.Equal(b.Get(key), value) {
			return fmt.Errorf("%w: keys out of order in %q", ErrDamaged, name)
		}
		previous = key
		switch {
		case bytes.Equal(name, schema.Key.Name()):
			mvcc.BytesToBucketKey(key) // panics on a malformed revision
			return proto.Unmarshal(value, &mvccpb.KeyValue{})
		case bytes.Equal(name, schema.Members.Name()):
			var m membership.Member
			if json.Unmarshal(value, &m) != nil || m.ID.String() != string(key) || len(m.PeerURLs) != 1 {
				return fmt.Errorf("%w: a member's record", ErrDamaged)
			}
		}
		return nil
	})
}

// recoverDamage turns the panic with which etcd and bbolt meet bad bytes into an error.
func recoverDamage(err *error) {
	if r := recover(); r != nil {
		*err = fmt.Errorf("%w: %v", ErrDamaged, r)
	}
}
