package recovery

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/gateway/checksum"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

const (
	readsAtOnce = 256
	readMemory  = 2 << 30 // for the stripes that are being decoded, and coded again
	vouchLimit  = 30 * time.Second
	stalledFor  = 20 * vouchLimit // a node that took longer is not asked
)

// run is one labelled piece of a stripe.
type run struct {
	label  stripe.Label
	extent stripe.Extent
	data   []byte
}

// writeID names one object, part or trace as it was written. All its runs have the same offset.
type writeID struct {
	blob   stripe.Blob
	offset uint32
}

func idOf(e stripe.Extent) writeID { return writeID{e.Stripe.Blob(), e.Offset} }

// write is all the bytes that one request stored.
type write struct {
	label    stripe.Label
	extents  []stripe.Extent
	size     int64
	md5      [md5.Size]byte
	checksum catalog.Checksum // if its label names an algorithm
	trace    []byte           // its bytes, if it is a catalog.Trace
	from     []source         // of each extent
	released bool             // the catalog's log names one of them
}

func (w *write) some(test func(source) bool) bool { return slices.ContainsFunc(w.from, test) }

// flaws is the lower, the likelier it is that a record named this write and not another with the same bytes.
func (w *write) flaws() (n int) {
	if w.from[0].fate == catalog.Alive {
		return -1
	}
	if w.released {
		n++
	}
	if w.some(source.lackedByASite) {
		n += 2
	}
	return n
}

func (w *write) listedBy(e catalog.Entry) bool { return slices.Contains(e.Extents(), w.extents[0]) }

// origin is where the client's own write began, also if this is a recoded copy of it.
func (w *write) origin() stripe.Extent {
	if w.label.Origin != nil {
		return *w.label.Origin
	}
	return w.extents[0]
}

func (w *write) name() catalog.Name { return catalog.Name{Bucket: w.label.Bucket, Key: w.label.Key} }

func (w *write) time() time.Time {
	if w.label.Sharers > 0 && w.label.Modified != 0 { // whose origin may be an earlier pack
		return time.UnixMilli(w.label.Modified).UTC()
	}
	return w.origin().Stripe.Blob().Time().UTC()
}

func (w *write) compare(other *write) int {
	a, b := w.extents[0], other.extents[0]
	return cmp.Or(a.Stripe.Compare(b.Stripe), cmp.Compare(a.Offset, b.Offset))
}

// assembly is a write whose runs are being collected.
type assembly struct {
	pieces map[int64]piece // by start
	hash   hash.Hash
	summer *checksum.Summer // nil unless the label names an algorithm that there is
	hashed int64
	trace  []byte
}

type piece struct {
	run  // without its data
	from source
}

// absorb hashes a run if it is the next.
func (a *assembly) absorb(r run) {
	if r.label.Start == a.hashed {
		a.hash.Write(r.data)
		if a.summer != nil {
			a.summer.Add(r.data)
		}
		a.hashed += int64(len(r.data))
		if r.label.Part == catalog.TracePart {
			a.trace = append(a.trace, r.data...)
		}
	}
}

// readBlob returns the writes in a blob of which every byte is there. A run that was tried more than
// once is taken from its last stripe, since the others failed.
func readBlob(sources []source, read func(source) ([]run, error)) (writes []*write, err error) {
	assemblies := make(map[uint32]*assembly)
	for _, from := range sources {
		runs, err := read(from)
		if err != nil {
			return nil, err
		}
		for _, r := range runs {
			a := assemblies[r.extent.Offset]
			if a == nil {
				a = &assembly{pieces: make(map[int64]piece), hash: md5.New()}
				if r.label.Sum != "" {
					a.summer, _ = checksum.NewSummer(r.label.Sum)
				}
				assemblies[r.extent.Offset] = a
			}
			a.absorb(r)
			a.pieces[r.label.Start] = piece{run{label: r.label, extent: r.extent}, from}
		}
	}
	for _, offset := range slices.Sorted(maps.Keys(assemblies)) {
		w, err := assemblies[offset].finish(read)
		if err != nil {
			return nil, err
		} else if w != nil {
			writes = append(writes, w)
		}
	}
	return writes, nil
}

// finish returns nil if a run is missing. It reads again those that came out of order.
func (a *assembly) finish(read func(source) ([]run, error)) (*write, error) {
	w := &write{}
	var late []piece
	for !w.label.Last {
		p, found := a.pieces[w.size]
		if !found || p.extent.Length == 0 {
			return nil, nil
		}
		if w.size >= a.hashed {
			late = append(late, p)
		}
		w.from = append(w.from, p.from)
		w.label, w.extents, w.size = p.label, append(w.extents, p.extent), w.size+int64(p.extent.Length)
	}
	for _, p := range late {
		runs, err := read(p.from)
		if err != nil {
			return nil, err
		}
		for _, r := range runs {
			if r.extent == p.extent {
				a.absorb(r)
			}
		}
	}
	w.md5, w.trace = [md5.Size]byte(a.hash.Sum(nil)), a.trace
	if a.summer != nil {
		w.checksum = a.summer.Checksum()
	}
	return w, nil
}

// openStripe verifies a stripe's data and splits it into runs, which share its memory.
func openStripe(keys stripe.KeyFinder, id stripe.ID, v volume.ID, partSize int, data []byte) (runs []run, err error) {
	for offset := 0; ; {
		label, first, err := keys.ParseRun(id, data, offset)
		if label == nil {
			return runs, err
		}
		r := run{label: *label, extent: label.Extent(stripe.Ref{ID: id, Volume: v}, partSize, first)}
		offset = r.extent.End()
		if offset > len(data) {
			return nil, errors.New("a run ends after its stripe")
		}
		if r.data, err = keys.Open(r.extent, data[first:offset]); err != nil {
			return nil, err
		}
		runs = append(runs, r)
	}
}

