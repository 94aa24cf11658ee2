package catalog

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// giveUp begins a change, and ends it while its first write is on its way. It gives what lets that write arrive.
func (w *world) giveUp(change func(context.Context, *Catalog) error) (land func()) {
	w.t.Helper()
	asked, end := context.WithCancel(ctx)
	var first sync.Once
	var held *call
	err := change(asked, w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if !c.writes() {
			return c.send()
		}
		first.Do(func() { held = c; end() })
		return nil, errLost
	}))
	if end(); err == nil || held == nil {
		w.t.Fatalf("the change was not left open: %v", err)
	}
	return func() {
		_, err := held.send()
		w.must(err)
	}
}

// visible is what clients can see of the bucket.
func (w *world) visible(u *Upload) []any {
	b, err := w.Bucket(ctx, bucket)
	w.must(err)
	keys, err := w.AccessKeys(ctx)
	w.must(err)
	versions, err := w.ListVersions(ctx, bucket, Query{Limit: maxPage})
	w.must(err)
	parts, _, ended := w.Parts(ctx, u, 0, MaxParts)
	return []any{*b, len(keys), versions.Entries, parts, ended}
}

func (w *world) current() *Object {
	o, err := w.Lookup(ctx, bucket, key)
	w.must(err)
	return o
}

func (w *world) crowded() *Catalog {
	c := w.gateway((*call).send)
	c.RequireRoom(func(stripe.Group) bool { return true })
	return c
}

// In most of these the later change finds nothing to do, or leaves things as they were.
func TestAChangeThatWasGivenUpUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	var w *world
	var u *Upload
	type step = func(context.Context, *Catalog) error
	steps := func(all ...step) step {
		return func(ctx context.Context, c *Catalog) (err error) {
			for _, s := range all {
				err = errors.Join(err, s(ctx, c))
			}
			return err
		}
	}
	versioning := func(v Versioning) step {
		return func(ctx context.Context, c *Catalog) error { return c.SetVersioning(ctx, bucket, v) }
	}
	quota := func(bytes int64) step {
		return func(ctx context.Context, c *Catalog) error {
			return c.Configure(ctx, bucket, func(s *Settings) { s.Quota = bytes })
		}
	}
	erase := func(id string) step {
		return func(ctx context.Context, c *Catalog) error {
			_, err := c.DeleteVersion(ctx, bucket, key, id, Condition{})
			return err
		}
	}
	whenFull := func(s step) step { return func(ctx context.Context, _ *Catalog) error { return s(ctx, w.crowded()) } }
	put := func(ctx context.Context, c *Catalog) error {
		return c.Commit(ctx, bucket, w.object(key, "", 1), Condition{})
	}
	putAndErase := func(context.Context, *Catalog) error { return erase(w.put(key, "").id())(ctx, w.Catalog) }
	public := func(ctx context.Context, c *Catalog) error { return c.Publish(ctx, bucket) }
	private := func(ctx context.Context, c *Catalog) error {
		if err := c.RevokeAccessKey(ctx, PublicKey(bucket)); !errors.Is(err, ErrNoSuchAccessKey) {
			return err
		}
		return nil
	}
	part := func(context.Context, *Catalog) error { w.part(u, 1, 1); return nil }
	reaffirm := func(ctx context.Context, c *Catalog) error { return c.Reaffirm(ctx, bucket, w.current()) }
	eraseCurrent := func(ctx context.Context, c *Catalog) error { return erase(w.current().id())(ctx, c) }
	abort := func(ctx context.Context, c *Catalog) error { return c.Abort(ctx, u) }

	etcd := ledgertest.Start(t)
	for name, c := range map[string]struct{ before, late, later step }{
		"suspend, enable":                  {versioning(Enabled), versioning(Suspended), versioning(Enabled)},
		"quota, none in a full catalog":    {steps(), quota(1), whenFull(quota(0))},
		"private, public":                  {public, private, public},
		"public, private":                  {steps(public, private), public, private},
		"first public, private":            {steps(), public, private},
		"put, delete in a full catalog":    {steps(), put, whenFull(erase(""))},
		"null put, put and erase":          {versioning(Suspended), put, putAndErase},
		"null put, erase":                  {versioning(Suspended), put, erase(NullVersion)},
		"null put over a version, erase":   {steps(versioning(Enabled), put, versioning(Suspended)), put, erase(NullVersion)},
		"put, put and erase":               {versioning(Enabled), put, putAndErase},
		"put over a marker, put and erase": {steps(versioning(Enabled), erase("")), put, putAndErase},
		"put, reaffirm":                    {put, put, reaffirm},
		"delete, reaffirm":                 {put, erase(""), reaffirm},
		"marker, reaffirm":                 {steps(versioning(Enabled), put), erase(""), reaffirm},
		"erase, reaffirm":                  {steps(versioning(Enabled), put), eraseCurrent, reaffirm},
		"abort, part":                      {steps(), abort, part},
	} {
		t.Run(name, func(t *testing.T) {
			w = newWorld(t, etcd, 1)
			u = w.upload(key)
			w.must(c.before(ctx, w.Catalog))
			land := w.giveUp(c.late)
			w.must(c.later(ctx, w.Catalog))
			want := w.visible(u)
			if land(); !reflect.DeepEqual(w.visible(u), want) {
				t.Errorf("%+v has become %+v", want, w.visible(u))
			}
		})
	}
}

