package bench

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

// evict takes a folder's files out of the page cache. They may come and go meanwhile.
func evict(dir string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if f, err := os.Open(path); err == nil {
			_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
			f.Close()
		}
		return nil
	})
}

// diskReads is what the device that holds dir has read so far, for anyone.
func diskReads(dir string) (DiskReads, error) {
	var stat unix.Stat_t
	statErr := unix.Stat(dir, &stat)
	devices, err := blockdevice.NewDefaultFS()
	if err = errors.Join(statErr, err); err != nil {
		return DiskReads{}, err
	}
	all, err := devices.ProcDiskstats()
	for _, d := range all {
		if unix.Mkdev(d.MajorNumber, d.MinorNumber) == stat.Dev {
			return DiskReads{Requests: int64(d.ReadIOs), Bytes: int64(d.ReadSectors) * 512}, nil
		}
	}
	return DiskReads{}, errors.Join(err, errors.New("the lab is not on a block device"))
}
