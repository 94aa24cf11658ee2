package store

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	benchParts    = 64
	benchPartSize = 8739 // a 16 MiB stripe of the default profile
	benchLength   = benchParts * benchPartSize
)

func benchFragment(length int) Fragment {
	f := fragment(1, 0, 1, length)
	f.PartSize, f.Manifest = ceilDiv(length, benchParts), make([]byte, 450)
	return f
}

// inParallel calls fn b.N times from some goroutines.
func inParallel(b *testing.B, goroutines int, fn func(n int) error) {
	var next atomic.Int64
	var all sync.WaitGroup
	b.ResetTimer()
	for range goroutines {
		all.Go(func() {
			for n := next.Add(1); n <= int64(b.N); n = next.Add(1) {
				if err := fn(int(n)); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	all.Wait()
	b.StopTimer()
}

func BenchmarkInstall(b *testing.B) {
	for _, c := range []struct{ length, writers int }{{benchLength, 1}, {benchLength, 16}, {2048, 1}, {2048, 64}} {
		b.Run(fmt.Sprintf("bytes=%d/writers=%d", c.length, c.writers), func(b *testing.B) {
			s, template := open(b, b.TempDir(), options(nil, 1<<40)), benchFragment(c.length)
			b.SetBytes(int64(c.length))
			inParallel(b, c.writers, func(n int) error {
				f := template
				f.Stripe = stripeOf(n)
				return s.Install(b.Context(), f)
			})
		})
	}
}

// The yardstick for Install: appends of so many fragments to a plain file, each synced.
func BenchmarkPlainFile(b *testing.B) {
	for _, group := range []int{1, 16} {
		b.Run(fmt.Sprintf("fragments=%d", group), func(b *testing.B) {
			file, err := vfs.Default.Create(filepath.Join(b.TempDir(), "plain"), anyWrite)
			must(b, err)
			defer file.Close()
			data := benchFragment(benchLength).Data
			b.SetBytes(benchLength)
			inParallel(b, 1, func(n int) error {
				if _, err := file.Write(data); err != nil || n%group != 0 {
					return err
				}
				return file.SyncData()
			})
		})
	}
}

func BenchmarkSeal(b *testing.B) {
	s := open(b, b.TempDir(), options(nil, 1<<40))
	inParallel(b, 1, func(n int) error { return s.Seal(1, volume.Epoch(n)) })
}

// Reads come from the page cache, so this is their cost in CPU.
func BenchmarkRead(b *testing.B) {
	const fragments = 512
	s, f := open(b, b.TempDir(), options(nil, 1<<40)), benchFragment(benchLength)
	for n := range fragments {
		f.Stripe = stripeOf(n)
		must(b, s.Install(b.Context(), f))
	}
	runs := func(parts int) (spans []Span) {
		for part := 0; part < benchParts; part += 2 * parts {
			spans = append(spans, Span{part * benchPartSize, parts * benchPartSize})
		}
		return spans
	}
	for _, c := range []struct {
		name  string
		spans []Span
	}{
		{"whole", []Span{{0, benchLength}}}, {"half-in-1-run", runs(32)}, {"half-in-8-runs", runs(4)},
		{"half-in-32-runs", runs(1)}, {"64KiB", []Span{{12345, 64 << 10}}}, {"1-byte", []Span{{12345, 1}}},
	} {
		b.Run(c.name, func(b *testing.B) {
			var dst []byte
			for _, span := range c.spans {
				dst = append(dst, make([]byte, span.Length)...)
			}
			b.SetBytes(int64(len(dst)))
			b.ReportAllocs()
			for b.Loop() {
				must(b, s.Read(dst, f.Slot, stripeOf(rand.IntN(fragments)), benchLength, c.spans))
			}
		})
	}
}

// A lone object of 2 MB has such fragments, whose many short blocks cost more than their bytes.
func BenchmarkReadShortBlocks(b *testing.B) {
	const length = benchParts * 1044
	s, f, dst := open(b, b.TempDir(), options(nil, 1<<30)), benchFragment(length), make([]byte, length)
	must(b, s.Install(b.Context(), f))
	b.ReportAllocs()
	for b.Loop() {
		must(b, s.Read(dst, f.Slot, f.Stripe, length, []Span{{0, length}}))
	}
}
