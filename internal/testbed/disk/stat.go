package disk

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Stat counts a file's blocks on the platter, unless the file system below has a count of its own.
func (d *Disk) Stat(path string) (vfs.FileInfo, error) {
	info, err := d.FS.Stat(path)
	defer d.lock()()
	return withBlocks(info, d.platter.files[d.name(path)]), err
}

func (f *file) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	defer f.disk.lock()()
	return withBlocks(info, f.inode), err
}

func withBlocks(info vfs.FileInfo, f *inode) vfs.FileInfo {
	if info == nil || info.Sys() != nil || f == nil {
		return info
	}
	return fileInfo{info, f.allocated}
}

type fileInfo struct {
	vfs.FileInfo
	allocated int64
}

func (i fileInfo) Sys() any { return &syscall.Stat_t{Size: i.Size(), Blocks: i.allocated / 512} }

// GetDiskUsage is part of vfs.FS.
func (d *Disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if size := uint64(d.options.Size); d.panel.crowded.Load() {
		return vfs.DiskUsage{TotalBytes: size, UsedBytes: size}, nil
	}
	return d.FS.GetDiskUsage(path)
}
