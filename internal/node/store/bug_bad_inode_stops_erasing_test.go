package store

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// When one file's inode has rotted, ext4 refuses to open, stat or remove that file, and all others still work.
// The garbage in them must still be erased.
func TestOneFileThatCannotBeOpenedHoldsUpNoOtherGarbage(t *testing.T) {
	bug.Known(t, "bad_inode_stops_erasing")
	for name, errno := range map[string]error{"a sound inode": nil, "a bad checksum": syscall.EBADMSG, "a bad sector": syscall.EIO} {
		t.Run(name, func(t *testing.T) {
			disk := newFaultyDisk()
			s := open(t, memDir, options(disk, 64<<20))
			rotten, kept, dead := fragment(1, 1, 1, 500), fragment(2, 1, 1, 500), fragment(2, 2, 1, 4<<20)
			must(t, s.Write(0, rotten, kept, dead))
			_, path := whereIs(t, s, rotten)
			disk.set(func(op errorfs.Op) error {
				if op.Path == path {
					return errno
				}
				return nil
			})
			if _, err := s.Manifest(rotten.Slot, rotten.Stripe); errno != nil { // the scrub meets it
				wantErr(t, err, ErrCorrupt)
			}

			must(t, s.Delete(dead.Slot, dead.Stripe))
			var err error
			for range 20 {
				err = settle(s)
			}
			if u := s.Usage(); u.Used > 1<<20 {
				t.Errorf("the store still uses %d bytes for a deleted fragment, and says that its disk has failed: %t; upkeep ends with: %v",
					u.Used, u.Failed != nil || s.Unreadable() != nil, err)
			}
			wantStored(t, s, kept)
		})
	}
}
