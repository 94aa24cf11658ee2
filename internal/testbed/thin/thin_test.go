package thin

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func create(t *testing.T, fs *FS) *file {
	f, err := fs.Create(filepath.Join(t.TempDir(), "a.seg"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	return f.(*file)
}

func TestAFileBehavesAsASliceDoes(t *testing.T)         { behavesAsASlice(t, New(".seg")) }
func TestAFileInMemoryBehavesAsASliceDoes(t *testing.T) { behavesAsASlice(t, InMemory(".seg")) }

func behavesAsASlice(t *testing.T, fs *FS) {
	f, random := create(t, fs), rand.New(rand.NewPCG(1, 1))
	var want []byte
	resize := func(size int) { want = append(want, make([]byte, max(0, size-len(want)))...)[:size] }
	for step := range 500 {
		at, p := random.IntN(3*chunkSize), make([]byte, 1+random.IntN(1<<random.IntN(20)))
		var err error
		switch random.IntN(6) {
		case 0:
			err = f.Truncate(int64(at))
			resize(at)
		case 1:
			err = f.PunchHole(int64(at), int64(len(p)))
			clear(want[min(at, len(want)):min(at+len(p), len(want))])
		default:
			for i, gap := 0, 1<<random.IntN(12); i < len(p); i += 1 + random.IntN(gap) {
				p[i] = byte(random.Uint32())
			}
			_, err = f.WriteAt(p, int64(at))
			resize(max(len(want), at+len(p)))
			copy(want[at:], p)
		}
		at = random.IntN(len(want)+1) * random.IntN(2)
		got := make([]byte, len(want)-at+1)
		n, eof := f.ReadAt(got, int64(at))
		if err != nil || eof != io.EOF || !bytes.Equal(got[:n], want[at:]) {
			t.Fatalf("step %d: read %d bytes at %d of %d, or the wrong ones: %v", step, n, at, len(want), errors.Join(err, eof))
		}
	}
}

func TestZerosTakeLittleRoom(t *testing.T) {
	f, p := create(t, New(".seg")), make([]byte, 32<<20)
	for i := 0; i < len(p); i += 4096 {
		p[i] = 1
	}
	var stat syscall.Stat_t
	_, err := f.Write(p)
	if err = errors.Join(err, syscall.Fstat(int(f.File.Fd()), &stat)); err != nil || stat.Blocks*512 > int64(len(p))/10 {
		t.Errorf("%d bytes take %d: %v", len(p), stat.Blocks*512, err)
	}
}
