// Package disk reads and prepares an etcd member's folder. Only Tail and Entry may be used while etcd runs.
//
//	ledger        the state file: whose folder this is, and the counts of package guard
//	crash         Go's report of the last run's crash, if it crashed
//	member/       etcd's own log and database
//	reformed/     what is to take its place, while the group is re-formed from this member
//	history-HEX/  a member/ of another founding of the group, or with changes that it has lost; kept for the operator
//
// The state file is a version byte, a CBOR map, and the CRC-32C of both, big-endian.
package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/guard"
)

// Releases before 0.2.0 read only version 2. So they do not start on a database that may hold later records.
var memberStateFormat = versioned.Format{Version: 3, Earlier: versioned.Migrations{2: versioned.Unchanged}}

// ErrDamaged marks files that fail their checks.
var ErrDamaged = errors.New("damaged")

// Folder is the path of a member's folder.
type Folder string

// MemberState is what a member keeps outside Raft.
type MemberState struct {
	Stamp   topology.Stamp
	Group   string
	Member  string
	History guard.History
	Voter   bool              // the log is a voter's, and is not known to be old
	Count   uint64            // this member's
	Heard   map[string]uint64 // its peers', by name

	Founders []string // of History, if this member was one

	Reformed           guard.History    // the founding that History was re-formed from, if it was
	Generation, Latest guard.Generation // of the log, and the highest that was heard of
	Seats              int              // the most voters that a re-formed group has had; zero for any other
}

// Origin is the founding that the log descends from.
func (l MemberState) Origin() guard.History { return cmp.Or(l.Reformed, l.History) }

// Retired says that the group has been re-formed since the log was begun.
func (l MemberState) Retired() bool { return l.Latest > l.Generation }

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

// Blank says whether the folder holds neither a state file nor any of etcd's files.
func (f Folder) Blank() bool {
	_, noStateFile := os.Stat(f.path("ledger"))
	_, noMember := os.Stat(datadir.ToMemberDir(string(f)))
	return errors.Is(noStateFile, fs.ErrNotExist) && errors.Is(noMember, fs.ErrNotExist)
}

// ReadMemberState returns the state file, which is zero if there is none.
func (f Folder) ReadMemberState() (MemberState, error) {
	var l MemberState
	data, err := os.ReadFile(f.path("ledger"))
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	} else if err != nil {
		return l, err
	}
	if err := memberStateFormat.DecodeFile(data, &l); errors.Is(err, versioned.ErrChecksum) {
		return l, fmt.Errorf("%s is %w", f.path("ledger"), ErrDamaged)
	} else if err != nil {
		return l, fmt.Errorf("%s: %w", f.path("ledger"), err)
	}
	return l, nil
}

// WriteMemberState replaces the state file, atomically and durably.
func (f Folder) WriteMemberState(l MemberState) error {
	return atomicfile.Write(f.path("ledger"), memberStateFormat.EncodeFile(l), 0o600)
}

// RecordCrashes has this process's crash, should it come, written to the folder, and says whether one
// is recorded already. A flipped bit can crash etcd where no recover reaches.
func (f Folder) RecordCrashes() (crashed bool, err error) {
	file, err := os.OpenFile(f.path("crash"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	return info.Size() > 0, debug.SetCrashOutput(file, debug.CrashOptions{})
}

// ForgetCrash clears the record, once the database has been replaced or found sound.
func (f Folder) ForgetCrash() error { return os.Truncate(f.path("crash"), 0) }
