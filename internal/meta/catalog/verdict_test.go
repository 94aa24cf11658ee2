package catalog

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// nodes are a Witness.
type nodes struct {
	noRoom  error
	onWrite func() error

	mu      sync.Mutex
	stripes int
	stored  []Verdict
}

func (n *nodes) AwaitRoom(context.Context, bool) error { return n.noRoom }

func (n *nodes) WriteVerdicts(_ context.Context, _ stripe.Group, encoded []byte) error {
	if n.onWrite != nil {
		if err := n.onWrite(); err != nil {
			return err
		}
	}
	verdicts, err := ParseVerdicts(encoded)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.stripes, n.stored = n.stripes+1, append(n.stored, verdicts...)
	return err
}

func (w *world) witnessed(deliver func(*call) (*pb.TxnResponse, error)) (*Catalog, *nodes) {
	c, n := w.gateway(deliver), new(nodes)
	c.RequireVerdicts(n)
	return c, n
}

// merge has a restore find nothing to do, and begin a new era.
func (w *world) merge() {
	h, err := w.home().fence.State(ctx)
	w.must(err)
	w.must(w.home().fence.Fence(ctx, h.Head.Era, "for a merge"))
	r, err := w.BeginRestore(ctx, []bool{true})
	w.must(err)
	w.must(r.Finish(ctx))
	time.Sleep(2 * time.Millisecond) // past its floor
}

func TestEveryDecisionHasAVerdictWithItsPlaceInHistory(t *testing.T) {
	t.Parallel()
	for _, lossy := range []bool{false, true} {
		w := start(t, 1)
		w.merge()
		var lose atomic.Bool
		c, n := w.witnessed(func(c *call) (*pb.TxnResponse, error) {
			r, err := c.send()
			if c.writes() && lose.Swap(false) {
				return nil, errLost
			}
			return r, err
		})
		var last stripe.Position
		var link Link
		want := func(kind VerdictKind, change func() error) Verdict {
			t.Helper()
			lose.Store(lossy)
			before := len(n.stored)
			if w.must(change()); len(n.stored) != before+1 || n.stored[before].Kind != kind {
				t.Fatalf("want a verdict of kind %d, got %+v", kind, n.stored[before:])
			}
			v := n.stored[before]
			if v.At.Era != 1 || v.At.Compare(last) <= 0 || v.Receipt == nil && v.Write == nil || *v.Follows != link {
				t.Fatalf("%+v comes after %+v", v, last)
			}
			last, link = v.At, v.Link()
			return v
		}
		o := w.object(key, "", 2)
		v := want(Committed, func() error { return c.Commit(ctx, bucket, o, Condition{}) })
		if *v.Write != o.Extents[0] || v.At.Revision != w.Peek(ctx, bucket, key).Revision || v.Modified != o.Modified.UnixMilli() {
			t.Errorf("%+v is not of %+v", v, o)
		}
		u, done := w.upload(key), &Object{Trace: w.written(key, 1)}
		parts := []Part{w.part(u, 1, 1)}
		if v := want(Committed, func() error { return c.Complete(ctx, u, parts, done, Condition{}) }); !slices.Equal(v.Released, blobsOf(o.Extents)) {
			t.Errorf("%+v does not name what it has replaced", v)
		}
		want(Committed, func() error { return c.Reaffirm(ctx, bucket, w.Peek(ctx, bucket, key)) })
		want(Deleted, func() error { return c.Delete(ctx, bucket, key, Condition{}) })
		w.want(c.Reaffirm(ctx, bucket, done), ErrReplaced)
		u = &Upload{Bucket: bucket, Key: key, Checksum: Checksum{Algorithm: "CRC32"}, Starter: "someone"}
		if v := want(UploadBegun, func() error { return c.CreateUpload(ctx, u) }); !reflect.DeepEqual(v.Begun(), u) || v.Life == 0 {
			t.Errorf("%+v is not of %+v", v, u)
		}
		want(Aborted, func() error { return c.Abort(ctx, u) })
		b, err := w.Bucket(ctx, bucket)
		w.must(err)
		if v := want(BucketDeleted, func() error { return c.DeleteBucket(ctx, bucket) }); v.Modified != b.Created.UnixMilli() {
			t.Errorf("%+v is not of %+v", v, b)
		}
		if v := want(BucketMade, func() error { return c.CreateBucket(ctx, bucket, false) }); v.Life <= b.Created.UnixMilli() || !c.Fitting(v, 0) {
			t.Errorf("%+v is not of a later bucket than %+v", v, b)
		}
	}
}

