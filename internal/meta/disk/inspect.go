package disk

import (
	"fmt"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/regrow-archive/regrow/internal/meta/guard"
)

// Inspect checks that etcd can start from the folder as a member of this history. The log has checksums.
// The database has none, so only its structure is checked, and its content must still be compared with
// the peers'. It is doubtful if it has applied entries that the log lacks, as a power cut can also cause.
// An error means damage, unless it is Hindered.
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

// recoverDamage turns the panic with which etcd and bbolt meet bad bytes into an error.
func recoverDamage(err *error) {
	r := recover()
	if cause, ok := r.(error); ok && Hindered(cause) {
		*err = cause
	} else if r != nil {
		*err = fmt.Errorf("%w: %v", ErrDamaged, r)
	}
}
