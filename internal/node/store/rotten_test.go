package store

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestASegmentThatAReplayFindsRottenKeepsItsName(t *testing.T) {
	fs, f := vfs.NewMem(), fragment(1, 0, 0, 1000)
	f.Stripe = stripe.Blob{stripe.FirstLedgerByte}.Stripe(stripe.FirstReserved)
	s := open(t, "store", options(fs, 1<<30))
	must(t, s.Write(1, f))
	p, path := whereIs(t, s, f)
	must(t, s.Close())
	flip(t, fs, path, 8*(p.offset+int64(p.headSize)))
	must(t, fs.RemoveAll(s.folder.path(indexFolder)))
	if got := open(t, "store", options(fs, 1<<30)).Rotten()[f.Slot]; got != f.Stripe {
		t.Errorf("it names %v, want %v", got, f.Stripe)
	}
}

func logSegment(index byte) Fragment {
	f := fragment(1, 0, 0, 1000)
	f.Stripe = stripe.Blob{stripe.FirstLedgerByte, index}.Stripe(stripe.FirstReserved)
	return f
}

// namedAfter spoils the body of a record on a copy of a store's disk, and gives the name that a start from there keeps.
func namedAfter(t *testing.T, s *Store, left *vfs.MemFS, spoilt Fragment) stripe.ID {
	p, path := whereIs(t, s, spoilt)
	flip(t, left, path, 8*(p.offset+int64(p.headSize)))
	return open(t, memDir, options(left, 1<<30)).Rotten()[spoilt.Slot]
}

func afterKill(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func TestAKilledStoreNamesItsLatestSegmentIfThatHasRotted(t *testing.T) {
	disk := vfs.NewCrashableMem()
	for _, index := range []byte{1, 3, 2} { // the last comes late
		must(t, open(t, memDir, options(disk, 1<<30)).Write(1, logSegment(index)))
		disk = afterKill(disk)
	}
	left, s := afterKill(disk), open(t, memDir, options(disk, 1<<30))
	if got, want := namedAfter(t, s, left, logSegment(3)), logSegment(3).Stripe; got != want {
		t.Errorf("it names %v, want %v", got, want)
	}
}

func TestATornSegmentIsNotCalledRotten(t *testing.T) {
	for name, torn := range map[string]Fragment{"a new one": logSegment(2), "one that is sent again": logSegment(1)} {
		disk := vfs.NewCrashableMem()
		var beforeSync *vfs.MemFS
		watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".seg") {
				beforeSync = afterKill(disk)
			}
			return nil
		}))
		s := open(t, memDir, options(watched, 1<<30))
		must(t, s.Write(1, logSegment(1)))
		must(t, s.Write(1, torn, logSegment(3))) // so a sound record follows it
		if got := namedAfter(t, s, beforeSync, torn); got != (stripe.ID{}) {
			t.Errorf("after a power cut has torn %s, it names %v", name, got)
		}
	}
}

func TestASegmentThatRotsRightAfterAPowerCutKeepsItsName(t *testing.T) {
	bug.Known(t, "rot_found_at_start_leaves_no_name")
	disk, f := vfs.NewCrashableMem(), logSegment(1)
	s := open(t, memDir, options(disk, 1<<30))
	must(t, s.Write(1, f))
	if got := namedAfter(t, s, disk.CrashClone(vfs.CrashCloneCfg{}), f); got != f.Stripe {
		t.Errorf("it names %v, want %v", got, f.Stripe)
	}
}
