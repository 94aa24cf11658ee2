package store

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func punchHole(file vfs.File, offset, length int64) error {
	if own, ok := file.(interface {
		PunchHole(offset, length int64) error
	}); ok {
		return own.PunchHole(offset, length)
	}
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func allocatedSize(info fs.FileInfo) int64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		// XFS reserves blocks past the end of a growing file for a while. They are not waste.
		return min(stat.Blocks*512, (info.Size()+pageSize-1)&^(pageSize-1))
	}
	return info.Size()
}

// reservesAhead says whether a file holds room past its end. A few blocks may be the file system's own.
func reservesAhead(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Blocks*512 > info.Size()+16*pageSize
}

// truncate frees the room that was reserved past size.
func truncate(file vfs.File, size int64) error {
	if own, ok := file.(interface{ Truncate(size int64) error }); ok {
		return own.Truncate(size)
	}
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	return unix.Ftruncate(int(file.Fd()), size)
}

// uncache sees to it that the next read of a file goes to the disk.
func uncache(file vfs.File) {
	if own, ok := file.(interface{ Uncache() }); ok {
		own.Uncache()
	} else if file.Fd() != vfs.InvalidFd {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
}

func idOf(info fs.FileInfo) fileID {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return fileID{stat.Dev, stat.Ino}
	}
	return fileID{}
}
