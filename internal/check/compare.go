package check

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// pair is a doomed run, and the writes of its key that may have its bytes now.
type pair struct {
	run
	present []catalog.Write
	record  recordHash
}

// recordHash stands for an object's writes. A member of etcd could change those and keep the revision.
type recordHash [sha256.Size]byte

func hashOf(o catalog.Stored) recordHash { return sha256.Sum256(fmt.Append(nil, o.Writes)) }

// pairOf lets a part's bytes be in any write of the object, since an aborted upload may have been sent again in other parts, or whole.
func pairOf(r run, o catalog.Stored, record recordHash) pair {
	p := pair{run: r, record: record}
	for _, w := range o.Writes {
		if w.Part == r.Label.Part || r.Label.Part > 0 && w.Part != catalog.TracePart {
			p.present = append(p.present, w)
		}
	}
	return p
}

func (p pair) extents() (all []stripe.Extent) {
	for _, w := range p.present {
		all = append(all, w.Extents...)
	}
	return all
}

// offsets gives the places in the present writes where the run belongs, if they are of the same object. A part's label does
// not say where the part begins. That is where one of its number does now, or after parts of its own size, or it was the final one.
func (p pair) offsets() (offsets []int64) {
	l, length, size := p.Label, int64(p.Extent.Length), int64(0)
	for _, w := range p.present {
		if w.Part == catalog.TracePart {
			return []int64{0}
		} else if w.Part == l.Part && (!l.Last || l.Start+length == w.Size()) {
			offsets = append(offsets, size+l.Start)
		}
		size += w.Size()
	}
	if l.Part > 0 && l.Last {
		offsets = append(offsets, int64(l.Part-1)*(l.Start+length)+l.Start, size-length)
	} else if l.Part == 1 {
		offsets = append(offsets, l.Start)
	}
	slices.Sort(offsets)
	return slices.DeleteFunc(slices.Compact(offsets), func(at int64) bool { return at < 0 || at > size-length })
}

// cost is the most bytes that are compared for it.
func (p pair) cost() int64 { return int64(len(p.offsets())) * int64(p.Extent.Length) }

type outcome int

const (
	harmless outcome = iota
	differs          // as after a theft, but also after a write that lost its key
	forged           // the key's record names a stripe that was not written for that place
)

// compare finds a run harmless if its key has its bytes, in stripes that cannot go unnoticed in their turn.
func (d *duplicates) compare(ctx context.Context, p pair, seen *digests) (outcome, error) {
	extents, offsets := p.extents(), p.offsets()
	length, digest := int64(p.Extent.Length), digestOfBytes
	if p.Label.Part == catalog.TracePart {
		length, digest = catalog.Write{Extents: extents}.Size(), digestInTrace
	}
	if len(offsets) == 0 {
		found, _ := d.vet(ctx, p, 0, 1, seen)
		return max(found, differs), nil
	}
	read := func(extents []stripe.Extent, offset, length int64) (string, error) {
		if r, known := seen.of(extents[0]); known && offset == 0 && length == int64(r.Extent.Length) && p.Label.Part != catalog.TracePart {
			return string(r.SHA256[:]), nil
		}
		return d.read(ctx, extents, offset, length, digest)
	}
	doomed, err := read([]stripe.Extent{p.Extent}, 0, int64(p.Extent.Length))
	if err != nil {
		return differs, err
	}
	for _, offset := range offsets {
		if found, err := d.vet(ctx, p, offset, length, seen); found != harmless {
			return found, err
		}
		if present, err := read(extents, offset, length); err != nil {
			return differs, err
		} else if present == doomed {
			return harmless, nil
		}
	}
	return differs, nil
}

// read holds one reader's memory at a time.
func (d *duplicates) read(
	ctx context.Context, extents []stripe.Extent, offset, length int64, digest func(io.Reader) (string, error),
) (string, error) {
	r, err := d.archive.Read(ctx, extents, offset, length)
	if err != nil {
		return "", err
	}
	defer r.Close()
	return digest(r)
}

func digestOfBytes(r io.Reader) (string, error) {
	h := sha256.New()
	_, err := io.Copy(h, r)
	return string(h.Sum(nil)), err
}

// digestInTrace is what two uploads of the same parts have in common. The parts themselves are compared when they are doomed.
func digestInTrace(r io.Reader) (string, error) {
	encoded, err := io.ReadAll(io.LimitReader(r, longestTrace))
	if err != nil {
		return "", err
	}
	trace, err := catalog.ParseTrace(encoded)
	return string(trace.MD5[:]), err
}