func TestADeleteThatFindsNothingRemovesWhatLandsBeforeItsAnswer(t *testing.T) {
	t.Parallel()
	for _, versioning := range []Versioning{Unversioned, Suspended} {
		w := start(t, 1)
		if versioning != Unversioned {
			w.must(w.SetVersioning(ctx, bucket, versioning))
		}
		deleter := w.overtaken(w.giveUp(func(ctx context.Context, c *Catalog) error {
			return c.Commit(ctx, bucket, w.object(key, "", 1), Condition{})
		}))
		deleter.RequireRoom(func(stripe.Group) bool { return true })
		if w.removeVersion(deleter, NullVersion); w.Peek(ctx, bucket, key) != nil {
			t.Errorf("with versioning %q, the write has outlasted the delete", versioning)
		}
	}
}

func TestAChangeCommitsOnlyOnItsBasis(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"put", "delete", "remove the marker"} {
		for meanwhile, want := range map[string]error{
			"nothing": nil, "a put": ErrPrecondition, "a delete": ErrPrecondition, "an erasure": ErrPrecondition, "a suspension": ErrNotEnabled,
		} {
			t.Run(fmt.Sprint(change, " after ", meanwhile), func(t *testing.T) {
				w := start(t, 1)
				null := w.put(key, "null")
				w.must(w.SetVersioning(ctx, bucket, Enabled))
				w.must(w.Delete(ctx, bucket, key, Condition{}))
				page, err := w.ListVersions(ctx, bucket, Query{Limit: 1})
				w.must(err)
				marker := page.Entries[0]
				cond := Condition{Basis: Basis{Newest: marker.Stamp(), Kept: null.Stamp()}}
				c := w.overtaken(func() {
					switch meanwhile {
					case "a put":
						w.put(key, "null")
					case "a delete":
						w.must(w.Delete(ctx, bucket, key, Condition{}))
					case "an erasure":
						w.removeVersion(w.Catalog, NullVersion)
					case "a suspension":
						w.must(w.SetVersioning(ctx, bucket, Suspended))
					}
				})
				switch change {
				case "put":
					err = c.Commit(ctx, bucket, w.object(key, "copy", 1), cond)
				case "delete":
					err = c.Delete(ctx, bucket, key, cond)
				default:
					_, err = c.DeleteVersion(ctx, bucket, key, marker.VersionID, cond)
				}
				w.want(err, want)
			})
		}
	}
}

func TestADeleteOfABucketThatWasGivenUpUndoesNoLaterCommand(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]func(*Catalog, context.Context, string) error{
		"public": (*Catalog).Publish, "confirm": (*Catalog).ConfirmBucket,
	} {
		w := start(t, 1)
		b, err := w.readBucket(ctx, bucket)
		w.must(err)
		b, err = w.advance(ctx, bucket, b, func(b *bucketRecord) { b.State = closing })
		w.must(err)
		land := w.giveUp(func(ctx context.Context, c *Catalog) error { // the delete's last step
			_, err := c.advance(ctx, bucket, b, func(b *bucketRecord) { b.State = absent })
			return err
		})
		w.must(command(w.Catalog, ctx, bucket))
		land()
		if _, err := w.Bucket(ctx, bucket); err != nil {
			t.Errorf("after %s: %v", name, err)
		}
	}
}

// If the second began anew, it would fail the first one's last step, which would then do the same to it.
func TestTwoDeletesOfABucketDoNotHinderEachOther(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	b, err := w.readBucket(ctx, bucket)
	w.must(err)
	b, err = w.advance(ctx, bucket, b, func(b *bucketRecord) { b.State = closing })
	w.must(err)
	var writes atomic.Int32
	var first error
	second := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() && writes.Add(1) == 2 {
			_, first = w.advance(ctx, bucket, b, func(b *bucketRecord) { b.State = absent })
		}
		return c.send()
	}).DeleteBucket(ctx, bucket)
	w.must(first)
	w.want(second, ErrNoSuchBucket)
}
