package check

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	comparedPerSecond = 1 << 20 // bytes of garbage. Recoding can leave terabytes, and both reads cross the links
	compareLimit      = 5 * time.Minute
	compareWait       = time.Second // of a status, so that the first one has the answer for a small object
	longestTrace      = 1 << 20
)

var errUnprotected = errors.New("too few nodes say that the stripe is of its key's bucket")

// Archive reads stripes.
type Archive interface {
	Labels(context.Context, protocol.QuarantinedStripe) ([]stripe.Labelled, error)
	Read(ctx context.Context, extents []stripe.Extent, offset, length int64) (io.ReadCloser, error)
}

// duplicates finds out, in the background, which doomed runs hold only what their keys still have. It reads both from
// the nodes, since a thief can forge any record, hash, label or verdict that says so.
type duplicates struct {
	checker *Checker
	archive Archive
	now     func() time.Time
	found   *lru.Cache[stripe.Extent, comparison]
	wake    chan chan struct{} // what is sent is closed when nothing waits any more

	mu      sync.Mutex
	waiting map[int][]pair // by site
}

// pair is a doomed run, and the write that its key now has in its place, if any.
type pair struct {
	run
	present catalog.Write
}

type comparison struct {
	with    []stripe.Extent
	differs bool
	failure
}

// differing gives the runs that are known to differ, or have long been impossible to compare. Those that have yet to
// be compared replace what the site had waiting. A result stands until the next one, so a record that keeps changing hides none.
func (d *duplicates) differing(ctx context.Context, site int, pairs []pair) (runs []run) {
	due := slices.DeleteFunc(slices.Clone(pairs), d.settled)
	d.mu.Lock()
	d.waiting[site] = due
	d.mu.Unlock()
	if len(due) > 0 {
		d.begin(ctx)
	}
	for _, p := range pairs {
		if c, _ := d.found.Get(p.Extent); c.differs || c.lasting() {
			runs = append(runs, p.run)
		}
	}
	return runs
}

func (d *duplicates) settled(p pair) bool {
	c, known := d.found.Get(p.Extent)
	return known && slices.Equal(c.with, p.present.Extents) && !c.retryDue(d.now())
}

// begin wakes the worker, and gives it a moment. One that is busy already may be so for hours.
func (d *duplicates) begin(ctx context.Context) {
	done := make(chan struct{})
	select {
	case d.wake <- done:
	default:
		return
	}
	select {
	case <-done:
	case <-time.After(compareWait):
	case <-ctx.Done():
	}
}

func (d *duplicates) work(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case done := <-d.wake:
			for round := d.oneOfEachSite(); len(round) > 0 && ctx.Err() == nil; round = d.oneOfEachSite() {
				for _, p := range round {
					d.settle(ctx, p)
				}
			}
			close(done)
		}
	}
}

// oneOfEachSite keeps a healer that lies from using up the others' time.
func (d *duplicates) oneOfEachSite() (round []pair) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, site := range slices.Sorted(maps.Keys(d.waiting)) {
		if pairs := d.waiting[site]; len(pairs) > 0 {
			round, d.waiting[site] = append(round, pairs[0]), pairs[1:]
		}
	}
	return round
}

func (d *duplicates) settle(ctx context.Context, p pair) {
	if d.settled(p) { // for another site
		return
	}
	limited, cancel := context.WithTimeout(ctx, compareLimit)
	defer cancel()
	same, err := d.compare(limited, p)
	last, _ := d.found.Get(p.Extent)
	c := comparison{with: p.present.Extents}
	switch {
	case err == nil && same:
	case d.checker.torn(ctx, stripe.Ref{ID: p.Extent.Stripe, Volume: p.Extent.Volume}):
		c.failed = d.now()
	case err != nil:
		c.differs, c.failure = last.differs, last.again(d.now())
	default:
		c.differs = true
	}
	d.found.Add(p.Extent, c)
	_ = pace.Sleep(ctx, time.Duration(p.Extent.Length)*time.Second/comparedPerSecond)
}

// compare says whether the key has the run's bytes at the same place, in stripes that cannot go unnoticed in their turn.
func (d *duplicates) compare(ctx context.Context, p pair) (same bool, _ error) {
	start, length, size := p.Label.Start, int64(p.Extent.Length), p.present.Size()
	digest := digestOfBytes
	if p.Label.Part == catalog.TracePart {
		start, length, digest = 0, size, digestInTrace
	}
	end := start + length
	if inside := start >= 0 && start < end && end <= size; !inside || p.Label.Last && end < size {
		return false, nil
	}
	var at int64
	for _, e := range p.present.Extents {
		want, next := p.Label, at+int64(e.Length)
		want.Start, want.Last = at, next == size
		if at < end && next > start {
			if is, err := d.isStoredAs(ctx, e, want); !is {
				return false, err
			}
		}
		at = next
	}
	doomed, err := d.read(ctx, []stripe.Extent{p.Extent}, 0, int64(p.Extent.Length), digest)
	if err != nil {
		return false, err
	}
	present, err := d.read(ctx, p.present.Extents, start, length, digest)
	return doomed == present, err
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

// isStoredAs says whether the nodes have an extent as what its record takes it for. Otherwise a thief could point
// the key at a true copy that gets no reprieve or no warning, wait until the original is gone, and release the copy.
func (d *duplicates) isStoredAs(ctx context.Context, e stripe.Extent, want stripe.Label) (bool, error) {
	v := d.checker.Map.Snapshot().Volumes[e.Volume]
	if v == nil {
		return false, stripe.ErrUnreadable
	}
	s := protocol.QuarantinedStripe{Ref: stripe.Ref{ID: e.Stripe, Volume: v.ID}, Length: e.PartSize * uint32(v.Code().Parts())}
	runs, err := d.archive.Labels(ctx, s)
	i := slices.IndexFunc(runs, func(r stripe.Labelled) bool { return r.Extent.Offset == e.Offset && r.Extent.Length == e.Length })
	if i < 0 || !samePlace(runs[i].Label, want) {
		return false, err
	}
	if !v.Code().Decodable(d.unprotected(ctx, v, e.Stripe, want.Bucket)) {
		return false, errUnprotected
	}
	return true, nil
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
