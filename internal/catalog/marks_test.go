package catalog

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func (w *world) wantVacant(when string, c *Catalog, f Found, want bool) {
	w.t.Helper()
	if vacant, err := c.Vacant(ctx, f); err != nil || vacant != want {
		w.t.Errorf("%s, the key is vacant: %t, %v", when, vacant, err)
	}
}

func TestNoMarkProvesNothingFromBeforeMarksWereKept(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	f := w.lose()
	w.wantVacant("in a new cluster", w.Catalog, f, true)
	old := f
	old.BeforeLedgers = true
	w.wantVacant("for a write of 0.1", w.Catalog, old, false)
	w.must(w.DistrustMarks(ctx))
	w.wantVacant("after marks were lost", w.Catalog, f, false)
	f.Stored = w.now().Add(time.Minute)
	w.wantVacant("for a copy that was made since", w.Catalog, f, true)
}

// 0.2.0 loaded a backup with no date. Only the revision of the stamp shows it.
func TestAGroupFromAnUndatedBackupVouchesFromWhenThatIsNoticed(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	var backdate func([]*pb.ResponseOp)
	backdate = func(answers []*pb.ResponseOp) {
		for _, a := range answers {
			backdate(a.GetResponseTxn().GetResponses())
			for _, kv := range a.GetResponseRange().GetKvs() {
				if string(kv.Key) == w.prefix+"0/"+stampKey {
					kv.CreateRevision = backupRevision
				}
			}
		}
	}
	loaded := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		r, err := c.send()
		backdate(r.GetResponses())
		return r, err
	})
	f := w.lose()
	later := f
	later.Began = w.now().Add(time.Minute)
	w.wantVacant("before it is noticed", loaded, later, false)
	w.must(loaded.Prune(ctx))
	w.wantVacant("for an earlier write", loaded, f, false)
	w.wantVacant("for a later write", loaded, later, true)
}

func TestABackupSaysWhenItWasLoaded(t *testing.T) {
	loaded := time.UnixMilli(2e12)
	rows := HeadRows(0, 1, nil, nil, loaded.Add(-time.Hour), loaded)
	i := slices.IndexFunc(rows, func(row *mvccpb.KeyValue) bool { return string(row.Key) == marksSinceKey })
	if i < 0 || !markedSince(rows[i], loaded) || markedSince(rows[i], loaded.Add(time.Minute)) {
		t.Errorf("its rows are %v", rows)
	}
}

// The search is killed as soon as the object's own record is written.
func TestPruningTakesNothingFromAnObjectThatASearchIsRecording(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	e, h := w.large(w.upload(key)), w.hold()
	w.wantDead(w.Catalog, ids(e.Extents()), ids(e.Extents()))
	pruned := false
	h.c = w.before(objectSpace, func() {
		w.must(w.later(keepMarks + time.Hour).Prune(ctx))
		pruned = true
	})
	rows, err := w.freeRows(ctx, Entry{Bucket: AsideBucket, Object: e.Object, Parts: e.Parts})
	w.must(err)
	if added, err := h.put(ctx, h.c.home(), rows, anyRevision, nil); !added || !pruned {
		t.Fatalf("added: %t, pruned: %t, %v", added, pruned, err)
	}
	w.wantDead(w.Catalog, ids(e.Extents()), nil)
}
