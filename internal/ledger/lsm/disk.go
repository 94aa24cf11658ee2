package lsm

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/base/detach"
	"github.com/regrow-archive/regrow/internal/base/diskerr"
)

// A compaction that fails with one of these is tried again, and is no fault of the disk.
var (
	errNoRoomToCompact = errors.New("the disk has too little room left for a compaction")
	errNotInService    = errors.New("the database is being opened or closed")
)

// WorkingRoom is how much of a disk a ledger needs beside its rows: for write-ahead files, flushes and compactions.
func WorkingRoom(disk vfs.DiskUsage) uint64 { return min(disk.TotalBytes/4, 512<<20) }

// Hindered says that an error came of a lack that may pass: of room, or of files to open.
func Hindered(err error) bool {
	return Full(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// Full says that an error came of a full disk.
func Full(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func stepFor(free uint64) uint64 { return max(free/128, 256<<10) }

// Cramped says that a database which was opened with so much room free should be opened again, now that there is far more.
// Pebble keeps its sizes for as long as it is open, and tiny ones cost a flush and a compaction for every few rows.
func Cramped(freeAtOpen, free uint64) bool {
	return stepFor(min(free, 16<<30)) >= 8*stepFor(freeAtOpen)
}

// fit makes the steps in which Pebble takes room small beside what a disk has free. It changes nothing from 16 GiB on.
func fit(o *pebble.Options, free uint64) {
	step := stepFor(free)
	o.MemTableSize, o.LBaseMaxBytes = min(o.MemTableSize, step), min(o.LBaseMaxBytes, int64(4*step))
	for i := range o.TargetFileSizes {
		o.TargetFileSizes[i] = min(o.TargetFileSizes[i], int64(step))
	}
}

func tooFullToCompact(disk vfs.DiskUsage) bool { return disk.AvailBytes < WorkingRoom(disk)/4 }

// thriftyFS keeps compactions from a disk's last room, which the log and the flushes need more. It also fails them while the
// database is opened or closed, since Pebble would wait for each to end, and one can take a minute.
type thriftyFS struct {
	*detach.FS
	inService *atomic.Bool
}

func (fs thriftyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != detach.Compaction {
		return fs.FS.Create(name, category)
	} else if !fs.inService.Load() {
		time.Sleep(stallCheck) // since Pebble tries again at once
		return nil, errNotInService
	} else if disk, err := fs.GetDiskUsage(fs.PathDir(name)); err == nil && tooFullToCompact(disk) {
		fs.Rest()
		return nil, errNoRoomToCompact
	}
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return compactionFile{file, fs.inService}, nil
}

type compactionFile struct {
	vfs.File
	inService *atomic.Bool
}

func (f compactionFile) Write(p []byte) (int, error) {
	if !f.inService.Load() {
		return 0, errNotInService
	}
	return f.File.Write(p)
}

// watchedFS reports each failure to read. Pebble tells only the reader, and would go on failing the same reads.
type watchedFS struct {
	vfs.FS
	failed func(error)
}

func (fs watchedFS) note(err error) error {
	switch {
	case err == nil || errors.Is(err, io.EOF) || errors.Is(err, os.ErrNotExist):
	case diskerr.Unreadable(err):
		fs.failed(fmt.Errorf("%w: %w", pebble.ErrCorruption, err))
	default:
		fs.failed(err)
	}
	return err
}

func (fs watchedFS) List(dir string) ([]string, error) {
	names, err := fs.FS.List(dir)
	return names, fs.note(err)
}

func (fs watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, fs.note(err)
	}
	return &watchedFile{file, fs}, nil
}

type watchedFile struct {
	vfs.File
	fs watchedFS
}

func (f *watchedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	return n, f.fs.note(err)
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	return n, f.fs.note(err)
}
