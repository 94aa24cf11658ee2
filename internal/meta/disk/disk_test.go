package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/regrow-archive/regrow/internal/meta/guard"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestLedgerNoticesEveryFlippedBit(t *testing.T) {
	f := Folder(t.TempDir())
	want := MemberState{Group: "c", Member: "m", History: 7, Voter: true, Count: 3, Heard: map[string]uint64{"n": 4}}
	check(t, f.WriteMemberState(want))
	if got, err := f.ReadMemberState(); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("read %+v, %v", got, err)
	}
	data, err := os.ReadFile(f.path("ledger"))
	check(t, err)
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		check(t, os.WriteFile(f.path("ledger"), data, 0o600))
		if _, err := f.ReadMemberState(); !errors.Is(err, ErrDamaged) || f.Blank() {
			t.Fatalf("with bit %d flipped: %v", bit, err)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func founded(t *testing.T) Folder {
	f := Folder(t.TempDir())
	check(t, f.Create(7, 1, []*membership.Member{{ID: 1}, {ID: 2}, {ID: 3}}))
	return f
}

func TestPromiseSpendsTheVoteAndNeverLowersTheTerm(t *testing.T) {
	f := founded(t)
	for _, step := range [][2]uint64{{1, 1}, {5, 5}, {3, 5}} {
		_, err := f.Promise(step[0])
		check(t, err)
		l, err := f.Tail()
		check(t, err)
		if l.Term != step[1] || l.state.GetVote() != 1 || l.state.GetCommit() != 3 || l.Last != (guard.Position{Term: 1, Index: 3}) {
			t.Fatalf("after a promise of %d: %+v", step[0], l)
		}
	}
}

func TestInspect(t *testing.T) {
	put := func(bucket, key, value []byte) func(Folder) error {
		return func(f Folder) error {
			check(t, os.Mkdir(datadir.ToSnapDir(string(f)), 0o700))
			db, err := bolt.Open(datadir.ToBackendFileName(string(f)), 0o600, nil)
			check(t, err)
			defer db.Close()
			return db.Update(func(tx *bolt.Tx) error {
				b, err := tx.CreateBucket(bucket)
				check(t, err)
				return b.Put(key, value)
			})
		}
	}
	applied := func(index byte) func(Folder) error {
		return put(schema.Meta.Name(), schema.MetaConsistentIndexKeyName, []byte{7: index})
	}
	for name, c := range map[string]struct {
		change        func(Folder) error
		doubtful, bad bool
	}{
		"sound":                   {change: applied(3)},
		"applied beyond the log":  {change: applied(4), doubtful: true},
		"a malformed revision":    {change: put(schema.Key.Name(), []byte("x"), nil), bad: true},
		"a member's id changed":   {change: put(schema.Members.Name(), []byte("2"), []byte(`{"id":3,"peerURLs":[""]}`)), bad: true},
		"another history's files": {change: func(f Folder) error { return f.Create(8, 1, nil) }, bad: true},
		"no log":                  {change: func(f Folder) error { return os.RemoveAll(datadir.ToWALDir(string(f))) }, bad: true},
	} {
		f := founded(t)
		check(t, c.change(f))
		if _, doubtful, err := f.Inspect(7); doubtful != c.doubtful || (err != nil) != c.bad {
			t.Errorf("%s: doubtful %v, %v", name, doubtful, err)
		}
	}
}

// The folder may be another cluster's of the same name, or one of several copies that an operator tries in turn.
func TestFilesOfAnotherHistoryAreNeverErased(t *testing.T) {
	f := founded(t)
	for _, history := range []guard.History{8, 7, 8} {
		check(t, f.Create(history, 1, nil))
	}
	for _, name := range []string{"history-7", "history-7-2", "history-8"} {
		_, err := os.Stat(f.path(name + "/wal"))
		check(t, err)
	}
}

// A limit on the size of files stands in for the full disk.
func TestATornLogIsNotDamagedWhileThereIsNoRoomToRepairIt(t *testing.T) {
	f := founded(t)
	w, err := wal.Open(zap.NewNop(), datadir.ToWALDir(string(f)), &walpb.Snapshot{})
	check(t, err)
	_, _, _, err = w.ReadAll()
	check(t, err)
	last := &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(4)), Data: bytes.Repeat([]byte{1}, 2<<20)}
	check(t, errors.Join(w.Save(&raftpb.HardState{}, []*raftpb.Entry{last}), w.Close()))
	segments, err := filepath.Glob(f.path("member/wal/*.wal"))
	check(t, err)
	check(t, errors.Join(os.Truncate(segments[0], 1<<20), os.Truncate(segments[0], wal.SegmentSizeBytes)))

	var roomy syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &roomy))
	check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 4 << 20, Max: roomy.Max}))
	_, _, err = f.Inspect(7)
	check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &roomy))
	if !Hindered(err) {
		t.Errorf("with no room: %v", err)
	}
	if l, _, err := f.Inspect(7); err != nil || l.Last.Index != 3 {
		t.Errorf("with room: %+v, %v", l, err)
	}
}
