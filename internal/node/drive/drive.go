// Package drive finds the disk under a folder, so that an operator can tell which one to pull.
package drive

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

func deviceOf(path string) (uint64, error) {
	var s unix.Stat_t
	err := unix.Stat(path, &s)
	return uint64(s.Dev), err
}

// Under is zero if Linux names no block device for the folder.
func Under(dir string) report.Drive {
	device, err := deviceOf(dir)
	if err != nil {
		return report.Drive{}
	}
	return describe(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
}

// describe goes from a partition or a mapped device, such as LUKS's, to its disk. One over several disks stands for itself.
func describe(link string) report.Drive {
	dir, err := filepath.EvalSymlinks(link)
	if err != nil {
		return report.Drive{}
	}
	read := func(name string) string {
		text, _ := os.ReadFile(filepath.Join(dir, name)) // each kind of disk has only some
		return string(text)
	}
	if read("partition") != "" {
		return describe(filepath.Dir(dir))
	} else if below, _ := filepath.Glob(filepath.Join(dir, "slaves", "*")); len(below) == 1 {
		return describe(below[0])
	}
	const pageHeader = 4
	page := read("device/vpd_pg80") // of SAS and SATA; the others are those of NVMe and virtio
	serial := page[min(pageHeader, len(page)):] + read("device/serial") + read("serial")
	return report.Drive{Device: "/dev/" + filepath.Base(dir), Serial: strings.Trim(serial, " \n\x00")}
}

// CheckMounted fails unless a folder lies on another file system than the one above it.
func CheckMounted(dir string) error {
	own, err := deviceOf(dir)
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	} else if above, err := deviceOf(filepath.Dir(dir)); err != nil || above == own {
		return fmt.Errorf("no disk is mounted at %s", dir)
	}
	return nil
}
