package sim

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// hideMachine covers the operator's commands too, which use the default file system.
var hideMachine = sync.OnceFunc(func() { vfs.Default = anyMachine{vfs.Default} })

// anyMachine hides what differs between the machines that run a simulation: how full their disks are, and in which order
// they list a folder.
type anyMachine struct{ vfs.FS }

func (anyMachine) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

func (m anyMachine) List(dir string) ([]string, error) {
	names, err := m.FS.List(dir)
	slices.Sort(names)
	return names, err
}

func (m anyMachine) Unwrap() vfs.FS { return m.FS }
