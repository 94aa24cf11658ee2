package link

import (
	"io"
	"sync"
	"time"
)

const (
	slabSize = 256 << 10
	minRead  = 4 << 10 // a slab with less room than this is finished
	maxRuns  = 4096    // per slab, so that a trickle of tiny reads is bounded too
)

var slabs = sync.Pool{New: func() any { return new([slabSize]byte) }}

// line carries a byte stream and holds each byte until it is due. Many reads are in flight at once,
// so it adds latency and costs no throughput until the window is full.
type line struct {
	window  int // the most bytes in flight
	quantum int // the most bytes in one read
	// admit says when n bytes just read are due, and may block to pace the stream. The stream's end has n = 0.
	admit func(n int) time.Time
}

// run is the bytes of one read. Successive reads fill a slab from front to back.
type run struct {
	slab       *[slabSize]byte
	start, end int
	due        time.Time
	last       bool  // of its slab
	err        error // of the stream, after these bytes
}

// flight is the runs between a line's reader and its writer.
type flight struct {
	mu      sync.Mutex
	runs    []run
	arrived chan struct{}
	room    chan struct{} // one token for each slab in use
	over    chan struct{}
}

// copy moves src to dst until src ends or either fails. If dst fails, the caller must close src.
func (l line) copy(dst io.Writer, src io.Reader) error {
	f := &flight{
		arrived: make(chan struct{}, 1),
		room:    make(chan struct{}, l.window/slabSize+2),
		over:    make(chan struct{}),
	}
	defer close(f.over)
	go l.fill(f, src)
	var runs []run
	for {
		<-f.arrived
		f.mu.Lock()
		runs, f.runs = f.runs, runs[:0]
		f.mu.Unlock()
		for i := 0; i < len(runs); i++ {
			time.Sleep(time.Until(runs[i].due))
			start, now := runs[i].start, time.Now()
			for !runs[i].last && i+1 < len(runs) && !runs[i+1].due.After(now) {
				i++ // one write for all that is due
			}
			if err := f.deliver(dst, start, runs[i]); err != nil {
				return err
			}
		}
		clear(runs)
	}
}

// deliver writes the slab from start to the end of r.
func (f *flight) deliver(dst io.Writer, start int, r run) error {
	if start < r.end {
		if _, err := dst.Write(r.slab[start:r.end]); err != nil {
			return err
		}
	}
	if r.last {
		slabs.Put(r.slab)
		<-f.room
	}
	return r.err
}

func (l line) fill(f *flight, src io.Reader) {
	for {
		select {
		case f.room <- struct{}{}:
		case <-f.over:
			return
		}
		r := run{slab: slabs.Get().(*[slabSize]byte)}
		for count := 1; !r.last; count++ {
			n, err := src.Read(r.slab[r.end:min(r.end+l.quantum, slabSize)])
			select {
			case <-f.over:
				return
			default:
			}
			r.start, r.end, r.due, r.err = r.end, r.end+n, l.admit(n), err
			r.last = err != nil || slabSize-r.end < minRead || count == maxRuns
			f.mu.Lock()
			f.runs = append(f.runs, r)
			f.mu.Unlock()
			select {
			case f.arrived <- struct{}{}:
			default:
			}
		}
		if r.err != nil {
			return
		}
	}
}
