package disk

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

// spoiled are the system's errors that say that a file is gone or cannot be read back. The last two are how ext4 and
// XFS report damage to themselves.
var spoiled = []syscall.Errno{syscall.ENOENT, syscall.ENOTDIR, syscall.EISDIR, syscall.EINVAL, syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN}

// Hindered says that an error comes from the machine, which lacks room, permission or memory, and so tells nothing
// about the files. They may be sound, and must be kept.
func Hindered(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && !slices.Contains(spoiled, errno)
}

// CheckRoom is nil if a second database like the folder's would fit beside it, with a new log.
// A member that erased its files with less room might be left with nothing.
func (f Folder) CheckRoom() error {
	need := 3 * wal.SegmentSizeBytes
	if info, err := os.Stat(datadir.ToBackendFileName(string(f))); err == nil {
		need += info.Size()
	}
	var fs syscall.Statfs_t
	if err := syscall.Statfs(string(f), &fs); err != nil {
		return err
	}
	if free := fs.Bavail * uint64(fs.Bsize); fs.Blocks > 0 && free < uint64(need) { // some file systems tell no size
		return fmt.Errorf("a new copy of the database needs %d MB, and %d MB are free: %w", need/1e6, free/1e6, syscall.ENOSPC)
	}
	return nil
}

// trySegment writes as much as a segment of the log, and removes it again.
func (f Folder) trySegment() error {
	defer os.Remove(f.path("trial"))
	return os.WriteFile(f.path("trial"), make([]byte, wal.SegmentSizeBytes), 0o600)
}
