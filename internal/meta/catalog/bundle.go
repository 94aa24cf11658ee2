package catalog

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/klauspost/compress/zstd"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// This file is for a catalog in etcd alone. A ledger keeps a reference for a few bytes of disk.
//
// A key costs every member hundreds of bytes of memory, and an upload leaves a reference for each part. A reference
// needs a key of its own only as a receipt. So once it is behind the floor, it is moved as it is into a bundle.
//
// A bundle holds all the bundled references of some blobs of one period. Its key is not below any of them, and the
// key of the bundle before it is below all. So a blob's bundle is the first from the blob on, within its period.
const (
	periodLen = 4 // bytes of a blob: 65 s. etcd walks all of a range, whatever the limit, so a search ends there

	bundleBytes    = 16 << 10 // before compression: about 130 references
	maxBundleBytes = 8 << 20
	bytesPerMove   = 8 * bundleBytes
	periodsPerMove = maxOps / 5
)

// The options are constant and valid.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBundleBytes))
)

// bundled is a reference's key and value.
type bundled struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

func (r bundled) blob() stripe.Blob { return blobOf(r.Key) }

func period(b stripe.Blob) string { return string(b[:periodLen]) }

// bundleOf is where the bundle is that would hold a blob's references.
func bundleOf(b stripe.Blob) span {
	return span{from: blobKey(bundleSpace, b), to: beyond(bundleSpace + period(b)), limit: 1}
}

func encodeBundle(refs []bundled) string {
	return encode(compressor.EncodeAll([]byte(encode(refs)), nil))
}

// decodeBundle gives the references in key order, and none for a key that is absent.
func decodeBundle(kv *keyValue) ([]bundled, error) {
	if kv == nil {
		return nil, nil
	}
	compressed, err := decode[[]byte](kv.Value)
	if err != nil {
		return nil, err
	}
	plain, err := decompressor.DecodeAll(compressed, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", ErrCorrupt, err)
	}
	refs, err := decode[[]bundled](plain)
	if err != nil || slices.ContainsFunc(refs, func(r bundled) bool { return len(r.Key) != refKeyLen }) {
		return nil, fmt.Errorf("%w: a malformed bundle", ErrCorrupt)
	}
	return refs, nil
}

// bundle moves the references that are behind the floor, as it was at since or later, into bundles. It gives the
// revision by which all were moved, or zero if it left off: there were too many, or another process is at it.
func (g *group) bundle(ctx context.Context, since int64) (int64, error) {
	if g.ledger != nil {
		return since, nil
	}
	seen, err := g.readSince(ctx, since, under(floorSpace))
	if err != nil || seen.first(0) == nil {
		return seen.revision, err
	}
	floors := seen.all(0)
	behind := span{from: refSpace, to: beyond(blobKey(refSpace, blobOf(floors[len(floors)-1].Key)))}
	since = seen.revision
	for range prunePages {
		runs, err := g.looseRuns(ctx, since, behind)
		if err != nil || len(runs) == 0 {
			return since, err
		}
		var spans []span
		for _, run := range runs {
			spans = append(spans, bundleOf(run[0].blob()))
		}
		bundles, err := g.readSince(ctx, since, spans...)
		if err != nil {
			return 0, err
		}
		t, end := move(runs, bundles, since)
		for level := 1; level <= sampleLevels; level++ {
			space := strconv.Itoa(level)
			t.then = append(t.then, clientv3.OpDelete(space+behind.from, clientv3.WithRange(space+end)))
		}
		r, err := g.write(ctx, t)
		if err != nil || !r.Succeeded {
			return 0, err
		}
		behind.from, since = end, r.Header.Revision
	}
	return 0, nil
}

// looseRuns reads as many references as one transaction can move, in a run for each period.
func (g *group) looseRuns(ctx context.Context, since int64, keys span) (runs [][]bundled, _ error) {
	scan := newScanner(g, keys, maxBatch, since)
	for size, last := 0, ""; size < bytesPerMove; {
		kv, err := scan.next(ctx)
		if kv == nil {
			return runs, err
		}
		if len(kv.Key) != refKeyLen {
			continue // it is nobody's reference
		}
		if p := period(blobOf(kv.Key)); p != last {
			if len(runs) == periodsPerMove {
				break
			}
			runs, last = append(runs, nil), p
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], bundled{Key: kv.Key, Value: kv.Value})
		size += len(kv.Key) + len(kv.Value)
	}
	return runs, nil
}

