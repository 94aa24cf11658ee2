// Package diskerr tells what a file system's errors mean.
package diskerr

import (
	"errors"
	"syscall"
)

// Unreadable says whether err is what a bad sector gives, a checksum of the file system's own, or a damaged inode.
// ext4 and XFS report the last two as EBADMSG and EUCLEAN.
func Unreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN)
}
