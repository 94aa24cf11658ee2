// Package random gives each part of a process its own stream of random numbers, all from one seed, so that a simulated
// cluster makes the same choices when it is run again.
//
// Secrets, and numbers that only tell one run of a process from another, do not come from here.
package random

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// Seed fixes a stream. The zero Seed, which real processes have, fixes nothing: its numbers are the runtime's.
type Seed uint64

// Named makes a seed from some names or numbers. It is never zero.
func Named(names ...any) Seed { return Seed(xxh3.HashString(fmt.Sprintln(names...)) | 1) }

// For derives the seed of one part. Parts run side by side, so if they shared a stream, the scheduler would deal its numbers.
func (s Seed) For(names ...any) Seed {
	if s == 0 {
		return 0
	}
	return Named(s, names)
}

// Rand starts the stream. Goroutines may share it.
func (s Seed) Rand() *rand.Rand {
	if s == 0 {
		return rand.New(unseeded{})
	}
	return rand.New(&locked{source: rand.NewPCG(uint64(s), 0)})
}

// Duration draws one that is less than limit.
func Duration(r *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(r.Int64N(int64(limit)))
}

type unseeded struct{}

func (unseeded) Uint64() uint64 { return rand.Uint64() }

type locked struct {
	mu     sync.Mutex
	source rand.Source
}

func (l *locked) Uint64() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.source.Uint64()
}
