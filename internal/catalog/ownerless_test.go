package catalog

import (
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// attempt is another one at the same write.
func attempt(extents []stripe.Extent) []stripe.Extent {
	other := slices.Clone(extents)
	for i, e := range extents {
		other[i].Stripe = e.Stripe.Blob().Stripe(e.Stripe.Seq() + uint16(len(extents)))
	}
	return other
}

// before is a client that calls f once, just before it first puts a key in a space.
func (w *world) before(space string, f func()) *Catalog {
	f = sync.OnceFunc(f)
	return w.gateway(func(c *call) (*pb.TxnResponse, error) {
		for _, op := range c.Success[0].GetRequestTxn().GetSuccess() {
			if put := op.GetRequestPut(); put != nil && put.Key[len(w.prefix+"0/")] == space[0] {
				f()
			}
		}
		return c.send()
	})
}

func TestAFoundAttemptAtAWriteTakesNothingFromTheCommittedOne(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"first", "at the last moment", "afterwards"} {
		for _, kind := range []string{"an object", "a part"} {
			for _, way := range []string{"set aside", "revived"} {
				t.Run(way+" while "+kind+" is committed "+order, func(t *testing.T) {
					w := start(t, 2)
					o, u, h := w.object(key, "twice", 1), w.upload(key), w.hold()
					failed := Entry{Bucket: bucket, Object: &Object{Key: key, Size: o.Size, Extents: attempt(o.Extents)}}
					commit := sync.OnceValue(func() error {
						if kind == "a part" {
							return w.PutPart(ctx, u, &Part{Number: 1, Size: o.Size, Extents: o.Extents})
						}
						return w.Commit(ctx, bucket, o, Condition{})
					})
					switch order {
					case "first":
						h.c = w.lagging()
						w.must(commit())
					case "at the last moment":
						h.c = w.before(refSpace, func() { _ = commit() })
					}
					if way == "set aside" {
						w.must(h.SetAside(ctx, failed))
						w.must(commit())
						w.wantDead(w.Catalog, ids(o.Extents, failed.Extents()), nil)
						return
					}
					revived, err := h.Revive(ctx, Found{Entry: failed, Began: w.now()})
					if err != nil || revived != (order == "afterwards") {
						t.Fatalf("it was revived: %t, %v", revived, err)
					} else if revived {
						w.want(commit(), ErrUnknown)
						w.wantDead(w.Catalog, ids(failed.Extents()), nil)
					} else {
						w.must(commit())
						w.wantDead(w.Catalog, ids(o.Extents), nil)
					}
				})
			}
		}
	}
}

// large is an object that keeps its extents in part keys, and takes several calls to record. Nothing of it is committed.
func (w *world) large(u *Upload) Entry {
	parts := make([]Part, rowsPerCall)
	for i := range parts {
		parts[i] = Part{Number: i + 1, Size: 500, Extents: w.written(key, 5)}
	}
	e, err := Assemble(u, parts, &Object{Trace: w.written(key, 1)})
	w.must(err)
	return e
}

func TestPartsThatHaveMovedAreSetAsideWithoutHarmToTheirObject(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	u := w.upload(key)
	old := w.large(u)
	for _, p := range old.Parts {
		w.must(w.PutPart(ctx, u, &p))
	}
	o := &Object{Trace: old.Object.Trace}
	w.must(w.Complete(ctx, u, old.Parts, o, Condition{}))
	var moved []stripe.Extent
	for _, p := range old.Parts {
		copied := w.written(key, len(p.Extents))
		w.must(w.Relocate(ctx, bucket, o, Write{p.Number, p.Extents}, copied))
		moved = append(moved, copied...)
	}
	w.must(w.hold().SetAside(ctx, old))
	w.wantDead(w.Catalog, ids(moved, old.Extents()), nil)
	page, err := w.List(ctx, AsideBucket, Query{Limit: 1})
	w.must(err)
	w.must(w.Delete(ctx, AsideBucket, page.Entries[0].Key, Condition{}))
	w.must(w.later(2 * keepLog).Prune(ctx))
	w.wantDead(w.Catalog, ids(moved, o.Trace), nil)
	if extents, _, err := w.Extents(ctx, bucket, o, 0, o.Size); err != nil || !slices.Equal(extents, moved) {
		t.Errorf("the object has other extents: %v", err)
	}
}

func TestTwoSearchesDoNotShareALargeObject(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	e, first := w.large(w.upload(key)), w.hold()
	first.c = w.before(objectSpace, func() {
		if revived, err := w.hold().Revive(ctx, Found{Entry: e, Began: w.now()}); !revived {
			t.Errorf("the later search did not revive it: %v", err)
		}
	})
	w.want(first.SetAside(ctx, e), errHoldEnded)
	w.wantDead(w.Catalog, ids(e.Extents()), nil)
}

func TestALargeObjectKeepsTheReferencesThatWerePrunedWhileItWasRecorded(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	e, h := w.large(w.upload(key)), w.hold()
	w.wantDead(w.Catalog, ids(e.Extents()), ids(e.Extents()))
	h.c = w.before(objectSpace, func() { w.must(w.later(keepMarks + time.Hour).Prune(ctx)) })
	w.must(h.SetAside(ctx, e))
	w.wantDead(w.Catalog, ids(e.Extents()), nil)
}

func TestALargeObjectIsSetAsideOnceThoughEveryCallArrivesTwice(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.must(w.CreateBucket(ctx, AsideBucket, false))
	e, h := w.large(w.upload(key)), w.hold()
	h.c = w.gateway(func(c *call) (*pb.TxnResponse, error) {
		_, _ = c.send()
		return c.send()
	})
	w.must(h.SetAside(ctx, e))
	if n := w.count(objectSpace); n != 1 {
		t.Errorf("there are %d objects", n)
	}
}

// A pack's first attempt failed, and its first objects have left the second. A search sets those aside from the first.
func TestObjectsThatShareABlobKeepEachOfItsAttemptsAlive(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	run, h := w.written(key, 1), w.hold()
	run[0].Sharers = firstClaims + 1
	for range firstClaims {
		w.must(h.SetAside(ctx, Entry{Bucket: bucket, Object: &Object{Key: key, Size: 100, Extents: run}}))
		run[0].Offset += 200
	}
	live := &Object{Key: key, Size: 100, Extents: attempt(run)}
	w.must(w.Commit(ctx, bucket, live, Condition{}))
	w.wantDead(w.Catalog, ids(live.Extents), nil)
	w.wantDead(w.Catalog, ids(run, live.Extents), nil)
}