// vet checks that the nodes have a range of the present writes as what the record takes it for. Otherwise a thief could point
// the key at a true copy that gets no reprieve or no warning, wait until the original is gone, and release the copy.
func (d *duplicates) vet(ctx context.Context, p pair, offset, length int64, seen *digests) (outcome, error) {
	var at int64
	for _, w := range p.present {
		want := stripe.Label{Bucket: p.Label.Bucket, Key: p.Label.Key, Part: w.Part}
		if w.Part != 0 {
			want.Upload = p.Label.Upload
		}
		for i, e := range w.Extents {
			want.Last = i == len(w.Extents)-1
			if at < offset+length && at+int64(e.Length) > offset {
				if found, err := d.vetExtent(ctx, e, want, p.lock(), seen); found != harmless {
					return found, err
				}
			}
			at, want.Start = at+int64(e.Length), want.Start+int64(e.Length)
		}
	}
	return harmless, nil
}

func (d *duplicates) vetExtent(ctx context.Context, e stripe.Extent, want stripe.Label, lock catalog.Lock, seen *digests) (outcome, error) {
	v := d.checker.Map.Snapshot().Volumes[e.Volume]
	if v == nil {
		return differs, stripe.ErrUnreadable
	}
	found, known := seen.of(e)
	runs, err := []stripe.Labelled{found.Labelled}, error(nil)
	if !known {
		runs, err = d.archive.Labels(ctx, protocol.QuarantinedStripe{Ref: e.Ref(), Length: e.PartSize * uint32(v.Code().Parts())}, e.Offset)
	}
	i := slices.IndexFunc(runs, func(r stripe.Labelled) bool { return r.Extent.Offset == e.Offset && r.Extent.Length == e.Length })
	if i < 0 && err != nil {
		return differs, err
	} else if i < 0 || !samePlace(runs[i].Label, want) {
		return forged, nil
	}
	if copied := (run{Labelled: runs[i]}); d.checker.Catalog.Binds(lock) && !copied.lock().Outlasts(lock) {
		locked, err := d.checker.withLaterLocks(ctx, []run{copied})
		if err != nil || !locked[0].lock().Outlasts(lock) {
			return differs, err
		}
	}
	if !d.isProtected(ctx, v, protection{e.Ref(), want.Bucket}) {
		return differs, errUnprotected
	}
	return harmless, nil
}

// protection is that of a stripe, for being of a bucket.
type protection struct {
	stripe.Ref
	bucket string
}

// isProtected asks a pack's nodes once for all its objects.
func (d *duplicates) isProtected(ctx context.Context, v *volume.Volume, p protection) bool {
	is, _, _ := d.vetting.Do(fmt.Sprint(p.ID, p.Volume, p.bucket), func() (any, error) {
		if at, known := d.protected.Get(p); known && d.now().Sub(at) < d.checker.believedFor() {
			return true, nil
		}
		is := v.Code().Decodable(d.unprotected(ctx, v, p.ID, p.bucket))
		if is {
			d.protected.Add(p, d.now())
		}
		return is, nil
	})
	return is.(bool)
}

// samePlace says whether two labels are of the same place in the same key, in whichever write or upload.
func samePlace(a, b stripe.Label) bool {
	key := a.Bucket == b.Bucket && a.Key == b.Key
	part := a.Part == b.Part && (a.Upload == "") == (b.Upload == "")
	span := a.Start == b.Start && a.Last == b.Last
	return key && part && span
}

// unprotected gives the positions that show no manifest which names the bucket. Healers give reprieves by those.
func (d *duplicates) unprotected(ctx context.Context, v *volume.Volume, id stripe.ID, bucket string) (positions code.Set) {
	volumes, refs := map[volume.ID]*volume.Volume{v.ID: v}, []stripe.Ref{{ID: id, Volume: v.ID}}
	for _, site := range v.Sites {
		answer, err := d.checker.Inspect(ctx, site, question(volumes, site, refs, protocol.WithManifest))
		if err != nil {
			answer = new(protocol.Inspection)
		}
		for p := range v.Positions(site).All() {
			if m, err := stripe.ParseManifest(answer.Manifests[p]); err != nil || !slices.Contains(m.Buckets, stripe.HashBucket(bucket)) {
				positions = positions.With(p)
			}
		}
	}
	return positions
}
