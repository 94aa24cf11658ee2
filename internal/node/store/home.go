package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errAway = errors.New("the folder is not the one that was opened, as if its disk had been unmounted")

// homeFS keeps a store to the folder that it has claimed. A path is only a name: when a disk is unmounted or its folder is
// moved, the same path leads nowhere, or to the mount point on another disk. There every file is missing although none is lost,
// and a new one would be hidden when the disk came back. So a call that names a path counts only if the folder is there
// both before and after it. Otherwise it gives errAway.
type homeFS struct {
	vfs.FS
	owner, lock string // paths
	locked      fileID
}

// A fileID is zero on a file system that has no such numbers.
type fileID struct{ device, inode uint64 }

// there looks for either of two files, so that the loss of one does not cost the disk. A mount point may hold an owner's
// mark of its own, from a start without the disk, so the device must be the same too.
func (h *homeFS) there() error {
	info, ownerErr := h.FS.Stat(h.owner)
	if ownerErr == nil && idOf(info).device == h.locked.device {
		return nil
	}
	info, lockErr := h.FS.Stat(h.lock)
	if lockErr == nil && idOf(info) == h.locked {
		return nil
	}
	for _, err := range []error{ownerErr, lockErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fmt.Errorf("%s: %w", h.PathDir(h.lock), errAway)
}

func (h *homeFS) do(call func() error) error {
	if err := h.there(); err != nil {
		return err
	}
	err := call()
	if away := h.there(); away != nil {
		return away
	}
	return err
}

func (h *homeFS) open(call func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := h.do(func() error {
		opened, err := call()
		if err == nil {
			file = opened
		}
		return err
	})
	if err != nil && file != nil {
		_ = file.Close() // nothing was written
		file = nil
	}
	return file, err
}

func (h *homeFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return h.open(func() (vfs.File, error) { return h.FS.Open(name, opts...) })
}

func (h *homeFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return h.open(func() (vfs.File, error) { return h.FS.Create(name, category) })
}

func (h *homeFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return h.open(func() (vfs.File, error) { return h.FS.OpenReadWrite(name, category, opts...) })
}

func (h *homeFS) OpenDir(name string) (vfs.File, error) {
	return h.open(func() (vfs.File, error) { return h.FS.OpenDir(name) })
}

func (h *homeFS) Stat(name string) (info vfs.FileInfo, err error) {
	err = h.do(func() (err error) { info, err = h.FS.Stat(name); return err })
	return info, err
}

func (h *homeFS) List(dir string) (names []string, err error) {
	err = h.do(func() (err error) { names, err = h.FS.List(dir); return err })
	return names, err
}

func (h *homeFS) GetDiskUsage(path string) (usage vfs.DiskUsage, err error) {
	err = h.do(func() (err error) { usage, err = h.FS.GetDiskUsage(path); return err })
	return usage, err
}

func (h *homeFS) MkdirAll(dir string, perm os.FileMode) error {
	return h.do(func() error { return h.FS.MkdirAll(dir, perm) })
}

func (h *homeFS) Rename(from, to string) error {
	return h.do(func() error { return h.FS.Rename(from, to) })
}

func (h *homeFS) Remove(name string) error {
	return h.do(func() error { return h.FS.Remove(name) })
}

func (h *homeFS) RemoveAll(name string) error {
	return h.do(func() error { return h.FS.RemoveAll(name) })
}
