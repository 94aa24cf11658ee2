package faults

import (
	"errors"

	"golang.org/x/sys/unix"
)

// forbidWrites makes every write of a process to a file fail, until it is restarted.
func forbidWrites(pid int) error {
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil); !errors.Is(err, unix.ESRCH) {
		return err
	}
	return nil
}