// move is the transaction that puts each run into the bundle of its first blob, if nothing that it relies on was
// written after since. It stops at a run that reaches past that bundle, and says where.
func move(runs [][]bundled, bundles snapshot, since int64) (t txn, end string) {
	for i, run := range runs {
		old, whole := bundles.first(i), len(run)
		name := run[whole-1].blob()
		if old != nil {
			name = blobOf(old.Key)
			run = slices.DeleteFunc(run, func(r bundled) bool { return blobKey(bundleSpace, r.blob()) > string(old.Key) })
			t.when = append(t.when, unchanged(string(old.Key), old))
		}
		end = after(string(run[len(run)-1].Key))
		if refs, err := decodeBundle(old); err == nil { // beside one that cannot be read, they stay as they are
			loose := span{from: string(run[0].Key), to: end}
			t.when = append(t.when, unwrittenSince(loose, since), unwrittenSince(bundleOf(run[0].blob()), since))
			t.then = append(t.then, clientv3.OpDelete(loose.from, clientv3.WithRange(loose.to)))
			t.then = append(t.then, putBundles(name, slices.Concat(run, refs))...)
		}
		if len(run) < whole {
			break
		}
	}
	return t, end
}

// putBundles writes references as the bundle of that name, and the first of them as others if they are many. Of two
// with one key it keeps the first.
func putBundles(name stripe.Blob, refs []bundled) (ops []clientv3.Op) {
	slices.SortStableFunc(refs, func(a, b bundled) int { return bytes.Compare(a.Key, b.Key) })
	refs = slices.CompactFunc(refs, func(a, b bundled) bool { return bytes.Equal(a.Key, b.Key) })
	from, size := 0, 0
	for i, r := range refs[:len(refs)-1] {
		size += len(r.Key) + len(r.Value)
		if size >= bundleBytes && refs[i+1].blob() != r.blob() {
			ops = append(ops, clientv3.OpPut(blobKey(bundleSpace, r.blob()), encodeBundle(refs[from:i+1])))
			from, size = i+1, 0
		}
	}
	return append(ops, clientv3.OpPut(blobKey(bundleSpace, name), encodeBundle(refs[from:])))
}

// unbundle is forget for references in bundles. It gives the revision of that, or zero if a bundle has changed meanwhile.
func (g *group) unbundle(ctx context.Context, since int64, blobs []stripe.Blob, now time.Time) (_ int64, err error) {
	for some := range slices.Chunk(blobs, blobsPerCall) {
		if err == nil && since > 0 {
			since, err = g.unbundleSome(ctx, since, some, now)
		}
	}
	return since, err
}

func (g *group) unbundleSome(ctx context.Context, since int64, blobs []stripe.Blob, now time.Time) (int64, error) {
	claims, err := g.spent(ctx, since, blobs, now)
	if err != nil {
		return 0, err
	}
	bundles, spent := make(map[string]*keyValue), make(map[string]bool)
	for _, c := range claims {
		if c.bundle != nil {
			bundles[string(c.bundle.Key)], spent[c.key] = c.bundle, true
		}
	}
	if len(bundles) == 0 {
		return since, nil
	}
	var t txn
	for _, key := range slices.Sorted(maps.Keys(bundles)) {
		refs, _ := decodeBundle(bundles[key]) // the claims came out of it
		refs = slices.DeleteFunc(refs, func(r bundled) bool { return spent[string(r.Key)] })
		op := clientv3.OpDelete(key)
		if len(refs) > 0 {
			op = clientv3.OpPut(key, encodeBundle(refs))
		}
		t.when, t.then = append(t.when, unchanged(key, bundles[key])), append(t.then, op)
	}
	r, err := g.write(ctx, t)
	if err != nil || !r.Succeeded {
		return 0, err
	}
	return r.Header.Revision, nil
}
