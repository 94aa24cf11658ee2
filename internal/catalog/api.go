// Package catalog maps buckets and keys to stripes, in etcd.
package catalog

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/stripe"
)

// Catalog is safe for concurrent use.
type Catalog struct{}

// New returns the catalog kept in these etcd groups.
func New(groups []*clientv3.Client) *Catalog { return &Catalog{} }

// Group is the group that must own the stripes of this key, and of its multipart uploads.
func (c *Catalog) Group(bucket, key string) stripe.Group { return 0 }

// Encode gives the form that goes in stripe.Label.Meta.
func (h Headers) Encode() []byte { return nil }

// CreateBucket makes a bucket, or returns ErrBucketExists.
func (c *Catalog) CreateBucket(ctx context.Context, name string, writeOnce bool) error {
	return ErrUnavailable
}

// DeleteBucket removes a bucket that holds no object, and aborts its uploads.
func (c *Catalog) DeleteBucket(ctx context.Context, name string) error { return ErrUnavailable }

// SetWriteOnce forbids overwrites and deletes in a bucket, for good.
func (c *Catalog) SetWriteOnce(ctx context.Context, name string) error { return ErrUnavailable }

// Bucket reads one bucket, linearizably.
func (c *Catalog) Bucket(ctx context.Context, name string) (*Bucket, error) {
	return nil, ErrUnavailable
}

// Buckets lists all buckets by name.
func (c *Catalog) Buckets(ctx context.Context) ([]Bucket, error) { return nil, ErrUnavailable }

// Admit says whether Commit would be refused now, so that a doomed body need not be stored.
// Saying yes crosses no link and promises nothing; a refusal is linearizable.
func (c *Catalog) Admit(ctx context.Context, bucket, key string, cond Condition) error {
	return ErrUnavailable
}

// Commit publishes o as the current version of o.Key. After any error the caller should Release
// the stripes; that is safe also after ErrUnknown. Extents can be committed only once, to one key.
func (c *Catalog) Commit(ctx context.Context, bucket string, o *Object, cond Condition) error {
	return ErrUnavailable
}

// Delete removes a key. Without a condition, an absent key is no error.
func (c *Catalog) Delete(ctx context.Context, bucket, key string, cond Condition) error {
	return ErrUnavailable
}

// Lookup reads a key's current version, linearizably. ErrNoSuchBucket, ErrNoSuchKey.
func (c *Catalog) Lookup(ctx context.Context, bucket, key string) (*Object, error) {
	return nil, ErrUnavailable
}

// Peek guesses what Lookup will say, without crossing a link, or returns nil. Compare Versions.
func (c *Catalog) Peek(ctx context.Context, bucket, key string) *Object { return nil }

// Extents returns extents that cover a range of o, and the range's offset within them.
// It asks etcd only for large multipart objects.
func (c *Catalog) Extents(ctx context.Context, bucket string, o *Object, offset, length int64) ([]stripe.Extent, int64, error) {
	return nil, 0, ErrUnavailable
}

// List returns a page of a bucket's keys.
func (c *Catalog) List(ctx context.Context, bucket string, q Query) (*Page[*Object], error) {
	return nil, ErrUnavailable
}

// CreateUpload starts a multipart upload, and fills in u.ID and u.Started.
func (c *Catalog) CreateUpload(ctx context.Context, u *Upload) error { return ErrUnavailable }

// Upload reads an upload in progress. Finding it crosses no link; ErrNoSuchUpload is linearizable.
func (c *Catalog) Upload(ctx context.Context, bucket, key, id string) (*Upload, error) {
	return nil, ErrUnavailable
}

// PutPart adds or replaces a part. After an error the caller should Release the stripes.
func (c *Catalog) PutPart(ctx context.Context, u *Upload, p *Part) error { return ErrUnavailable }

// Parts lists up to limit parts with numbers above after, linearizably. limit may be MaxParts.
func (c *Catalog) Parts(ctx context.Context, u *Upload, after, limit int) (parts []Part, more bool, err error) {
	return nil, false, ErrUnavailable
}

// Complete publishes the chosen parts, which came from Parts and ascend, as o, and ends the upload.
// The caller sets o.MD5, o.Headers and o.Checksum; the rest is filled in. ErrPartChanged if one
// was replaced meanwhile. A repeated request gets ErrNoSuchUpload: compare Lookup's Object.Upload.
func (c *Catalog) Complete(ctx context.Context, u *Upload, chosen []Part, o *Object, cond Condition) error {
	return ErrUnavailable
}

// Abort ends an upload and releases its parts.
func (c *Catalog) Abort(ctx context.Context, u *Upload) error { return ErrUnavailable }

// ListUploads returns a page of a bucket's uploads, by key and then id.
func (c *Catalog) ListUploads(ctx context.Context, bucket string, q Query) (*Page[*Upload], error) {
	return nil, ErrUnavailable
}

// CreateAccessKey stores a new key with a random id and secret.
func (c *Catalog) CreateAccessKey(ctx context.Context, note string, grants map[string]Access) (*AccessKey, error) {
	return nil, ErrUnavailable
}

// RevokeAccessKey deletes a key. Every gateway refuses it within a few seconds.
func (c *Catalog) RevokeAccessKey(ctx context.Context, id string) error { return ErrUnavailable }

// AccessKey finds a key, from a short-lived cache or this site's member. The result is shared.
func (c *Catalog) AccessKey(ctx context.Context, id string) (*AccessKey, error) {
	return nil, ErrUnavailable
}

// AccessKeys lists all keys by id.
func (c *Catalog) AccessKeys(ctx context.Context) ([]*AccessKey, error) { return nil, ErrUnavailable }

// Settle says which of these stripes are dead.
func (c *Catalog) Settle(ctx context.Context, ids []stripe.ID, spareHeldAfter time.Time) ([]stripe.ID, error) {
	return nil, ErrUnavailable
}

// Hold says that a long write is still going.
func (c *Catalog) Hold(ctx context.Context, b stripe.Blob) error { return ErrUnavailable }

// Release logs stripes as probably garbage.
func (c *Catalog) Release(ctx context.Context, refs []stripe.Ref) error { return ErrUnavailable }

// Cursor is a place in the log of released stripes.
type Cursor struct{}

// Released reads that log.
func (c *Catalog) Released(ctx context.Context, after Cursor, before time.Time, limit int) ([]stripe.Ref, Cursor, error) {
	return nil, after, ErrUnavailable
}

// Prune does upkeep.
func (c *Catalog) Prune(ctx context.Context) error { return ErrUnavailable }
