package archive

import (
	"context"
	"slices"
	"sync"
)

// A busy log has 25 short segments a second, and to read one takes a round trip between sites. A walk that read them in turn
// would be no faster than their writers.

const mostBytesAhead = 4 * mergedBytes

// readAhead reads the segments that a walk will take if all can be read. It goes by their names alone, so it decides nothing.
type readAhead struct {
	scout   walk // has come to the end of the last pending read
	pending []*pendingRead
	ctx     context.Context
	cancel  context.CancelFunc
	reads   sync.WaitGroup
}

type pendingRead struct {
	file
	done    chan struct{}
	segment Segment
	err     error
}

func newReadAhead(ctx context.Context, scout walk) *readAhead {
	r := &readAhead{scout: scout}
	r.ctx, r.cancel = context.WithCancel(ctx)
	return r
}

// stop returns once no read is under way.
func (r *readAhead) stop() {
	r.cancel()
	r.reads.Wait()
}

// moveTo forgets the segments that end by an index, and begins to read more.
func (r *readAhead) moveTo(index uint64) {
	r.pending = slices.DeleteFunc(r.pending, func(p *pendingRead) bool { return p.last() <= index })
	var bytes uint64
	for _, p := range r.pending {
		bytes += uint64(p.Bytes)
	}
	s := &r.scout
	for s.at.Index = max(s.at.Index, index); s.at.Index < s.Anchor.Index && len(r.pending) < atOnce && bytes < mostBytesAhead; {
		if s.findCurrent(); len(s.current) == 0 || !s.current[0].Sure {
			return
		}
		p := &pendingRead{file: s.current[0], done: make(chan struct{})}
		r.pending, bytes, s.at.Index = append(r.pending, p), bytes+uint64(p.Bytes), s.through(p.file)
		r.reads.Go(func() {
			defer close(p.done)
			p.segment, p.err = s.archive.getSegment(r.ctx, p.file)
		})
	}
}

// segment gives the outcome of a read ahead only once, so a second try reads the file again.
func (r *readAhead) segment(ctx context.Context, f file) (Segment, error) {
	i := slices.IndexFunc(r.pending, func(p *pendingRead) bool { return p.file == f })
	if i < 0 {
		return r.scout.archive.getSegment(ctx, f)
	}
	p := r.pending[i]
	r.pending = slices.Delete(r.pending, i, i+1)
	<-p.done
	return p.segment, p.err
}
