package disk

import (
	"errors"
	"os"

	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/meta/guard"
)

// revisionLeap takes a re-formed group past any revision that its lost members can have reached.
const revisionLeap = 1 << 32

func (f Folder) staged() Folder { return Folder(f.path("reformed")) }

// CommitAll marks the whole log as committed. A member hears of a commit only after it has taken part in it, so its
// last entries may have been acknowledged. The member must never rejoin its group with this log.
func (f Folder) CommitAll() error {
	_, err := f.withLog(wal.Open, func(w *wal.WAL, l *Log) error {
		// Only a new term makes Save sync.
		return w.Save(&raftpb.HardState{Term: new(l.Term + 1), Commit: &l.Last.Index}, nil)
	})
	return err
}

// Stage makes a group of one member from the database, by etcd's own snapshot restore, and gives its history.
// token must differ from every earlier one. Nothing else changes until Adopt.
func (f Folder) Stage(name, peerURL, token string) (_ guard.History, err error) {
	defer recoverDamage(&err)
	staged := string(f.staged())
	if err := os.RemoveAll(staged); err != nil {
		return 0, err
	}
	err = snapshot.NewV3(zap.NewNop().WithOptions(zap.WithFatalHook(zapcore.WriteThenPanic))).Restore(snapshot.RestoreConfig{
		SnapshotPath: datadir.ToBackendFileName(string(f)), SkipHashCheck: true, OutputDataDir: staged,
		Name: name, PeerURLs: []string{peerURL}, InitialCluster: name + "=" + peerURL, InitialClusterToken: token,
		RevisionBump: revisionLeap, MarkCompacted: true,
	})
	if err != nil {
		return 0, err
	}
	l, err := f.staged().Tail()
	for _, dir := range []string{datadir.ToSnapDir(staged), datadir.ToMemberDir(staged), staged, string(f)} {
		err = errors.Join(err, atomicfile.SyncDir(dir))
	}
	return l.history, err
}

// Adopt puts the staged files in the place of etcd's, if they are of this history. It can be repeated after a crash.
func (f Folder) Adopt(history guard.History) error {
	if l, err := f.staged().Tail(); Hindered(err) {
		return err
	} else if err != nil || l.history != history {
		return nil
	}
	member := datadir.ToMemberDir(string(f))
	if err := f.clear(history); err != nil {
		return err
	} else if err := errors.Join(os.Remove(member), os.Rename(datadir.ToMemberDir(string(f.staged())), member), atomicfile.SyncDir(string(f))); err != nil {
		return err
	}
	return os.RemoveAll(string(f.staged()))
}
