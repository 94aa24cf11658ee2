package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/buffer"
	"github.com/regrow-archive/regrow/internal/gather"
	"github.com/regrow-archive/regrow/internal/protocol"
	"github.com/regrow-archive/regrow/internal/stripe"
	"github.com/regrow-archive/regrow/internal/volume"
)

const (
	smallRead  = 2 << 20
	readsAhead = 2
	fetchLimit = 2 * time.Minute
	// bulkPatience is added before a large read goes round a helper. It asks most of a volume's nodes, so on
	// a busy cluster one is often a little late, and going round that one costs bytes on the links.
	bulkPatience = time.Second
)

// Read gives length bytes from offset in the extents. It returns once the first are verified.
func (a *Archive) Read(ctx context.Context, extents []stripe.Extent, offset, length int64) (io.ReadCloser, error) {
	r := &reader{archive: a}
	for _, e := range extents {
		if n := min(length, int64(e.Length)-offset); n > 0 {
			r.todo = append(r.todo, span{e, int(offset), int(n)})
			length -= n
		}
		offset = max(0, offset-int64(e.Length))
	}
	if length > 0 {
		return nil, errors.New("the range ends after the object")
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	if err := r.advance(); err != nil && err != io.EOF {
		r.Close()
		return nil, err
	}
	return r, nil
}

// span is a range of one extent.
type span struct {
	stripe.Extent
	offset, length int
}

// fetch is a span on its way.
type fetch struct {
	done    chan struct{}
	data    []byte
	err     error
	release func()
}

type reader struct {
	archive *Archive
	ctx     context.Context
	cancel  context.CancelFunc
	todo    []span
	ahead   []*fetch
	current *fetch
}

// advance makes the next span current.
func (r *reader) advance() error {
	if r.current != nil {
		if r.current.err != nil {
			return r.current.err
		}
		r.current.release()
		r.current = nil
	}
	if len(r.ahead) == 0 {
		if len(r.todo) == 0 {
			return io.EOF
		}
		budget := r.archive.outgoing
		if r.todo[0].length <= smallRead {
			budget = r.archive.smallReads
		}
		release, err := budget.Take(r.ctx, 2*r.todo[0].length)
		if err != nil {
			return err
		}
		r.start(release)
	}
	for len(r.ahead) <= readsAhead && len(r.todo) > 0 {
		release, ok := r.archive.readAhead.TryTake(2 * r.todo[0].length)
		if !ok {
			break
		}
		r.start(release)
	}
	r.current, r.ahead = r.ahead[0], r.ahead[1:]
	<-r.current.done
	return r.current.err
}

func (r *reader) start(release func()) {
	f, s := &fetch{done: make(chan struct{})}, r.todo[0]
	r.todo, r.ahead = r.todo[1:], append(r.ahead, f)
	go func() {
		defer close(f.done)
		var memory []byte
		f.data, memory, f.err = r.archive.readSpan(r.ctx, s)
		f.release = func() {
			buffer.Put(memory)
			release()
		}
	}()
}

func (r *reader) Read(p []byte) (int, error) {
	for r.current == nil || len(r.current.data) == 0 {
		if err := r.advance(); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.current.data)
	r.current.data = r.current.data[n:]
	return n, nil
}

func (r *reader) WriteTo(w io.Writer) (total int64, err error) {
	for err == nil {
		if r.current != nil && len(r.current.data) > 0 {
			n, err := w.Write(r.current.data)
			if total, r.current.data = total+int64(n), r.current.data[n:]; err != nil {
				return total, err
			}
		}
		err = r.advance()
	}
	if err == io.EOF {
		err = nil
	}
	return total, err
}

func (r *reader) Close() error {
	r.cancel()
	for _, f := range append(r.ahead, r.current) {
		if f != nil {
			<-f.done
			f.release()
		}
	}
	r.todo, r.ahead, r.current = nil, nil, nil
	return nil
}

// readSpan gives a span's bytes, and the pooled memory that they lie in.
func (a *Archive) readSpan(ctx context.Context, s span) (data, memory []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	first, last := s.offset/stripe.BlockSize, (s.offset+s.length-1)/stripe.BlockSize
	fetch := func(first, last int) ([]byte, []byte, bool, error) { return a.readBlocks(ctx, s.Extent, first, last) }
	if data, memory, err = a.cache.through(s.Extent, first, last, fetch); err != nil {
		return nil, nil, err
	}
	return data[s.offset%stripe.BlockSize:][:s.length], memory, nil
}

// readBlocks gives verified blocks of an extent, and says whether they came over a link.
func (a *Archive) readBlocks(ctx context.Context, e stripe.Extent, first, last int) (data, memory []byte, crossed bool, err error) {
	v := a.Map.Snapshot().Volumes[e.Volume]
	if v == nil {
		if s, err := a.Map.Sync(ctx); err == nil {
			v = s.Volumes[e.Volume]
		}
	}
	if v == nil {
		return nil, nil, false, fmt.Errorf("%w: volume %d is not in this gateway's map", stripe.ErrUnreadable, e.Volume)
	}
	offset, length := e.Blocks(first, last)
	// After a wrong answer, the helpers examine their fragments, and a bad one is left out.
	for _, check := range []bool{false, true} {
		if data, memory, crossed, err = a.decode(ctx, v, e, offset, length, check); err == nil {
			if data, err = stripe.OpenBlocks(e.Stripe, offset, data); err == nil {
				return data, memory, crossed, nil
			}
		}
		buffer.Put(memory)
		if !errors.Is(err, stripe.ErrChecksum) {
			break
		}
		a.Log.Error("a read did not match its checksum", "stripe", e.Stripe, "volume", v.ID)
	}
	return nil, nil, false, fmt.Errorf("%w: stripe %v: %w", stripe.ErrUnreadable, e.Stripe, err)
}

// decode gives a range of a stripe's data, not yet verified.
func (a *Archive) decode(
	ctx context.Context, v *volume.Volume, e stripe.Extent, offset, length int, check bool,
) (data, memory []byte, crossed bool, err error) {
	c, partSize := v.Code(), int(e.PartSize)
	if offset+length > c.DataParts()*partSize {
		return nil, nil, false, errors.New("the extent ends after its stripe")
	}
	windows, size := c.Windows(partSize, offset, length), 0
	for _, w := range windows {
		size += w.Count * w.Length
	}
	memory = buffer.Get(size)
	down, slow := a.Sites.Health().Trouble(v)
	slow = slow.Union(a.suspected(v))

	results, free := make([]gather.Result, len(windows)), memory
	var wg sync.WaitGroup
	for i, w := range windows {
		cut := protocol.Cut{Stripe: e.Stripe, PartSize: e.PartSize, Offset: uint32(w.Offset), Length: uint32(w.Length)}
		task := gather.Task{
			Volume: v, Down: down, Slow: slow, Out: [][]byte{free[:w.Count*w.Length]},
			Batch: protocol.Batch{Class: a.Class, Cuts: []protocol.Cut{cut}, Check: check},
			Plan:  func(s code.Situation) (*code.Plan, error) { return c.PlanRead(w.First, w.Count, s) },
		}
		if length > smallRead {
			task.Patience = bulkPatience
		}
		free = free[w.Count*w.Length:]
		wg.Go(func() { results[i] = a.gatherer.Run(ctx, task) })
	}
	wg.Wait()
	for _, r := range results {
		if err = firstError(err, r.Errs[0]); ctx.Err() == nil {
			a.suspect(v, r.Troubled)
		}
	}
	crossed = slices.ContainsFunc(results, func(r gather.Result) bool { return r.Crossed })
	return memory[offset-windows[0].First*partSize-windows[0].Offset:][:length], memory, crossed, err
}
