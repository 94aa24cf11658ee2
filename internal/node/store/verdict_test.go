package store

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestAFullStoreTakesVerdictsAndCountsThemApart(t *testing.T) {
	t.Parallel()
	o := options(vfs.NewMem(), 32<<20)
	s := open(t, memDir, o)
	n := 0
	for _, size := range []int{1 << 20, 1 << 14, 100} {
		for n++; !errors.Is(s.Write(0, fragment(1, n, 1, size)), ErrFull); n++ {
		}
	}
	verdicts := []Fragment{fragment(1, n+1, 1, 5000), fragment(1, n+2, 1, 5000)}
	wantErr(t, s.WriteSmall(0, verdicts[0]), ErrFull)
	for i, f := range verdicts {
		verdicts[i].Stripe = f.Stripe.Blob().Stripe(stripe.FirstReserved + uint16(i))
	}
	must(t, s.WriteSmall(0, verdicts[0]))
	must(t, s.Write(0, verdicts[1]))
	must(t, s.Close())
	s = open(t, memDir, o)
	for i, f := range verdicts {
		left := int64(len(verdicts) - i)
		if u := s.Slot(f.Slot); u.Verdicts != left || u.VerdictBytes != 5000*left {
			t.Errorf("want %d verdicts in %+v", left, u)
		}
		must(t, s.Delete(f.Slot, f.Stripe))
	}
}

// crowdedFS is a disk on which another program may take all the room that the store's folder does not have.
type crowdedFS struct {
	vfs.FS
	t    *testing.T
	dir  string
	ours atomic.Int64
}

func (c *crowdedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: uint64(max(0, c.ours.Load()-du(c.t, c.dir)))}, nil
}

func TestVerdictsUseTheReserveThoughAnotherProgramTakesEveryByteThatIsFreed(t *testing.T) {
	t.Parallel()
	disk := &crowdedFS{FS: vfs.Default, t: t, dir: t.TempDir()}
	disk.ours.Store(1 << 30)
	s := open(t, disk.dir, options(disk, 2<<30))
	s.Probe(false)
	whole := s.reserve.Load()
	crowd := func() {
		disk.ours.Store(du(t, disk.dir))
		s.Probe(false)
	}
	var stored []Fragment
	for crowd(); !s.Usage().Spent; crowd() {
		f := fragment(1+len(stored)%3, len(stored), 1, 500)
		wantErr(t, s.WriteSmall(0, f), ErrFull)
		f.Stripe = f.Stripe.Blob().Stripe(stripe.FirstReserved)
		f.Data = contents(keyOf(f.Slot, f.Stripe), f.Manifest, 500)
		must(t, s.WriteSmall(0, f))
		if stored = append(stored, f); du(t, disk.dir) > disk.ours.Load() {
			t.Fatal("a verdict took more room than was given up for it")
		}
	}
	if wantStored(t, s, stored...); len(stored) < 10 {
		t.Errorf("only %d verdicts were stored", len(stored))
	}
	disk.ours.Store(1 << 30)
	if s.Probe(false); s.reserve.Load() != whole {
		t.Errorf("with room again, the reserve has %d of %d bytes", s.reserve.Load(), whole)
	}
}
