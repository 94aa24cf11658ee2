package recovery

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/s3"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

const sumsAtOnce = 8 // each has one stripe in memory

// sumParts reads again the parts that were made of fragments, in the uploads that may stay open and ask for checksums. No label
// has the algorithm. An upload with a part that cannot be read stays open without one.
func (p *pass) sumParts(ctx context.Context) error {
	type task struct {
		upload *catalog.Upload
		part   *catalog.Part
	}
	var tasks []task
	for _, n := range p.news {
		for _, e := range slices.AppendSeq(slices.Clone(n.uploads), maps.Values(n.unless)) {
			for i, part := range e.Parts {
				if e.Upload.Checksum.Algorithm != "" && part.Checksum.Algorithm == "" {
					tasks = append(tasks, task{e.Upload, &e.Parts[i]})
				}
			}
		}
	}
	reader := newReader(p.Cluster, &p.stalls)
	err := inParallel(ctx, "summing the parts of open uploads", p.Progress, sumsAtOnce, tasks, func(ctx context.Context, t task) error {
		bytes := &extentReader{left: t.part.Extents, read: func(x stripe.Extent) ([]byte, error) { return p.readExtent(ctx, reader, x) }}
		if sum, err := s3.ChecksumOf(t.upload.Checksum.Algorithm, bytes); err == nil {
			t.part.Checksum = sum
		}
		return nil
	})
	for _, t := range tasks {
		if t.part.Checksum.Algorithm == "" {
			t.upload.Checksum = catalog.Checksum{}
		}
	}
	return err
}

func (p *pass) readExtent(ctx context.Context, reader reader, x stripe.Extent) ([]byte, error) {
	l := p.stock.find(x.Stripe, x.Volume)
	if l == nil {
		return nil, errNoRun
	}
	runs, err := reader.readStripe(ctx, source{*l, p.stock[x.Volume].holding(x.Stripe)})
	if err != nil {
		return nil, err
	} else if i := slices.IndexFunc(runs, func(r run) bool { return r.extent == x }); i >= 0 {
		return runs[i].data, nil
	}
	return nil, errNoRun
}

var errNoRun = errors.New("the nodes lack an extent")

// extentReader gives the bytes of some extents, and reads each only when it is needed.
type extentReader struct {
	left []stripe.Extent
	read func(stripe.Extent) ([]byte, error)
	rest []byte
}

func (r *extentReader) Read(into []byte) (_ int, err error) {
	for ; len(r.rest) == 0; r.left = r.left[1:] {
		if len(r.left) == 0 {
			return 0, io.EOF
		} else if r.rest, err = r.read(r.left[0]); err != nil {
			return 0, err
		}
	}
	n := copy(into, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
