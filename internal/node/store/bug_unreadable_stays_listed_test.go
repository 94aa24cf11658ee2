package store

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// The healer knows only what the store lists and reports. So a fragment that the scrub can never read must be given
// up, or else the disk must count as failed. Otherwise the cluster is called healthy without it, for good.
func TestAFragmentThatCanNeverBeReadIsNotCountedForEver(t *testing.T) {
	bug.Known(t, "unreadable_stays_listed")
	for name, c := range map[string]struct {
		kind  errorfs.OpKind
		errno error
		full  bool
	}{
		"a bad sector":                   {errorfs.OpFileReadAt, syscall.EIO, false},
		"a bad sector on a full disk":    {errorfs.OpFileReadAt, syscall.EIO, true},
		"an inode that needs cleaning":   {errorfs.OpOpen, syscall.EUCLEAN, false}, // what XFS says of any damaged inode, and ext4 of some
		"a file that belongs to another": {errorfs.OpOpen, syscall.EACCES, false},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newFaultyDisk()
			s, lost := open(t, memDir, options(disk, 8<<20)), fragment(1, 1, 1, 500)
			must(t, s.Write(0, lost))
			s.Damaged() // a new store may report anything
			_, path := whereIs(t, s, lost)
			disk.set(func(op errorfs.Op) error {
				switch {
				case op.Kind == c.kind && op.Path == path:
					return c.errno
				case c.full:
					return disk.full(op)
				}
				return nil
			})

			var last error
			for range 10 { // passes of the scrub, with the probe and the janitor between them
				if _, last = s.Manifest(lost.Slot, lost.Stripe); last == nil {
					t.Fatal("the fragment was read")
				}
				s.Probe(true)
				_ = settle(s)
			}

			list, err := s.List(lost.Slot, stripe.ID{}, 1)
			must(t, err)
			givenUp := len(list) == 0 && slices.Contains(s.Damaged(), lost.Slot.Volume)
			if failed := s.Unreadable() != nil || s.Usage().Failed != nil; !givenUp && !failed {
				t.Errorf("the fragment is still listed and nothing is reported, though every read of it ends with: %v", last)
			}
		})
	}
}