func TestVerdictsThatWaitTogetherShareAStripe(t *testing.T) {
	t.Parallel()
	const many = 100
	w := start(t, 1)
	c, n := w.witnessed((*call).send)
	k := &c.home().memory.clerk
	var writing atomic.Int32
	open := make(chan struct{})
	n.onWrite = func() error { writing.Add(1); <-open; return nil }
	var all errgroup.Group
	record := func(i int) { all.Go(func() error { return c.home().record(ctx, Verdict{Key: fmt.Sprint(i)}) }) }
	for i := range verdictWrites {
		for record(i); int(writing.Load()) <= i; {
			time.Sleep(time.Millisecond)
		}
	}
	for i := range many {
		record(i)
	}
	for waiting := 0; waiting < many; time.Sleep(time.Millisecond) {
		k.mu.Lock()
		if len(k.waiting) > 0 {
			waiting = len(k.waiting[0].verdicts)
		}
		k.mu.Unlock()
	}
	close(open)
	if w.must(all.Wait()); n.stripes != verdictWrites+1 || len(n.stored) != verdictWrites+many {
		t.Errorf("%d verdicts are in %d stripes", len(n.stored), n.stripes)
	}
}

func TestAChangeWithoutItsVerdictIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.put(key, "kept")
	c, n := w.witnessed((*call).send)
	n.noRoom = stripe.ErrNoPlacement
	w.want(c.Delete(ctx, bucket, key, Condition{}), ErrUnavailable)
	if w.Peek(ctx, bucket, key) == nil {
		t.Fatal("a delete was made that could not be recorded")
	}

	for _, restored := range []bool{false, true} {
		n.noRoom, n.onWrite, n.stored = nil, func() error { return stripe.ErrNoPlacement }, nil
		w.want(c.Delete(ctx, bucket, key, Condition{}), ErrUnwitnessed)
		c.home().payOwed(ctx)
		if n.onWrite = nil; restored {
			w.merge()
		}
		c.home().payOwed(ctx)
		if len(n.stored) == 1 == restored {
			t.Errorf("restored meanwhile: %t; the nodes have %+v", restored, n.stored)
		}
	}
}

// A restore waits for PromptVerdict before it lists the nodes.
func TestAVerdictThatARestoreMayHaveMissedIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		w := start(t, 1)
		c, n := w.witnessed((*call).send)
		n.onWrite = func() error {
			if time.Sleep(PromptVerdict); restored {
				w.merge()
			}
			return nil
		}
		err := c.Commit(ctx, bucket, w.object(key, "", 1), Condition{})
		if errors.Is(err, ErrUnwitnessed) != restored || !restored && err != nil {
			t.Errorf("restored meanwhile: %t; got %v", restored, err)
		}
	}
}

func TestAWriteWhoseLabelPromisesAVerdictGetsOne(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	old := w.put(key, "old")
	c, n := w.witnessed((*call).send)
	a, err := c.Admit(ctx, bucket, key, Condition{})
	if w.must(err); a.Saw == nil || a.Saw.Modified != old.Modified.UnixMilli() {
		t.Fatalf("it saw %+v", a.Saw)
	}
	w.must(a.Commit(ctx, w.object(key, "promised", 1)))
	if len(n.stored) != 1 {
		t.Errorf("the nodes have %+v", n.stored)
	}
}

