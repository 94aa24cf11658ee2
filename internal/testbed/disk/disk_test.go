package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	mb = 1_000_000 // takes 5 ms
	ms = time.Millisecond
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func mount(base vfs.FS, dir string, size int64) *Disk {
	return must(Open(base, Options{Dir: dir, Size: size, Panel: Reference(), KeepLayout: true}))
}

func create(d *Disk, name string, size int) vfs.File {
	f := must(d.Create(d.PathJoin(d.options.Dir, name), vfs.WriteCategoryUnspecified))
	must(f.WriteAt(make([]byte, size), 0))
	return f
}

func TestPrices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mount(vfs.NewMem(), "/d", 0)
		must(0, d.MkdirAll("/d/index", 0o700))
		f, index := create(d, "f", 10*mb), create(d, "index/1.sst", mb)
		read := func(f vfs.File, at int64) func() { return func() { must(f.ReadAt(make([]byte, mb), at)) } }
		begin := time.Now()
		for _, step := range []struct {
			what string
			do   func()
			want time.Duration
		}{
			{"a sync writes, and costs two accesses more", func() { f.Sync() }, (8 + 50 + 16) * ms},
			{"a read seeks", read(f, 0), 13 * ms},
			{"the next continues", read(f, mb), 5 * ms},
			{"a short gap is passed over", read(f, 3*mb), 10 * ms},
			{"a long one is not", read(f, 6*mb), 13 * ms},
			{"nothing is cached", read(f, 6*mb), 13 * ms},
			{"the index is written like any file", func() { index.Sync() }, 29 * ms},
			{"and read like one", read(index, 0), 13 * ms},
			{"reserved blocks are not written ones", func() {
				index.Preallocate(0, 3*mb)
				index.WriteAt(make([]byte, mb), 2*mb)
				index.Sync()
				index.WriteAt(make([]byte, mb), mb)
				index.Sync()
			}, (26 + 29) * ms},
			{"writes go out in platter order, and overwriting needs no commit", func() {
				f.WriteAt(make([]byte, mb), mb)
				f.WriteAt(make([]byte, mb), 0)
				f.SyncData()
			}, 26 * ms},
			{"a prefetch is paid for once", func() { f.Prefetch(0, 4*mb); read(f, 0)(); read(f, 3*mb)() }, 28 * ms},
			{"and serves once", read(f, 0), 13 * ms},
			{"there is one arm", func() {
				var wg sync.WaitGroup
				wg.Go(read(f, 0))
				wg.Go(read(f, 0))
				wg.Wait()
			}, 26 * ms},
			{"half speed", func() { d.Panel().SetFactor(2); read(f, 0)() }, 26 * ms},
			{"no speed limit", func() { d.Panel().SetFactor(0); read(f, 0)() }, 0},
			{"unsynced writes are not free for long", func() { d.Panel().SetFactor(1); create(d, "g", 70*mb) }, 358 * ms},
		} {
			start := time.Now()
			if step.do(); time.Since(start) != step.want {
				t.Errorf("%s: took %v, want %v", step.what, time.Since(start), step.want)
			}
		}
		if c := d.Panel().Counters(); c.Busy() != time.Since(begin) || c.Accesses != 24 || c.Syncs != 5 || c.Written != 85*mb {
			t.Errorf("after %v the counters are %+v", time.Since(begin), c)
		}
	})
}

func TestLateTimersDoNotAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, start := mount(vfs.NewMem(), "/d", 0), time.Now()
		for range 100 {
			done := d.arm.book(job{sync: true}, time.Now())
			time.Sleep(time.Until(done) + 3*ms)
			d.await(done)
			time.Sleep(ms) // the caller's own time does count
		}
		if took := time.Since(start); took != 100*(AccessTime+ms)+3*ms {
			t.Errorf("100 accesses took %v", took)
		}
	})
}

func TestALayoutHasToEarnItsRuns(t *testing.T) {
	dir := t.TempDir()
	d := mount(vfs.Default, dir, 64*BlockSize)
	expect := func(name string, want int) {
		t.Helper()
		if got := d.Extents()[name]; got != want {
			t.Errorf("%s lies in %d runs, want %d", name, got, want)
		}
	}
	a, b, c := create(d, "a", 0), create(d, "b", 0), create(d, "c", 0)
	must(0, c.Preallocate(0, 32*BlockSize))
	for range 16 {
		for _, f := range []vfs.File{a, b, c} {
			must(f.Write(make([]byte, BlockSize)))
		}
	}
	expect("a", 16)
	expect("c", 1)
	must(0, d.Remove(dir+"/a"))
	must(0, create(d, "e", 0).Preallocate(0, 8*BlockSize))
	expect("e", 8) // the platter has only a's gaps left
	must(0, c.(*file).PunchHole(4*BlockSize, 8*BlockSize))
	create(d, "f", 8*BlockSize)
	expect("f", 1)
	expect("c", 2)
}

func TestLayoutSurvivesARestartAndGivesNoBlockTwice(t *testing.T) {
	base, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 1))
	d := mount(base, "/d", 200*BlockSize)
	d.journal.most = 1000
	for range 3000 {
		name, from := fmt.Sprint("f", random.IntN(8)), random.Int64N(60*BlockSize)
		f := must(d.OpenReadWrite("/d/"+name, vfs.WriteCategoryUnspecified))
		switch random.IntN(12) {
		case 0:
			must(0, d.Remove("/d/"+name))
		case 1:
			must(0, d.Rename("/d/"+name, "/d/f0"))
		case 2, 3:
			d.platter.release(f.(*file).inode, from/2, from)
		default:
			must(0, f.Preallocate(from, random.Int64N(9*BlockSize)))
		}
		all, total := append([]run{}, d.platter.gaps...), int64(0)
		for _, f := range d.platter.files {
			all = append(all, f.runs(0, maxFileSize)...)
		}
		for _, r := range all {
			total += r.length
		}
		if joined := inPlatterOrder(all); total != d.platter.size || len(joined) != 1 || joined[0].length != total {
			t.Fatalf("files and gaps of %d bytes cover %v of %d", total, joined, d.platter.size)
		}
	}
	again := mount(base, "/d", 200*BlockSize)
	for name, f := range d.platter.files {
		was, is := inPlatterOrder(f.runs(0, maxFileSize)), inPlatterOrder(again.platter.file(name).runs(0, maxFileSize))
		if !reflect.DeepEqual(was, is) {
			t.Errorf("%s moved from %v to %v", name, was, is)
		}
	}
}

func TestHangAndBadSector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mount(vfs.NewMem(), "/d", 0)
		f, start, page := create(d, "f", 3*BlockSize), time.Now(), make([]byte, BlockSize)
		time.AfterFunc(ms, func() { d.Panel().SetHung(true) })
		time.AfterFunc(time.Minute, func() { d.Panel().SetHung(false) })
		if f.Sync(); time.Since(start) < time.Minute {
			t.Error("a sync ended while the disk hung")
		}
		must(0, d.Panel().Spoil("f", BlockSize+1))
		must(f.ReadAt(page, 0))
		must(f.ReadAt(page, 2*BlockSize))
		if n, err := f.ReadAt(page, 100); n != BlockSize-100 || !errors.Is(err, syscall.EIO) {
			t.Errorf("reading into a bad sector gave %d, %v", n, err)
		}
		must(f.WriteAt(page, BlockSize))
		must(f.ReadAt(page, 100))
	})
}
