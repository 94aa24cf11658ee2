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

// largestFolio is the most that the kernel caches as one piece: what one table of pages maps, or 2 MiB on x86.
var largestFolio = int64(unix.Getpagesize()) * int64(unix.Getpagesize()/8)

// uncache sees to it that the next read of a range goes to the disk. The kernel keeps a folio that lies partly
// outside the range, so that is rounded out.
func uncache(file vfs.File, offset, length int64) {
	if own, ok := file.(interface{ Uncache() }); ok {
		own.Uncache()
	} else if file.Fd() != vfs.InvalidFd {
		from, to := offset&^(largestFolio-1), (offset+length+largestFolio-1)&^(largestFolio-1)
		_ = unix.Fadvise(int(file.Fd()), from, to-from, unix.FADV_DONTNEED) // it fails only for a pipe or a closed file
	}
}

// prefetch hands the disk all of a range at once. A plain read asks for one part after another, and so stops with its process.
// The kernel takes only so much of each piece of advice as the device does in one request.
func prefetch(file vfs.File, offset, length int64) {
	const step = 512 << 10
	for at := int64(0); at < length && file.Fd() != vfs.InvalidFd; at += step {
		_ = unix.Fadvise(int(file.Fd()), offset+at, min(step, length-at), unix.FADV_WILLNEED) // it is only advice
	}
}

// writeOut returns when the disk has taken the file up to end, which does not yet make that durable. If it only began that, the
// queue would think the disk free, and clients would wait behind two slices. Pebble's SyncTo is a whole fdatasync except on ext4.
func writeOut(file vfs.File, end int64) error {
	if own, ok := file.(interface{ WriteOut(end int64) error }); ok {
		return own.WriteOut(end)
	}
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return unix.SyncFileRange(int(file.Fd()), 0, end, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

func outOfInodes(file vfs.File) bool {
	if own, ok := file.(interface{ OutOfInodes() bool }); ok {
		return own.OutOfInodes()
	}
	var stat unix.Statfs_t
	err := unix.Fstatfs(int(file.Fd()), &stat)
	return err == nil && stat.Files > 0 && stat.Ffree == 0 // one with no fixed number reports none at all
}

func idOf(info fs.FileInfo) fileID {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return fileID{stat.Dev, stat.Ino}
	}
	return fileID{}
}

// lockReadOnly locks a file that is not open for writing, until it is closed. The disk may take writes again, so this too must
// keep all other nodes out. A read lock stops those that ask for the usual write lock, and flock those that come this way.
func lockReadOnly(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		return err
	}
	return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
}