func TestWhatIsSetAsideHasAVerdictUntilItIsGone(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.must(w.DeleteBucket(ctx, bucket)) // whose first verdict would have to be kept
	c, n := w.witnessed((*call).send)
	setAside := func(key string) *Object {
		o := w.object(key, "", 1)
		h, err := w.home().fence.State(ctx)
		w.must(errors.Join(err, w.home().fence.Fence(ctx, h.Head.Era, "for a merge")))
		r, err := w.BeginRestore(ctx, []bool{true})
		w.must(err)
		w.must(errors.Join(r.Apply(ctx, []Edit{{Add: []Entry{{Bucket: AsideBucket, Object: o}}}}), r.Finish(ctx)))
		time.Sleep(2 * time.Millisecond) // past its floor
		return o
	}
	want := func(when string, every time.Duration, verdicts int, keptSince time.Time) {
		t.Helper()
		n.stored = nil
		_ = c.Restate(ctx, every)
		since, err := c.RestatedSince(ctx)
		n.stored = slices.DeleteFunc(n.stored, func(v Verdict) bool { return v.Kind == BucketMade })
		if w.must(err); len(n.stored) != verdicts || since[0].Before(keptSince) || keptSince.IsZero() && since[0].UnixMilli() > 0 {
			t.Fatalf("%s, %d verdicts are stored, and all are kept from %v on", when, len(n.stored), since)
		}
	}
	now := func() time.Time { return time.Now().Truncate(time.Millisecond) }
	want("with nothing set aside", 0, 0, now())
	first := setAside("first")
	n.onWrite = func() error { return stripe.ErrNoPlacement }
	want("while the nodes take nothing", time.Hour, 0, time.Time{})
	n.onWrite = sync.OnceValue(func() error { setAside("second"); return nil })
	want("if a restore comes meanwhile", time.Hour, 1, time.Time{})
	began := now()
	want("after that", time.Hour, 2, began)
	want("just afterwards", time.Hour, 0, began)
	want("when the time has come", 0, 2, now())
	setAside("third")
	want("after one more restore", time.Hour, 3, now())

	n.stored = nil
	w.must(c.Delete(ctx, AsideBucket, first.Key, Condition{}))
	if len(n.stored) != 2 || n.stored[0].Kind != SetAside || *n.stored[0].Write != first.Extents[0] || !c.Fitting(n.stored[0], 0) {
		t.Errorf("its delete has left %+v", n.stored)
	}
}

// The first request's gateway has died between the change and its verdict.
func TestARepeatedChangeInACrowdedGroupHasAVerdict(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.merge()
	c, n := w.witnessed(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() {
			t.Error("the group was written to")
		}
		return c.send()
	})
	c.RequireRoom(func(stripe.Group) bool { return true })
	u, done := w.upload(key), &Object{Trace: w.written(key, 1)}
	w.must(w.Complete(ctx, u, []Part{w.part(u, 1, 1)}, done, Condition{}))
	o := w.Peek(ctx, bucket, key)
	w.must(c.Reaffirm(ctx, bucket, o))
	w.must(w.Delete(ctx, bucket, key, Condition{}))
	w.must(c.Delete(ctx, bucket, key, Condition{}))
	if len(n.stored) != 2 {
		t.Fatalf("the verdicts are %+v", n.stored)
	}
	first, second := n.stored[0], n.stored[1]
	known, err := c.ContentsBehindFence(0).Knows(ctx, n.stored[:1])
	if w.must(err); first.Kind != Committed || first.At.Revision != o.Revision || first.At.Era == 0 || !known[0] {
		t.Errorf("the completion has %+v", first)
	}
	if second.Kind != Deleted || !second.Restated() || second.At.Compare(first.At) <= 0 || second.Modified == 0 {
		t.Errorf("the delete has %+v", second)
	}
	n.onWrite = func() error { return errLost }
	w.want(c.Delete(ctx, bucket, key, Condition{}), ErrUnwitnessed)
}

// A restore ignores such a delete if its date is before the version's.
func TestARepeatedDeleteInACrowdedGroupIsDatedAfterWhatWasDeleted(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	c, n := w.witnessed((*call).send)
	c.RequireRoom(func(stripe.Group) bool { return true })
	now := time.Now()
	c.now, w.now = func() time.Time { return now }, func() time.Time { return now.Add(clocksDiffer / 2) }
	deleted := w.put(key, "deleted")
	w.must(w.Delete(ctx, bucket, key, Condition{}))
	w.must(c.Delete(ctx, bucket, key, Condition{}))
	if len(n.stored) != 1 || !n.stored[0].Time().After(deleted.Modified) {
		t.Errorf("a version of %d has the verdicts %+v", deleted.Modified.UnixMilli(), n.stored)
	}
}

