package catalog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// keyInEachGroup returns keys that between them touch every group.
func (w *world) keyInEachGroup(bucket string) []string {
	keys := make([]string, len(w.groups))
	for i := range 100 {
		keys[w.Group(bucket, fmt.Sprint(i))] = fmt.Sprint(i)
	}
	return keys
}

func TestTheLifeOfABucket(t *testing.T) {
	t.Parallel()
	w := start(t, 3)
	w.want(w.CreateBucket(ctx, bucket, false), ErrBucketExists)
	for _, key := range w.keyInEachGroup(bucket) {
		w.put(key, "")
		w.want(w.DeleteBucket(ctx, bucket), ErrBucketNotEmpty)
		w.must(w.Delete(ctx, bucket, key, Condition{}))
	}
	u := w.upload(key)
	p := w.part(u, 1, 1)
	w.must(w.DeleteBucket(ctx, bucket))
	w.want(w.DeleteBucket(ctx, bucket), ErrNoSuchBucket)
	_, err := w.List(ctx, bucket, Query{Limit: 1})
	w.want(err, ErrNoSuchBucket)
	if buckets, err := w.Buckets(ctx); err != nil || len(buckets) != 0 {
		t.Fatalf("buckets %v, error %v", buckets, err)
	}

	w.must(w.CreateBucket(ctx, bucket, false))
	w.want(w.Complete(ctx, u, []Part{p}, &Object{}, Condition{}), ErrNoSuchUpload)
	if page, err := w.ListUploads(ctx, bucket, Query{Limit: 1}); err != nil || len(page.Entries) != 0 {
		t.Fatalf("the new bucket lists %v, error %v", page, err)
	}
	w.must(w.Prune(ctx))
	w.wantDead(w.Catalog, ids(p.Extents), ids(p.Extents))
}

func TestWriteOnce(t *testing.T) {
	t.Parallel()
	w := start(t, 3)
	behind := w.lagging()
	w.must(w.SetWriteOnce(ctx, bucket))
	w.must(w.SetWriteOnce(ctx, bucket))
	if b, err := w.Bucket(ctx, bucket); err != nil || !b.WriteOnce {
		t.Fatalf("bucket %v, error %v", b, err)
	}
	for _, key := range w.keyInEachGroup(bucket) {
		u := w.upload(key)
		w.put(key, "")
		w.want(behind.Commit(ctx, bucket, w.object(key, "", 1), Condition{}), ErrWriteOnce)
		w.want(behind.Delete(ctx, bucket, key, Condition{}), ErrWriteOnce)
		w.want(behind.Complete(ctx, u, []Part{w.part(u, 1, 1)}, &Object{}, Condition{}), ErrWriteOnce)
	}
}

// dieAt runs f on a gateway that dies as it sends its n-th write. It returns the writes that were
// then on their way, or nil if f finished first.
func (w *world) dieAt(n int, f func(context.Context, *Catalog) error) (stray []*call) {
	alive, die := context.WithCancel(ctx)
	defer die()
	var mu sync.Mutex
	err := f(alive, w.gateway(func(c *call) (*pb.TxnResponse, error) {
		mu.Lock()
		defer mu.Unlock()
		if c.writes() {
			if n--; n < 0 {
				die()
				stray = append(stray, c)
				return nil, errLost
			}
		}
		return c.send()
	}))
	if stray == nil {
		w.must(err)
	}
	return stray
}

// agree checks that every group takes writes if and only if the bucket exists.
func (w *world) agree(bucket string) {
	w.t.Helper()
	b, exists := w.Bucket(ctx, bucket)
	for _, key := range w.keyInEachGroup(bucket) {
		if _, err := w.Lookup(ctx, bucket, key); errors.Is(err, ErrNoSuchBucket) != (b == nil) {
			w.t.Fatalf("the bucket says %v, and a lookup %v", exists, err)
		}
		err := w.Commit(ctx, bucket, &Object{Key: key}, Condition{IfAbsent: true})
		if !errors.Is(err, ErrPrecondition) {
			w.want(err, exists)
		}
		if b != nil && b.WriteOnce {
			w.want(w.Delete(ctx, bucket, key, Condition{}), ErrWriteOnce)
		}
	}
}

