package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/fence"
)

// This file gives the rows that ledgers begin with, from a catalog in etcd or from a backup of one. It is all that must go on knowing those.

const (
	// Each page becomes one of the ledger's tables.
	rowsPerRange   = 50_000
	bundlesPerCall = 400
	samplesPerCut  = 256 // of level 1, so about 33,000 rows
	rangesAtOnce   = 16
	rangeLimit     = time.Minute
	rangeTries     = 3

	firstSamples = "1"
)

// OldGroup is a catalog group in etcd, which nothing changes any more.
type OldGroup struct {
	KV        clientv3.KV
	Group, Of int
}

// FenceOf gives the history of a catalog group in etcd.
func FenceOf(etcd clientv3.KV) *fence.Group { return fence.New(etcd, "~s/", "~h/") }

// Stamped is false if the group was erased, or has been left by a restore that did not finish.
func (g OldGroup) Stamped(ctx context.Context) (bool, error) {
	r, err := g.get(ctx, stampKey)
	if err != nil || len(r.Kvs) == 0 {
		return false, err
	} else if string(r.Kvs[0].Value) != encode(stampRecord{g.Group, g.Of}) {
		return false, fmt.Errorf("%w: it was not set up as group %d of %d", ErrInvalid, g.Group, g.Of)
	}
	return true, nil
}

// Objects counts them.
func (g OldGroup) Objects(ctx context.Context) (int64, error) {
	r, err := g.get(ctx, objectSpace, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return 0, err
	}
	return r.Count, nil
}

// IsObject says whether a key is that of an object's record.
func IsObject(key []byte) bool { return len(key) > 0 && key[0] == objectSpace[0] }

