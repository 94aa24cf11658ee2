package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

func TestTheIndexIsStreamedIntoMemoryAsFarAsItFits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const count = 40_000
		panel := disk.Reference()
		d, err := disk.Open(vfs.NewMem(), disk.Options{Dir: "/d", Panel: panel})
		must(t, err)
		start := func(room int64) *Store {
			o := options(d, 1<<40)
			o.IndexMemory = room
			return open(t, "/d", o)
		}
		lookUp := func(s *Store) (read int64) {
			time.Sleep(time.Minute)
			before := panel.Counters()
			for n := 0; n < count; n += 97 {
				_, err := s.find(keyOf(slotOf(0), fragment(0, n, 1, 1).Stripe))
				must(t, err)
			}
			return panel.Counters().Since(before).Read
		}

		s := start(1 << 30)
		opened := panel.Counters()
		for n := 0; n < count; {
			run := make([]Fragment, 1000)
			for i := range run {
				run[i], n = fragment(0, n, 1, 1), n+1
			}
			must(t, s.Install(t.Context(), run...))
		}
		lookUp(s)
		if read := panel.Counters().Since(opened).Read; read > 0 {
			t.Errorf("%d bytes of new tables were read back", read)
		}
		must(t, s.Close())

		s = start(1 << 30)
		before := panel.Counters()
		read, warming := lookUp(s), panel.Counters().Since(before)
		if read > 0 || warming.Read < 20*count || warming.Accesses+warming.Skips > 20 {
			t.Errorf("after a restart, warming took %+v, and lookups then read %d bytes", warming, read)
		}
		must(t, s.Close())

		s = start(warming.Read / 2)
		if lookUp(s) == 0 {
			t.Error("the whole index is in half the room that it needs")
		}
		must(t, s.Close())
	})
}
