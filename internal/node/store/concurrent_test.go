package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A crowd is callers that share one store, and what it has confirmed to them.
type crowd struct {
	t *testing.T

	mu    sync.Mutex
	model promises
}

func (c *crowd) promise(change func(*promises)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.model)
}

// caller writes, installs, deletes and reads stripes of its own, in slots that it shares with the others.
// A call may fail, but none may say that a confirmed fragment is gone.
func (c *crowd) caller(s *Store, rng *rand.Rand, first int, version *atomic.Int64) {
	for range 40 {
		n := first + rng.IntN(8)
		f := fragment(4+rng.IntN(2), n, int(version.Add(1)), 1+n*7919%60000)
		k, write := keyOf(f.Slot, f.Stripe), func() error { return s.Write(0, f) }
		switch rng.IntN(5) {
		case 0:
			c.promise(func(p *promises) { delete(p.versions, k) })
			_ = s.Delete(f.Slot, f.Stripe)
		case 1, 2:
			var confirmed bool
			c.promise(func(p *promises) { _, confirmed = p.versions[k] })
			err := s.Read(f.Data, f.Slot, f.Stripe, len(f.Data), []Span{{0, len(f.Data)}})
			if confirmed && (errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt)) {
				c.t.Errorf("confirmed fragment %x: %v", k, err)
			}
		case 3:
			write = func() error { return s.Install(context.Background(), f) }
			fallthrough
		default:
			if write() == nil {
				c.promise(func(p *promises) { p.versions[k] = int(f.Manifest[6])<<8 | int(f.Manifest[7]) })
			}
		}
	}
}

// work runs the callers beside the usual workload, upkeep without a pause, and failures of the index.
func (c *crowd) work(s *Store, seed uint64, w *workload, version *atomic.Int64) {
	var callers, background sync.WaitGroup
	var done atomic.Bool
	for i := range 4 {
		callers.Go(func() { c.caller(s, rand.New(rand.NewPCG(seed, uint64(i))), 8*i, version) })
	}
	background.Go(func() {
		for !done.Load() {
			_, _ = s.tidy()
		}
	})
	for range 20 {
		_ = w.step(s)
		if w.rng.IntN(10) == 0 { // the first has it reopened, the second rebuilt
			_ = s.index.Load().failed([]error{syscall.EMFILE, errMalformed}[w.rng.IntN(2)])
		}
	}
	callers.Wait()
	done.Store(true)
	background.Wait()
}

// Callers, upkeep and the replacement of the index all run at once, while calls to the disk fail and the power is cut.
func TestConcurrentCallsLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, disk, rng := &crowd{t: t, model: newPromises()}, newFaultyDisk(), rand.New(rand.NewPCG(seed, 8))
			w := &workload{rng: rand.New(rand.NewPCG(seed, 9)), promise: c.promise}
			var version atomic.Int64
			var cuts []powerCut
			for round := range uint64(3) {
				s := open(t, memDir, options(disk, 16<<20))
				disk.set(func(op errorfs.Op) error {
					c.mu.Lock()
					defer c.mu.Unlock()
					read := op.Kind.ReadOrWrite() == errorfs.OpIsRead
					if !read && len(cuts) < 30 && rng.IntN(40) == 0 {
						cut := disk.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng})
						cuts = append(cuts, powerCut{fmt.Sprint(op.Kind, " on ", op.Path), cut, c.model.clone()})
					}
					switch {
					case round == 0 || rng.IntN(150) > 0:
						return nil
					case read: // two reads that give EIO are a bad sector, which does cost a fragment
						return syscall.EMFILE
					}
					return []error{syscall.EIO, syscall.ENOSPC}[rng.IntN(2)]
				})
				c.work(s, seed<<8|round, w, &version)
				disk.mend()
				eventually(t, "writes resume", func() bool { return settle(s) == nil && w.write(s, 1) == nil })
				must(t, c.model.check(s))
				must(t, s.Close())
				for _, cut := range cuts {
					s := open(t, memDir, options(cut.disk, 16<<20))
					if err := errors.Join(cut.promises.check(s), s.Close()); err != nil {
						t.Fatalf("round %d, power cut before %s: %v", round, cut.before, err)
					}
				}
				cuts = nil
			}
		})
	}
}