// Rows gives all that a ledger needs of the group, from several goroutines. A row that comes twice is right the second time.
func (g OldGroup) Rows(ctx context.Context, take func([]*mvccpb.KeyValue) error) error {
	unpacking, unpackingCtx := errgroup.WithContext(ctx)
	unpacking.SetLimit(rangesAtOnce)
	err := g.pages(unpackingCtx, under(bundleSpace), bundlesPerCall, func(bundles []*mvccpb.KeyValue) error {
		unpacking.Go(func() error { return unbundled(bundles, take) })
		return nil
	})
	if err := cmp.Or(unpacking.Wait(), err); err != nil {
		return err
	}
	// etcd walks the whole of a range whatever the limit, so the large spaces are cut where their samples lie.
	spans, samples := []span{}, 0
	cuts := []string{objectSpace, refSpace, uploadSpace}
	err = g.pages(ctx, under(firstSamples), rowsPerRange, func(page []*mvccpb.KeyValue) error {
		for _, kv := range page {
			if samples++; samples%samplesPerCut == 0 && slices.Contains(cuts[:3], string(kv.Key[1:min(2, len(kv.Key))])) {
				cuts = append(cuts, string(kv.Key[1:]))
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.Sort(cuts)
	for i, from := range cuts {
		to := beyond(from[:1])
		if i+1 < len(cuts) {
			to = min(to, cuts[i+1])
		}
		spans = append(spans, span{from: from, to: to})
	}
	for _, space := range []string{partSpace, markSpace, floorSpace, logSpace, copySpace, bucketSpace, accessSpace, stampKey, cellSpace, secondSpace} {
		spans = append(spans, under(space))
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(rangesAtOnce)
	for _, s := range spans {
		reads.Go(func() error { return g.pages(ctx, s, rowsPerRange, take) })
	}
	return reads.Wait()
}

// unbundled gives each reference the revisions of its bundle.
func unbundled(bundles []*mvccpb.KeyValue, take func([]*mvccpb.KeyValue) error) error {
	var rows []*mvccpb.KeyValue
	for _, bundle := range bundles {
		refs, err := decodeBundle(bundle)
		if err != nil {
			return fmt.Errorf("the bundle %x: %w", bundle.Key[1:], err)
		}
		for _, r := range refs {
			rows = append(rows, &mvccpb.KeyValue{Key: r.Key, Value: r.Value, CreateRevision: bundle.ModRevision, ModRevision: bundle.ModRevision, Version: 1})
		}
	}
	return take(rows)
}

func (g OldGroup) pages(ctx context.Context, s span, limit int64, take func([]*mvccpb.KeyValue) error) error {
	for more := true; more; {
		r, err := g.get(ctx, s.from, clientv3.WithRange(s.to), clientv3.WithLimit(limit))
		if err != nil || len(r.Kvs) == 0 {
			return err
		}
		s.from, more = after(string(r.Kvs[len(r.Kvs)-1].Key)), r.More
		if err := take(r.Kvs); err != nil {
			return err
		}
	}
	return nil
}

func (g OldGroup) get(ctx context.Context, key string, options ...clientv3.OpOption) (r *clientv3.GetResponse, err error) {
	for range rangeTries {
		limited, cancel := context.WithTimeout(ctx, rangeLimit)
		r, err = g.KV.Get(limited, key, options...)
		if cancel(); err == nil {
			return r, nil
		}
	}
	return nil, fmt.Errorf("%w: %v", ErrUnavailable, err)
}

// backupRevision is before that of any change, in etcd and in the ledgers.
const backupRevision = 1

// firstRow is one that a backup stands for, which knows no revisions.
func firstRow(key, value string) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value), CreateRevision: backupRevision, ModRevision: backupRevision, Version: 1}
}

const firstVersion = 1 // of a bucket that a backup stands for

// Rows gives those of a backup's entry.
func (e Entry) Rows() (rows []*mvccpb.KeyValue) {
	refer := func(extents []stripe.Extent, owner reference) {
		referred := make(map[stripe.Blob]bool)
		for _, x := range extents {
			if b := x.Stripe.Blob(); !referred[b] {
				referred[b], rows = true, append(rows, firstRow(refKey(x), encode(owner)))
			}
		}
	}
	var version string
	if e.Object != nil {
		version = e.Object.VersionID
	}
	for _, p := range e.Parts {
		refer(p.Extents, reference{Bucket: e.Bucket, Key: e.Key(), Upload: e.UploadID(), Part: uint16(p.Number), Version: version})
		rows = append(rows, firstRow(partKey(e.UploadID(), p.Number), encodePart(&p)))
	}
	o := e.Object
	if o == nil {
		return append(rows, firstRow(e.Upload.key(), encodeUpload(e.Upload, firstVersion)))
	}
	refer(slices.Concat(o.Extents, o.Trace), reference{Bucket: e.Bucket, Key: o.Key, Version: version})
	if o.rank != 0 {
		rows = append(rows, o.versionRows(e.Bucket)...)
	}
	if o.rank == 0 || o.Latest && !o.DeleteMarker {
		rows = append(rows, firstRow(objectKey(e.Bucket, o.Key), encodeObject(o)))
	}
	return rows
}

// ReleaseRows gives those that log some of a group's stripes as released.
func ReleaseRows(g stripe.Group, refs []stripe.Ref, at time.Time) (rows []*mvccpb.KeyValue) {
	for some := range slices.Chunk(refs, maxLogged) {
		rows = append(rows, firstRow(blobKey(logSpace, stripe.MakeBlob(g, at, some[0].ID.Hash())), encode(logRecord{Refs: some})))
	}
	return rows
}

// HeadRows gives a group's other rows. A backup has no tombstones, so a floor refuses the writes that began before it.
// Nor has it marks, so they count only from when it is loaded.
func HeadRows(g, of int, buckets []Bucket, keys []*AccessKey, began, loaded time.Time) []*mvccpb.KeyValue {
	rows := []*mvccpb.KeyValue{
		firstRow(stampKey, encode(stampRecord{g, of})), firstRow(timeKey(floorSpace, began), ""), firstRow(marksSinceKey, timeKey("", loaded)),
	}
	for _, b := range buckets {
		record := bucketRecord{
			Version: firstVersion, Born: firstVersion, State: open, Created: b.Created.UnixMilli(),
			WriteOnce: b.WriteOnce, Unconfirmed: b.Unconfirmed, Settings: b.Settings, Guessed: b.Guessed, Versioning: b.Versioning,
			Locking: b.Locking, EverLocked: b.Locking.Enabled,
		}.encode()
		if rows = append(rows, firstRow(copySpace+b.Name, record)); g == 0 {
			rows = append(rows, firstRow(bucketSpace+b.Name, record))
		}
	}
	for _, k := range keys {
		if g == 0 {
			rows = append(rows, firstRow(accessSpace+k.ID, encodeAccessKey(k)))
		}
	}
	return rows
}