func TestABucketAndAnUploadHaveAVerdictUntilTheyAreGone(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	c, n := w.witnessed((*call).send)
	u := w.upload(key)
	b, err := w.Bucket(ctx, bucket)
	w.must(err)
	want := func(when string, every time.Duration, kinds ...VerdictKind) time.Time {
		t.Helper()
		n.stored = nil
		w.must(c.Restate(ctx, every))
		if !slices.EqualFunc(n.stored, kinds, func(v Verdict, kind VerdictKind) bool {
			return v.Kind == kind && v.Life == b.Created.UnixMilli() && v.Restated() && v.At.Revision > 0 && c.Fitting(v, 0)
		}) {
			t.Fatalf("%s, the nodes get %+v", when, n.stored)
		}
		since, err := c.RestatedSince(ctx)
		w.must(err)
		return since[0]
	}
	if since := want("while they are young", time.Hour); !since.Equal(b.Created) {
		t.Errorf("verdicts are kept from %v on, and the bucket's first is of %v", since, b.Created)
	}
	want("when the time has come", 0, BucketMade, UploadBegun)
	w.must(w.Abort(ctx, u))
	want("after an abort", 0, BucketMade)
	w.upload(key)
	w.must(w.DeleteBucket(ctx, bucket))
	want("once the bucket is deleted", 0)

	n.noRoom = stripe.ErrNoPlacement
	w.want(c.CreateBucket(ctx, bucket, false), ErrUnavailable)
	_, err = w.Bucket(ctx, bucket)
	w.want(err, ErrNoSuchBucket)
}

func TestOnlyAPartThatReplacesAnotherHasAVerdict(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	u := w.upload(key)
	behind := w.lagging() // which sees no part, and so learns from its transaction what that has replaced
	n := new(nodes)
	behind.RequireVerdicts(n)
	var last []stripe.Extent
	for i := range 3 {
		p := Part{Number: 1, Size: 100, Extents: w.written(key, 1)}
		if w.must(behind.PutPart(ctx, u, &p)); len(n.stored) != i || i > 0 && *n.stored[i-1].Write != last[0] {
			t.Fatalf("after %d parts the nodes have %+v", i+1, n.stored)
		}
		last = p.Extents
	}
	n.onWrite = func() error { return stripe.ErrNoPlacement }
	w.want(behind.PutPart(ctx, u, &Part{Number: 1, Size: 100, Extents: w.written(key, 1)}), ErrUnwitnessed)
}

// Tools such as rclone make their bucket first, and go on only if they hear that it exists.
func TestABucketThatExistsIsToldSoThoughThereIsNoRoomForANewOne(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	for _, lack := range []error{stripe.ErrNoSpace, ErrFull} {
		c, n := w.witnessed((*call).send)
		c.RequireRoom(func(stripe.Group) bool { return lack == ErrFull })
		n.noRoom = stripe.ErrNoSpace
		w.want(c.CreateBucket(ctx, bucket, false), ErrBucketExists)
		w.want(c.CreateBucket(ctx, "new", false), lack)
	}
}

func TestADeleteThatFindsNoRoomIsNotToldToDelete(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	c, n := w.witnessed((*call).send)
	full := fmt.Errorf("%w: so delete objects", stripe.ErrNoSpace)
	n.onWrite = func() error { return full }
	for want, noRoom := range map[error]error{ErrUnavailable: full, ErrUnwitnessed: nil} {
		n.noRoom = noRoom
		err := c.Delete(ctx, bucket, key, Condition{})
		if w.want(err, want); strings.Contains(err.Error(), "delete objects") || !strings.Contains(err.Error(), "no room") {
			t.Errorf("it is told: %v", err)
		}
	}
}

// Or a restore would put it in the place of the part that was acknowledged. Refused would release the parts that share its stripe.
func TestARefusedPartHasAVerdict(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	c, n := w.witnessed((*call).send)
	u, first := w.upload(key), w.written(key, 1)[0]
	label := stripe.Label{Bucket: bucket, Key: key, Upload: u.ID, Part: 1}
	w.must(c.Refuse(ctx, label, first))
	if len(n.stored) != 1 || n.stored[0].Kind != PartReplaced || *n.stored[0].Write != first || n.stored[0].Upload != u.ID {
		t.Fatalf("the nodes have %+v", n.stored)
	}
	n.onWrite = func() error { return stripe.ErrNoPlacement }
	if c.Refuse(ctx, label, first) == nil {
		t.Error("it was refused with no verdict")
	}
}
