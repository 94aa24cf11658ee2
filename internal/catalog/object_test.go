package catalog

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestAnObjectComesBackAsCommitted(t *testing.T) {
	t.Parallel()
	w := start(t, 3)
	o := w.object("a/\x00\xff", "content", 320)
	o.Headers = Headers{ContentType: "image/tiff", Expires: "never", User: map[string]string{"by": "\xe9"}}
	o.Checksum = Checksum{Algorithm: "CRC32", Value: []byte{1, 2, 3, 4}}
	w.must(w.Commit(ctx, bucket, o, Condition{}))
	got, err := w.Lookup(ctx, bucket, o.Key)
	w.must(err)
	if o.Revision = w.Peek(ctx, bucket, o.Key).Revision; !reflect.DeepEqual(got, o) {
		t.Fatalf("got %+v, want %+v", got, o)
	}
	if want := fmt.Sprintf("%x", md5.Sum([]byte("content"))); got.ETag() != want {
		t.Fatalf("ETag %s, want %s", got.ETag(), want)
	}
	_, err = w.Lookup(ctx, bucket, "other")
	w.want(err, ErrNoSuchKey)
	_, err = w.Lookup(ctx, bucket+"a", "/\x00\xff")
	w.want(err, ErrNoSuchBucket)
}

func TestConditions(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	etag := w.object("", "old", 0).ETag()
	for i, c := range []struct {
		cond            Condition
		absent, present error
	}{
		{Condition{}, nil, nil},
		{Condition{IfAbsent: true}, nil, ErrPrecondition},
		{Condition{IfMatch: "*"}, ErrNoSuchKey, nil},
		{Condition{IfMatch: etag}, ErrNoSuchKey, nil},
		{Condition{IfMatch: "other"}, ErrNoSuchKey, ErrPrecondition},
	} {
		key := fmt.Sprint(i)
		for _, try := range []func() error{
			func() error { return errorOf(w.Admit(ctx, bucket, key, c.cond)) },
			func() error { return w.Commit(ctx, bucket, w.object(key, "new", 1), c.cond) },
			func() error { return w.Delete(ctx, bucket, key, c.cond) },
		} {
			w.must(w.Delete(ctx, bucket, key, Condition{}))
			w.want(try(), c.absent)
			w.put(key, "old")
			w.want(try(), c.present)
		}
	}
}

func TestBadExtentsAreRefused(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	good := w.put(key, "x")
	short, mixed, foreign := w.object(key, "", 2), w.object(key, "", 2), w.object(key, "", 1)
	short.Size++
	mixed.Extents[1] = good.Extents[0]
	foreign.Extents[0].Stripe[7] ^= 1
	for _, o := range []*Object{short, mixed, foreign} {
		w.want(w.Commit(ctx, bucket, o, Condition{}), ErrInvalid)
	}
	// Extents that have a reference already cannot be told from a write that a restore has recorded.
	before := w.Peek(ctx, bucket, key).Revision
	w.want(w.Commit(ctx, bucket, good, Condition{}), errRecordedByAnother)
	if w.Peek(ctx, bucket, key).Revision != before {
		t.Error("extents were committed twice")
	}
}

func TestCommonOperationsTakeOneLinearizableCall(t *testing.T) {
	t.Parallel()
	w := start(t, 3)
	var calls atomic.Int64
	c := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if !c.local() {
			calls.Add(1)
		}
		return c.send()
	})
	costs := func(what string, want int64, err error) {
		t.Helper()
		if got := calls.Swap(0); got != want || (err != nil && !errors.Is(err, ErrNoSuchKey)) {
			t.Errorf("%s took %d linearizable calls, want %d; error %v", what, got, want, err)
		}
	}
	o := w.object(key, "second", 4)
	_, err := c.Lookup(ctx, bucket, key)
	costs("looking up a missing key", 1, err)
	costs("admitting", 0, errorOf(c.Admit(ctx, bucket, key, Condition{})))
	costs("creating", 1, c.Commit(ctx, bucket, w.object(key, "first", 4), Condition{IfAbsent: true}))
	costs("overwriting", 1, c.Commit(ctx, bucket, o, Condition{}))
	c.Peek(ctx, bucket, key)
	_, err = c.Lookup(ctx, bucket, key)
	costs("peeking and looking up", 1, err)
	_, err = c.Settle(ctx, ids(o.Extents), time.Time{})
	costs("settling live stripes", 0, err)
	costs("deleting", 1, c.Delete(ctx, bucket, key, Condition{}))
}

func errorOf(_ *Admission, err error) error { return err }

func TestAnAdmittedCommitOfANewKeyIsOneCall(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	var calls atomic.Int64
	c := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		calls.Add(1)
		return c.send()
	})
	a, err := c.Admit(ctx, bucket, key, Condition{})
	w.must(err)
	calls.Store(0)
	if w.must(a.Commit(ctx, w.object(key, "new", 1))); calls.Load() != 1 {
		t.Errorf("it took %d", calls.Load())
	}
}

