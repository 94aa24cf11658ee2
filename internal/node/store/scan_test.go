package store

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAScanKeepsARecordThatEndsWhereItsFileWasCut(t *testing.T) {
	f := folder{fs: vfs.Default, dir: t.TempDir()}
	l := newLog(f, 1<<30)
	defer l.roll()
	_, err := l.survey()
	must(t, err)
	fragment := Fragment{PartSize: 100, Data: make([]byte, 100)}
	records := []record{{head: headOf(&fragment), data: fragment.Data}, {head: headOf(&fragment), data: fragment.Data}}
	must(t, l.append(records))
	must(t, os.Truncate(f.path(l.end.segment.name()), records[1].at.offset))

	scan := scanner{folder: f, at: records[0].at, size: l.end.offset}
	if r, err := scan.next(); err != nil || r.at != records[0].at {
		t.Fatalf("found a record at %+v: %v", r.at, err)
	}
}
