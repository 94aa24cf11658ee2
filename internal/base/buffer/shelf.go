package buffer

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A large buffer that has lain unused for inUse makes way for one of another size, and for shelfLife, for nothing.
	inUse     = 100 * time.Millisecond
	shelfLife = 10 * time.Second
)

// shelf keeps the large buffers. A sync.Pool would keep one of each size for each core, out of the
// others' reach, and a single stream that moves between cores would then hold dozens.
type shelf struct {
	mu       sync.Mutex
	buffers  []shelved // the longest unused first
	sweeping bool
	dropped  map[int]int // by size, since the last sweep
	roomy    atomic.Bool // the process is far from its limit
}

type shelved struct {
	bytes []byte
	since time.Time
}

// take gives a buffer of this capacity. If it has none, it drops as many stale bytes of other sizes, unless it has
// lately dropped such a one. A new buffer costs more to map, clear and collect than to fill, so then the shelf grows.
func (s *shelf) take(size int, now time.Time) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, b := range slices.Backward(s.buffers) {
		if cap(b.bytes) == size {
			s.buffers = slices.Delete(s.buffers, i, i+1)
			return b.bytes
		}
	}
	if s.dropped[size] > 0 && s.roomy.Load() {
		s.dropped[size]--
	} else {
		s.drop(size, now.Add(-inUse))
	}
	return nil
}

func (s *shelf) drop(bytes int, before time.Time) {
	n := 0
	for ; n < len(s.buffers) && bytes > 0 && s.buffers[n].since.Before(before); n++ {
		bytes -= cap(s.buffers[n].bytes)
		s.dropped[cap(s.buffers[n].bytes)]++
	}
	s.buffers = slices.Delete(s.buffers, 0, n)
}

func (s *shelf) put(b []byte, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.buffers = append(s.buffers, shelved{b, now})
	if !s.sweeping {
		s.sweeping, s.dropped = true, map[int]int{}
		time.AfterFunc(shelfLife, s.sweep)
	}
}

func (s *shelf) sweep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drop(math.MaxInt, time.Now().Add(-shelfLife))
	clear(s.dropped)
	s.sweeping = len(s.buffers) > 0
	if s.sweeping {
		time.AfterFunc(shelfLife, s.sweep)
	}
}

// CollectSooner suits the garbage collector to a process whose heap is mostly buffers. By default a heap
// doubles between collections, although buffers cost nothing to scan. From now on it grows by twice what
// must be scanned, or by 16 MiB if that is more. A large heap gets half of what it has over 256 MiB: there one new buffer would
// pass a closer goal at once, and every request would then stop to help collect. Each collection also tells the shelf whether a quarter of the memory limit is free.
func CollectSooner() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	live, scanned := max(samples[0].Value.Uint64(), 1), samples[1].Value.Uint64()
	shared.roomy.Store(live < uint64(debug.SetMemoryLimit(-1))/4*3)
	growth := max(2*scanned, 16<<20, (live-min(live, 256<<20))/2)
	debug.SetGCPercent(int(min(max(100*growth/live, 5), 100)))
	runtime.AddCleanup(new([64]byte), func(struct{}) { CollectSooner() }, struct{}{}) // after the next collection
}
