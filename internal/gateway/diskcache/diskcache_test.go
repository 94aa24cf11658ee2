package diskcache

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/popularity"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

const (
	smallCache   = 2 << 20 // one set, which holds six of the tests' objects
	objectBlocks = 20
)

func config(fs vfs.FS, size int64) Config {
	return Config{FS: fs, Dir: "/cache", Size: size, Memory: 1 << 20, Secret: "secret", Log: slog.New(slog.DiscardHandler)}
}

// start is for a bubble. Every test runs in one, or a stall of the machine would pass for a late disk.
func start(t *testing.T, config Config) (_ *Cache, stop func()) {
	c := New(config)
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	wg.Go(func() { c.Run(ctx) })
	t.Cleanup(wg.Wait)
	synctest.Wait()
	return c, func() {
		cancel()
		wg.Wait()
	}
}

func extent(number, blocks int) stripe.Extent {
	e := stripe.Extent{Length: uint32(blocks*stripe.BlockSize - 100), Framing: stripe.Authenticated}
	binary.BigEndian.PutUint32(e.Stripe[:], uint32(number))
	return e
}

var noise = sync.OnceValue(func() []byte {
	b := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
})

func object(number int) Blocks {
	e := extent(number, objectBlocks)
	return Blocks{Extent: e, Which: slices.Repeat([]bool{true}, objectBlocks), Framed: noise()[number:][:e.End()]}
}

// has gives how many of an object's blocks the cache gives, and fails if one is wrong.
func has(t *testing.T, c *Cache, number int) (blocks int) {
	t.Helper()
	want, got := object(number), object(number)
	got.Framed = make([]byte, len(want.Framed))
	for i, found := range c.Get(t.Context(), got) {
		if !found {
			continue
		}
		blocks++
		if !bytes.Equal(got.frame(i), want.frame(i)) {
			t.Errorf("block %d of object %d is wrong", i, number)
		}
	}
	return blocks
}

// read does as a client's read does, and says whether all was found.
func read(t *testing.T, c *Cache, number int) (hit bool) {
	t.Helper()
	c.Count(object(number))
	if has(t, c, number) == objectBlocks {
		return true
	}
	c.Offer(t.Context(), object(number))
	return false
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// edit changes the file with the sets.
func edit(t *testing.T, c *Cache, change func(stored []byte)) {
	t.Helper()
	file, err := c.create(0)
	must(t, err)
	defer file.Close()
	stored, err := io.ReadAll(file)
	must(t, err)
	change(stored)
	_, err = file.WriteAt(stored, 0)
	must(t, err)
}

func TestPopularBlocksOutlastAPowerCutAndThenAScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		c, stop := start(t, config(fs, smallCache))
		for i := range 4 * 5 {
			read(t, c, i%5)
		}
		time.Sleep(upkeepEvery + time.Second)
		read(t, c, 5) // is not synced
		left := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 1))})
		stop()

		c, _ = start(t, config(left, smallCache))
		for scanned := 5; scanned < 30; scanned++ {
			read(t, c, scanned)
		}
		for popular := range 5 {
			if n := has(t, c, popular); n != objectBlocks {
				t.Errorf("%d blocks of object %d are left", n, popular)
			}
		}
		if written := c.Report().WrittenBytes; written > smallCache/2 {
			t.Errorf("a scan of four times the cache's size wrote %d bytes", written)
		}
	})
}

func TestWhateverIsDoneToTheFilesIsAMissAndIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slot := func(stored []byte, n int) []byte { return stored[directoryBytes+n*slotBytes:][:slotBytes] }
		for name, spoil := range map[string]func(stored []byte){
			"a bit of a block":       func(b []byte) { slot(b, 3)[100] ^= 1 },
			"a bit of the directory": func(b []byte) { b[40] ^= 1 },
			"another block":          func(b []byte) { copy(slot(b, 1), slot(b, 2)) },
			"another object":         func(b []byte) { copy(b[directoryBytes:], b[directoryBytes+objectBlocks*slotBytes:]) },
			"zeros":                  func(b []byte) { clear(b[directoryBytes:]) },
			"noise":                  func(b []byte) { copy(b, noise()) },
		} {
			c := New(config(vfs.NewMem(), smallCache))
			read(t, c, 0)
			read(t, c, 1)
			edit(t, c, spoil)
			if first, second := read(t, c, 0), read(t, c, 0); first || !second {
				t.Errorf("%s: the first read hit: %v; the second: %v", name, first, second)
			}
		}
	})
}

func TestAnotherClusterCanReadNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own := config(vfs.NewMem(), smallCache)
		read(t, New(own), 0)
		other := own
		other.Secret = "another"
		if c := New(other); has(t, c, 0) != 0 || c.Report().DamagedBlocks != objectBlocks {
			t.Errorf("with another key: %+v", c.Report())
		}
		edit(t, New(own), func(stored []byte) {
			if bytes.Contains(stored, noise()[:32]) {
				t.Error("the file has the object's bytes")
			}
		})
	})
}

func TestABadDiskCostsOnlyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, err := disk.Open(vfs.NewMem(), disk.Options{Dir: "/cache", Size: 1 << 30})
		must(t, err)
		c, stop := start(t, config(d, smallCache))
		read(t, c, 0)
		for name, fault := range map[string]func(bool){"hung": d.Panel().SetHung, "failed": d.Panel().SetFailed} {
			fault(true)
			began := time.Now()
			for i := range 20 {
				read(t, c, i%3)
			}
			if took := time.Since(began); took > 2*callLimit || c.Report().Trouble == "" {
				t.Errorf("20 reads of a %s disk took %v, and it reports %+v", name, took, c.Report())
			}
			fault(false)
			time.Sleep(troubleLasts)
			if !read(t, c, 0) || c.Report().Trouble != "" {
				t.Errorf("after the disk has %s: %+v", name, c.Report())
			}
		}
		d.Panel().SetHung(true)
		stop()
		d.Panel().Resume()
		time.Sleep(time.Second)
	})
}

type crowdedFS struct{ vfs.FS }

func (crowdedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1e9, TotalBytes: 100e9}, nil
}

func TestOnAFullFileSystemTheCacheMakesDoWithWhatItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		read(t, New(config(fs, smallCache)), 0)
		c, _ := start(t, config(crowdedFS{fs}, smallCache))
		for range 3 {
			read(t, c, 1)
		}
		if old, popular := has(t, c, 0), has(t, c, 1); old != 0 || popular != objectBlocks {
			t.Errorf("it has %d old blocks and %d popular ones", old, popular)
		}
	})
}

func TestHeldBlocksPushOutPopularOnesUntilTheirTimeIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(config(vfs.NewMem(), smallCache))
		crowd := func() {
			for i := range 3 * 7 {
				read(t, c, i%7)
			}
		}
		crowd()
		if kept := c.Hold(t.Context(), object(100), time.Hour); slices.Contains(kept, false) {
			t.Errorf("kept %v", kept)
		}
		c.Offer(t.Context(), object(100)) // does not end the hold
		crowd()
		during := has(t, c, 100)
		time.Sleep(time.Hour + time.Minute)
		crowd()
		if after := has(t, c, 100); during != objectBlocks || after != 0 {
			t.Errorf("%d blocks were left during the hold, and %d after it", during, after)
		}
	})
}

func TestTheFilesKeepToTheirSizeUnderManyReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		for _, size := range []int64{9e6, smallCache} { // the second removes the first's files
			c, stop := start(t, config(fs, size))
			var wg sync.WaitGroup
			for reader := range 8 {
				wg.Go(func() {
					for i := range 8 {
						read(t, c, 4*reader+i)
					}
				})
			}
			wg.Wait()
			stop()
			files, err := disk.Files(fs, c.Dir)
			must(t, err)
			var sum int64
			for _, n := range files {
				sum += n
			}
			if sum > size || sum < size/2 {
				t.Errorf("a cache of %d bytes has the files %v", size, files)
			}
		}
	})
}

func TestAHugeCacheTakesNoMoreMemory(t *testing.T) {
	huge := config(vfs.Default, 100e12)
	huge.Dir = t.TempDir()
	c := New(huge)
	if n := len(c.counts.Counters) * popularity.CounterBytes; int64(n) > huge.Memory {
		t.Errorf("its counts take %d bytes", n)
	}
	synctest.Test(t, func(t *testing.T) { // in which the real disk is never late
		if read(t, c, 0) || !read(t, c, 0) {
			t.Errorf("it keeps nothing: %+v", c.Report())
		}
	})
}

// missesUnderZipf runs only the policy, on directories in memory. It gives the share of blocks missed in the second half of the
// reads, and what a cache would miss that knew the popularity beforehand, and held the most popular tenth.
func missesUnderZipf(objects, blocks, perRead, reads int, memory int64) (got, best float64) {
	sums, sum := make([]float64, objects), 0.0
	for i := range sums {
		sum += math.Pow(float64(i+1), -1.1)
		sums[i] = sum
	}
	c, r := New(Config{Size: int64(objects * blocks * slotBytes / 10), Memory: memory}), rand.New(rand.NewPCG(1, 1))
	sets, missed := make([]set, c.sets), 0
	for i := range sets {
		sets[i].tags = make([]tag, c.ways)
	}
	for i := range 2 * reads {
		rank, _ := slices.BinarySearch(sums, r.Float64()*sum)
		b := Blocks{Extent: extent(rank, blocks), First: r.IntN(blocks - perRead + 1), Which: slices.Repeat([]bool{true}, perRead)}
		c.Count(b)
		for chunk := range b.chunks() {
			s := &sets[c.setOf(b.name(chunk[0]))]
			chunk = slices.DeleteFunc(chunk, func(n int) bool { return s.slotOf(b.name(n)) >= 0 })
			if len(chunk) > 0 {
				s.admit(b, chunk, terms{worth: c.counts.Worth, now: 1, grow: true})
				missed += len(chunk) * (i / reads)
			}
		}
	}
	return float64(missed) / float64(reads*perRead), 1 - sums[objects/10-1]/sum
}

func TestATenthCachedMissesLittleMoreThanTheBestCacheWould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got, best := missesUnderZipf(200, 100, 8, 4000, 1<<20)
		if t.Logf("missed %.3f, and the best would %.3f", got, best); got > 1.15*best {
			t.Fail()
		}
	})
}