func TestAGatewayMayDieAtAnyStep(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	for bucket, f := range map[string]func(context.Context, *Catalog) error{
		"create": func(ctx context.Context, c *Catalog) error { return c.CreateBucket(ctx, "create", false) },
		"delete": func(ctx context.Context, c *Catalog) error { return c.DeleteBucket(ctx, "delete") },
		"lock":   func(ctx context.Context, c *Catalog) error { return c.SetWriteOnce(ctx, "lock") },
	} {
		for n, died := 0, true; died; n++ {
			w := newWorld(t, etcd, 3)
			w.must(errors.Join(w.CreateBucket(ctx, "delete", false), w.CreateBucket(ctx, "lock", false)))
			stray := w.dieAt(n, f)
			died = stray != nil
			w.agree(bucket)
			_, before := w.Bucket(ctx, bucket)
			for _, c := range stray {
				_, err := c.send()
				w.must(err)
			}
			if _, after := w.Bucket(ctx, bucket); before == nil && after != nil {
				t.Fatalf("%s, step %d: a late write deleted a bucket that holds objects", bucket, n)
			}
			w.agree(bucket)
		}
	}
}

func TestALateCreationDoesNotBringABucketBack(t *testing.T) {
	t.Parallel()
	w := start(t, 3)
	for n := range 4 {
		name := fmt.Sprint("b", n)
		stray := w.dieAt(n, func(ctx context.Context, c *Catalog) error { return c.CreateBucket(ctx, name, false) })
		if n == 0 {
			w.must(w.CreateBucket(ctx, name, false))
		}
		w.must(w.DeleteBucket(ctx, name))
		for _, c := range stray {
			_, err := c.send()
			w.must(err)
		}
		_, err := w.Bucket(ctx, name)
		w.want(err, ErrNoSuchBucket)
		w.agree(name)
	}
}

func TestABucketRetryKnowsItsOwnWork(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	var writes int
	deaf := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		r, err := c.send()
		if c.writes() {
			if writes++; writes%2 == 1 {
				return nil, errLost
			}
		}
		return r, err
	})
	w.must(deaf.CreateBucket(ctx, "b", false))
	w.must(deaf.DeleteBucket(ctx, "b"))
}

func TestAccessKeys(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	made := NewAccessKey("ana", map[string]Access{AnyBucket: ReadOnly, "own": ReadWrite, "hr": NoAccess})
	w.must(w.CreateAccessKey(ctx, made))
	w.must(w.CreateAccessKey(ctx, made))
	now := time.Now()
	other := w.gateway(func(c *call) (*pb.TxnResponse, error) { return c.send() })
	other.now = func() time.Time { return now }
	k, err := other.AccessKey(ctx, made.ID)
	w.must(err)
	if k.Secret != made.Secret || k.Access("own", "k") != ReadWrite || k.Access("hr", "k") != NoAccess || k.Access("x", "k") != ReadOnly {
		t.Fatalf("got %+v, want %+v", k, made)
	}
	if keys, err := w.AccessKeys(ctx); err != nil || len(keys) != 1 || keys[0].Note != "ana" {
		t.Fatalf("keys %v, error %v", keys, err)
	}

	w.must(w.RevokeAccessKey(ctx, made.ID))
	w.want(w.RevokeAccessKey(ctx, "other"), ErrNoSuchAccessKey)
	now = now.Add(cacheFor)
	_, err = other.AccessKey(ctx, made.ID)
	w.want(err, ErrNoSuchAccessKey)
	if keys, err := w.AccessKeys(ctx); err != nil || len(keys) != 0 {
		t.Fatalf("keys %v, error %v", keys, err)
	}
}