// reader decodes blobs, in bounded memory.
type reader struct {
	gatherer *gather.Gatherer
	memory   *semaphore.Weighted
	ask      func(context.Context, topology.NodeID, *protocol.VouchRequest) (*map[stripe.ID]protocol.Fingerprint, error)
	stalls   *stalls
	keys     stripe.KeyFinder
}

// stalls keeps a node that has hung from holding up every stripe. The zero value has none.
type stalls struct{ at sync.Map }

func (s *stalls) note(n topology.NodeID) { s.at.Store(n, time.Now()) }

func (s *stalls) has(n topology.NodeID) bool {
	at, ever := s.at.Load(n)
	return ever && time.Since(at.(time.Time)) < stalledFor
}

// newReader asks every site's nodes itself, since no gateway may be running.
func newReader(c Cluster) reader {
	file := func() *topology.Cluster { return c.File }
	var sites []*gather.Site
	for _, s := range c.File.Sites {
		sites = append(sites, gather.NewSite(gather.OverWire(c.Via(s.ID))))
	}
	ask := func(ctx context.Context, id topology.NodeID, q *protocol.VouchRequest) (*map[stripe.ID]protocol.Fingerprint, error) {
		n := c.File.Node(id)
		return protocol.Vouch.Call(ctx, c.Via(n.Site), wire.Bulk, n, q)
	}
	return reader{&gather.Gatherer{
		Cluster: file, Near: sites[0],
		Far: func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
			pieces, _, err := sites[q.From].Sum(ctx, q)
			return pieces, err
		},
	}, semaphore.NewWeighted(readMemory), ask, new(stalls), c.Keys}
}

func (r reader) read(ctx context.Context, blob []source) ([]*write, error) {
	var largest int64
	for _, s := range blob {
		c := s.volume.Code()
		largest = max(largest, int64(s.Length)/int64(c.Parts())*int64(c.DataParts()+c.Parts()*c.Fragments()))
	}
	if err := r.memory.Acquire(ctx, largest); err != nil {
		return nil, err
	}
	defer r.memory.Release(largest)
	return readBlob(blob, func(from source) ([]run, error) { return r.readStripe(ctx, from) })
}

// readStripe decodes a whole stripe, and confirms that. After a failure, it has the nodes examine their fragments.
func (r reader) readStripe(ctx context.Context, from source) (runs []run, err error) {
	v, c := from.volume, from.volume.Code()
	partSize := from.Length / uint32(c.Parts())
	data := make([]byte, c.DataParts()*int(partSize))
	batch := protocol.Batch{Cuts: []protocol.Cut{{Stripe: from.ID, PartSize: partSize, Length: partSize}}, Manifests: true}
	var noKey error // counts only if the holders bear the stripe out, since one of them may have made up the key's id
	decode := func(without code.Set) attempt {
		ctx, cancel := context.WithTimeout(ctx, callLimit)
		defer cancel()
		got := r.gatherer.Run(ctx, gather.Task{
			Volume: v, Out: [][]byte{data}, ExtraWait: callLimit / 20,
			Unusable: v.Everywhere().Minus(from.has).Union(without), Down: v.Where(r.stalls.has), Batch: batch,
			Plan: func(s code.Situation) (*code.Plan, error) { return c.PlanRead(0, c.DataParts(), s) },
		})
		a := attempt{asked: got.Asked, err: got.Errs[0]}
		if a.err == nil {
			a.prints = fingerprints(c, got.Manifests[0], data)
			runs, a.err = openStripe(r.keys, from.ID, v.ID, int(partSize), data)
			if noKey = nil; errors.Is(a.err, stripe.ErrNoKey) {
				noKey, a.err = a.err, nil
			}
		}
		batch.Check = batch.Check || a.err != nil
		return a
	}
	err = confirm(v, from.has, decode, func(some code.Set) map[code.Position]protocol.Fingerprint { return r.vouch(ctx, from, some) })
	if err = cmp.Or(err, ctx.Err(), noKey); err != nil {
		return nil, fmt.Errorf("stripe %v of volume %d cannot be read: %w", from.ID, v.ID, err)
	}
	return runs, nil
}

// fingerprints are those that a stripe's holders must have, by position.
func fingerprints(c *code.Code, manifest, data []byte) (prints []protocol.Fingerprint) {
	if c.Shape().Whole() {
		return slices.Repeat([]protocol.Fingerprint{protocol.FingerprintOf(manifest, data)}, c.Fragments())
	}
	coded := buffer.Get(len(data) / c.DataParts() * c.Parts() * c.Fragments())
	defer buffer.Put(coded)
	c.Encode(coded, data)
	for _, fragment := range buffer.Rows(coded, c.Fragments()) {
		prints = append(prints, protocol.FingerprintOf(manifest, fragment))
	}
	return prints
}

func (r reader) vouch(ctx context.Context, from source, positions code.Set) map[code.Position]protocol.Fingerprint {
	ctx, cancel := context.WithTimeout(ctx, vouchLimit)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	said := make(map[code.Position]protocol.Fingerprint)
	v := from.volume
	for p := range positions.Minus(v.Where(r.stalls.has)).All() {
		calls.Go(func() {
			all, err := r.ask(ctx, v.Nodes[p], &protocol.VouchRequest{Slot: v.Slot(p), Stripes: []stripe.ID{from.ID}})
			if err != nil {
				if ctx.Err() != nil {
					r.stalls.note(v.Nodes[p])
				}
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if mark, has := (*all)[from.ID]; has {
				said[p] = mark
			}
		})
	}
	calls.Wait()
	return said
}
