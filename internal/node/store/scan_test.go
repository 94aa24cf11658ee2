package store

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
