package disk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/meta/guard"
)

// etcd allocates two segments ahead of need, and Tail reads a whole one: its 64 MB is too much for both.
func init() { wal.SegmentSizeBytes = 8 << 20 }

// Log describes a member's Raft log.
type Log struct {
	ID   types.ID
	Term uint64
	Last guard.Position

	history  guard.History
	state    *raftpb.HardState
	snapshot uint64 // the index after which the entries start
}

type walOpener func(*zap.Logger, string, *walpb.Snapshot) (*wal.WAL, error)

// Tail reads the log without changing it.
func (f Folder) Tail() (Log, error) { return f.withLog(wal.OpenForRead, nil) }

// Commit is the index up to which the log is known to be committed.
func (l Log) Commit() uint64 { return l.state.GetCommit() }

// Entry finds the entry at an index. It may be used while etcd runs.
func (f Folder) Entry(index uint64) (_ guard.Entry, err error) {
	defer recoverDamage(&err)
	dir := datadir.ToWALDir(string(f))
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	snapshots = slices.DeleteFunc(snapshots, func(s *walpb.Snapshot) bool { return s.GetIndex() >= index })
	if err != nil || len(snapshots) == 0 {
		return 0, err
	}
	w, err := wal.OpenForRead(zap.NewNop(), dir, snapshots[len(snapshots)-1])
	if err != nil {
		return 0, nil // the files that go back so far have been deleted
	}
	defer w.Close()
	_, _, entries, err := w.ReadAll()
	if err != nil && !errors.Is(err, wal.ErrSliceOutOfRange) { // which is a gap that a leader's snapshot filled
		return 0, err
	}
	for _, e := range entries {
		if e.GetIndex() == index {
			return guard.Entry(xxh3.HashSeed(e.GetData(), e.GetTerm()) | 1), nil
		}
	}
	return 0, nil
}

// Promise raises the log's term to at least this one, and spends the vote in it if that is still free,
// for a forgotten run may have cast it.
func (f Folder) Promise(term uint64) (Log, error) {
	return f.withLog(wal.Open, func(w *wal.WAL, l *Log) error {
		if l.Term >= term && l.state.GetVote() != 0 {
			return nil
		}
		l.Term = max(l.Term, term)
		return w.Save(&raftpb.HardState{Term: &l.Term, Vote: new(uint64(l.ID)), Commit: l.state.Commit}, nil)
	})
}

// repairedLog reads the log as etcd is about to, cutting off a last record that a crash tore.
func (f Folder) repairedLog() (Log, error) {
	l, err := f.withLog(wal.Open, nil)
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		return l, err
	}
	// A full disk tears records too. Repair copies a segment first, and does not say why it fails.
	for range 2 {
		if wal.Repair(zap.NewNop(), datadir.ToWALDir(string(f))) {
			return f.withLog(wal.Open, nil)
		}
		if cause := f.trySegment(); Hindered(cause) {
			return l, cause
		}
	}
	return l, err
}

func (f Folder) withLog(open walOpener, edit func(*wal.WAL, *Log) error) (l Log, err error) {
	defer recoverDamage(&err)
	dir := datadir.ToWALDir(string(f))
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return l, err
	}
	if len(snapshots) == 0 {
		return l, errors.New("the log has no start")
	}
	start := snapshots[len(snapshots)-1]
	w, err := open(zap.NewNop(), dir, start)
	if err != nil {
		return l, err
	}
	defer w.Close() // Save has synced, and closing a log that was only read always fails
	header, state, entries, err := w.ReadAll()
	if err != nil {
		return l, err
	}
	var ids pb.Metadata
	if err := proto.Unmarshal(header, &ids); err != nil {
		return l, err
	}
	l = Log{
		ID: types.ID(ids.GetNodeID()), Term: state.GetTerm(), Last: guard.Position{Term: start.GetTerm(), Index: start.GetIndex()},
		history: guard.History(ids.GetClusterID()), state: state, snapshot: start.GetIndex(),
	}
	if n := len(entries); n > 0 {
		l.Last = guard.Position{Term: entries[n-1].GetTerm(), Index: entries[n-1].GetIndex()}
	}
	if edit != nil {
		err = edit(w, &l)
	}
	return l, err
}

// Create replaces etcd's files by a new log. A founder's log starts by adding all the founders, as
// etcd's own would; a learner has no founders, and its log is empty.
//
// Left to itself etcd would compare peers' addresses through DNS, which a member behind a proxy lacks.
func (f Folder) Create(history guard.History, id types.ID, founders []*membership.Member) error {
	if err := f.clear(history); err != nil {
		return err
	}
	header, err := proto.Marshal(&pb.Metadata{NodeID: new(uint64(id)), ClusterID: new(uint64(history))})
	if err != nil {
		return err
	}
	entries := make([]*raftpb.Entry, len(founders))
	for i, m := range founders {
		change := &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(m.ID))}
		if change.Context, err = json.Marshal(m); err != nil {
			return err
		}
		entries[i] = &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: new(uint64(1)), Index: new(uint64(i + 1))}
		if entries[i].Data, err = proto.Marshal(change); err != nil {
			return err
		}
	}
	w, err := wal.Create(zap.NewNop(), datadir.ToWALDir(string(f)), header)
	if err != nil {
		return err
	}
	err = w.Save(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(len(entries)))}, entries)
	return errors.Join(err, w.Close(), atomicfile.SyncDir(string(f)))
}

// clear deletes files that the group holds newer copies of, and sets aside those of another history.
func (f Folder) clear(history guard.History) error {
	member := datadir.ToMemberDir(string(f))
	if old, err := f.Tail(); Hindered(err) {
		return err
	} else if err == nil && old.history != history {
		if _, err := f.SetAside(old.history); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(member); err != nil {
		return err
	}
	return os.Mkdir(member, 0o700)
}

// SetAside keeps etcd's files, which are of this history, for the operator, and says where.
func (f Folder) SetAside(history guard.History) (path string, _ error) {
	path = f.unusedPath(fmt.Sprintf("history-%x", uint64(history)))
	return path, os.Rename(datadir.ToMemberDir(string(f)), path)
}

// unusedPath numbers a name that is taken.
func (f Folder) unusedPath(name string) string {
	path := f.path(name)
	for n := 2; ; n++ {
		if _, err := os.Lstat(path); err != nil {
			return path
		}
		path = f.path(fmt.Sprint(name, "-", n))
	}
}
