package server

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

// Other files can fill a disk to its last byte, and a ledger must write even to serve reads. So it holds some room back in
// a file, and gives that up when a write has failed. By then its measure says that it is full, and so only deletes use that room.

const spareFile = "spare"

func spareBytes(capacity uint64, disk vfs.DiskUsage) uint64 {
	size := min(capacity, disk.TotalBytes)
	return max(size/1024, min(size/16, 32<<20))
}

// holdSpare waits until the disk has room to work beside it.
func (s *server) holdSpare(disk vfs.DiskUsage) {
	size := spareBytes(uint64(s.Cluster().Ledgers.Capacity), disk)
	if s.spared.Load() || disk.AvailBytes < lsm.WorkingRoom(disk)+2*size {
		return
	}
	f, err := s.FS.Create(s.FS.PathJoin(s.Dir, spareFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	s.spared.Store(true)
	if err := errors.Join(f.Preallocate(0, int64(size)), f.Close()); err != nil {
		s.Log.Warn("cannot hold room back, so a disk that fills up will stop this ledger until room is freed", "error", err)
	}
}

// releaseSpare does so if an error came of a full disk.
func (s *server) releaseSpare(cause error) {
	if lsm.Full(cause) && s.FS.Remove(s.FS.PathJoin(s.Dir, spareFile)) == nil {
		s.spared.Store(false)
		s.Log.Warn("the disk is full; going on in the room that was held back for that")
	}
}
