package ledgertest

import (
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// SmallDisk refuses every write to a file once its files have so many bytes. The last write may pass that.
type SmallDisk struct {
	vfs.FS
	Size atomic.Uint64
}

// NewSmallDisk limits a file system in memory.
func NewSmallDisk(memory vfs.FS, size uint64) *SmallDisk {
	d := new(SmallDisk)
	d.Size.Store(size)
	d.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && d.Used() >= d.Size.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	return d
}

// Used adds up the files' sizes.
func (d *SmallDisk) Used() uint64 { return d.under("/") }

func (d *SmallDisk) under(path string) (bytes uint64) {
	if info, err := d.Stat(path); err == nil && !info.IsDir() {
		return uint64(info.Size())
	}
	names, _ := d.List(path) // it may have just been removed
	for _, name := range names {
		bytes += d.under(d.PathJoin(path, name))
	}
	return bytes
}

// GetDiskUsage is part of vfs.FS.
func (d *SmallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	size, used := d.Size.Load(), d.Used()
	return vfs.DiskUsage{TotalBytes: size, UsedBytes: used, AvailBytes: size - min(size, used)}, nil
}
