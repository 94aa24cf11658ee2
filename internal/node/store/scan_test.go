package store

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAScanKeepsARecordThatEndsWhereItsFileWasCut(t *testing.T) {
	f := folder{fs: vfs.Default, dir: t.TempDir()}
	l := newLog(f, 1<<30)
	defer l.rollAll()
	_, err := l.survey()
	must(t, err)
	fragment := Fragment{PartSize: 100, Data: make([]byte, 100)}
	batches, release, err := encode([]Fragment{fragment, fragment})
	must(t, err)
	defer release()
	tail, err := l.borrow(stream{})
	must(t, err)
	defer l.giveBack(tail)
	must(t, tail.append(atOnce, 0, batches...))
	name, places := tail.id.name(fragment.Slot), batches[0].places
	must(t, os.Truncate(f.path(name), places[1].offset))

	scan := scanner{folder: f, name: name, via: atOnce, at: places[0].position, size: tail.end}
	if _, p, err := scan.next(); err != nil || p != places[0] {
		t.Fatalf("found a record at %+v: %v", p, err)
	}
}

// Whoever scans takes a record that was passed over for lost.
func TestAScanPassesOverNothingForAnErrorThatMayPass(t *testing.T) {
	d := newFaultyDisk()
	s, f := open(t, memDir, options(d, 8<<20)), fragment(1, 1, 1, 3*pageSize)
	must(t, s.Write(0, f))
	at, _ := whereIs(t, s, f)
	must(t, s.Close())
	// The segment's first reads give these errors.
	first := func(step int64, reads ...error) error {
		d.set(func(op errorfs.Op) (err error) {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") && len(reads) > 0 {
				err, reads = reads[0], reads[1:]
			}
			return err
		})
		scan := scanner{folder: s.folder, name: at.segment.name(f.Slot), via: atOnce, step: step, at: at.position, size: at.end()}
		_, _, err := scan.next()
		return err
	}
	const step = 8
	must(t, first(step))
	for _, offset := range []int{0, at.headSize - 1, pageSize} {
		wantErr(t, first(step, append(make([]error, offset/step), syscall.EMFILE)...), syscall.EMFILE)
	}
	wantErr(t, first(0, syscall.EIO, syscall.EIO, syscall.EMFILE), syscall.EMFILE) // while it closes in on a bad page
}