func TestWhatChangesAfterAnAdmissionStillCounts(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	w.must(w.CreateBucket(ctx, "once", true))
	w.must(w.CreateBucket(ctx, "doomed", false))
	admit := func(bucket, key string, cond Condition) *Admission {
		a, err := w.Admit(ctx, bucket, key, cond)
		w.must(err)
		return a
	}
	plain, ifAbsent, late := admit(bucket, key, Condition{}), admit(bucket, key, Condition{IfAbsent: true}), admit(bucket, "late", Condition{})
	once, doomed := admit("once", key, Condition{}), admit("doomed", key, Condition{})

	first := w.put(key, "first")
	w.want(ifAbsent.Commit(ctx, w.object(key, "second", 1)), ErrPrecondition)
	w.must(plain.Commit(ctx, w.object(key, "third", 1)))
	w.wantDead(w.Catalog, ids(first.Extents), ids(first.Extents))

	w.must(w.Commit(ctx, "once", &Object{Key: key}, Condition{}))
	w.want(once.Commit(ctx, &Object{Key: key}), ErrWriteOnce)
	w.must(w.DeleteBucket(ctx, "doomed"))
	w.want(doomed.Commit(ctx, &Object{Key: key}), ErrNoSuchBucket)

	abandoned := w.object("late", "late", 1)
	w.wantDead(w.Catalog, ids(abandoned.Extents), ids(abandoned.Extents))
	w.want(late.Commit(ctx, abandoned), ErrAbandoned)
}

func TestALaggingMemberCausesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	gone, kept := w.put("gone", "x"), w.put("kept", "old")
	behind := w.lagging()
	w.must(w.Delete(ctx, bucket, "gone", Condition{}))
	w.must(w.CreateBucket(ctx, "new", false))
	newer, u := w.put("kept", "newer"), w.upload("parts")
	k := NewAccessKey("", nil)
	err := w.CreateAccessKey(ctx, k)
	w.must(err)

	got, err := behind.Lookup(ctx, bucket, "kept")
	if w.must(err); got.ETag() != newer.ETag() || behind.Peek(ctx, bucket, "kept").Revision == got.Revision {
		t.Fatal("Lookup is stale, or Peek is not")
	}
	w.wantDead(behind, ids(newer.Extents), nil)
	w.want(behind.Commit(ctx, bucket, w.object("kept", "", 1), Condition{IfMatch: kept.ETag()}), ErrPrecondition)
	w.must(errorOf(behind.Admit(ctx, bucket, "gone", Condition{IfAbsent: true})))
	w.must(behind.Commit(ctx, bucket, w.object("gone", "", 1), Condition{IfAbsent: true}))
	w.must(behind.Commit(ctx, "new", &Object{Key: key}, Condition{}))
	_, err = behind.Upload(ctx, bucket, "parts", u.ID)
	w.must(err)
	_, err = behind.AccessKey(ctx, k.ID)
	w.must(err)

	w.must(behind.Commit(ctx, bucket, w.object("kept", "newest", 1), Condition{}))
	if !slices.Equal(w.released(), ids(gone.Extents, kept.Extents, newer.Extents)) {
		t.Fatal("the log lacks a version that was replaced unexpectedly")
	}
}

// A distant gateway loses every race against a near one. It must not need to win any.
func TestAWriterOfAHotKeyDoesNotStarve(t *testing.T) {
	t.Parallel()
	w := start(t, 1).ofMembers()
	distant := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		w.put(key, "near")
		return c.send()
	}).waiting(10 * time.Second)
	w.must(distant.Commit(ctx, bucket, w.object(key, "far", 1), Condition{}))
	w.must(distant.Delete(ctx, bucket, key, Condition{}))
}

func TestConditionalWritersCountWithoutLosingAStep(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	const writers, each = 8, 15
	w.must(w.Commit(ctx, bucket, &Object{Key: key}, Condition{}))
	var all sync.WaitGroup
	for range writers {
		all.Go(func() {
			for won := 0; won < each; {
				old, err := w.Lookup(ctx, bucket, key)
				if err == nil {
					next := &Object{Key: key, MD5: [16]byte{old.MD5[0] + 1}}
					err = w.Commit(ctx, bucket, next, Condition{IfMatch: old.ETag()})
				}
				if err == nil {
					won++
				} else if !errors.Is(err, ErrPrecondition) {
					t.Error(err)
					return
				}
			}
		})
	}
	all.Wait()
	if got := w.Peek(ctx, bucket, key).MD5[0]; got != writers*each {
		t.Fatalf("counted to %d, want %d", got, writers*each)
	}
}

func TestUnknownIsToldFromFailed(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	failWrites := func(times int, err error) *Catalog {
		return w.gateway(func(c *call) (*pb.TxnResponse, error) {
			if c.writes() && times > 0 {
				times--
				return nil, err
			}
			return c.send()
		})
	}
	w.must(failWrites(5, rpctypes.ErrGRPCNoLeader).Commit(ctx, bucket, w.object(key, "", 1), Condition{}))

	// Time runs out once three writes have failed. By a clock it could run out before the first, with nothing in doubt.
	deleteInVain := func(failure error) error {
		limited, timeUp := context.WithCancel(ctx)
		defer timeUp()
		var writes atomic.Int32
		return w.gateway(func(c *call) (*pb.TxnResponse, error) {
			if !c.writes() {
				return c.send()
			}
			if writes.Add(1) == 3 {
				timeUp()
			}
			return nil, failure
		}).Delete(limited, bucket, key, Condition{})
	}
	w.want(deleteInVain(rpctypes.ErrGRPCNoLeader), ErrUnavailable)
	err := deleteInVain(errLost)
	if w.want(err, ErrUnknown); errors.Is(err, ErrUnavailable) {
		t.Fatal("an unknown outcome also claims that nothing was changed")
	}
}
