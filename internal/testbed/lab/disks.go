package lab

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
	"github.com/regrow-archive/regrow/internal/testbed/thin"
)

// DiskKind says what a lab's nodes store on. Either kind can hang, fail, slow down and have bad sectors.
type DiskKind string

// The kinds of disk.
const (
	OwnDisk DiskKind = "own" // the machine's
	HDD     DiskKind = "hdd" // the reference disk of package disk
)

// factor is how long a sound disk of this kind takes, beside the reference disk.
func (k DiskKind) factor() float64 {
	if k == HDD {
		return 1
	}
	return 0
}

// restore ends a disk's hang, its failure and its slowness.
func (k DiskKind) restore(panel *disk.Panel) error {
	panel.Resume()
	panel.SetFactor(k.factor())
	return nil
}

func (l *Lab) panelFile(name string) string { return filepath.Join(l.Dir, "disks", name) }

func (l *Lab) mapPanel(kind DiskKind, name string) (_ *disk.Panel, unmap func() error, _ error) {
	if err := os.MkdirAll(l.panelFile(""), 0o700); err != nil {
		return nil, nil, err
	}
	_, isNew := os.Stat(l.panelFile(name))
	panel, unmap, err := disk.MapPanel(l.panelFile(name))
	if err == nil && isNew != nil {
		panel.SetFactor(kind.factor())
	}
	return panel, unmap, err
}

// of gives the kind of a process's disk, in a lab whose nodes have this one.
func (k DiskKind) of(p Process) DiskKind {
	if p.Role != topology.Node {
		return OwnDisk
	}
	return k
}

// withPanel runs f on the panel of a process's disk.
func (l *Lab) withPanel(kind DiskKind, p Process, f func(*disk.Panel) error) error {
	panel, unmap, err := l.mapPanel(kind.of(p), p.Name)
	if err != nil {
		return err
	}
	return errors.Join(f(panel), unmap())
}

// medium is what lies below the nodes' disks.
func (info Info) medium() vfs.FS {
	if info.Thin {
		return thin.New(".seg")
	}
	return vfs.Default
}

// Thin says whether the nodes' disks leave out zeros.
func (l *Lab) Thin() (bool, error) {
	info, err := l.readInfo()
	if err != nil {
		return false, err
	}
	return info.Thin, nil
}

// Mount returns the file system that a node is to store on, in the lab that has this board.
func (l *Lab) Mount(node *topology.Process, dir string) (vfs.FS, error) {
	info, err := l.readInfo()
	if err != nil {
		return nil, err
	}
	panel, _, err := l.mapPanel(info.Disk, node.Name)
	if err != nil {
		return nil, err
	}
	modelled := info.Disk == HDD
	return disk.Open(info.medium(), disk.Options{
		Dir: dir, Size: cmp.Or(info.Platter, node.Capacity), Panel: panel, KeepLayout: modelled, SkipSync: modelled,
	})
}

type diskFault = func(*session, Process, *disk.Panel) error

// eachDisk runs f on the disks of the nodes among the named processes, and returns those nodes.
func (l *Lab) eachDisk(names []string, f diskFault) ([]Process, error) {
	return l.someDisks(names, func(p Process) bool { return p.Role == topology.Node }, f)
}

// anyDisk is eachDisk, but also takes any other process that is named by itself, and waits until that holds its syncs.
func (l *Lab) anyDisk(names []string, f diskFault) ([]Process, error) {
	meant := func(p Process) bool {
		return p.Role == topology.Node || p.Role != Link && slices.Contains(names, p.Name)
	}
	return l.someDisks(names, meant, func(s *session, p Process, panel *disk.Panel) error {
		return cmp.Or(f(s, p, panel), awaitHeldSyncs(p, panel))
	})
}

func (l *Lab) someDisks(names []string, meant func(Process) bool, f diskFault) ([]Process, error) {
	changed, err := l.each(names, func(s *session, picked []*Process) (err error) {
		for _, p := range picked {
			if meant(*p) {
				err = errors.Join(err, l.withPanel(s.info.Disk, *p, func(panel *disk.Panel) error { return f(s, *p, panel) }))
			}
		}
		return err
	})
	changed = slices.DeleteFunc(changed, func(p Process) bool { return !meant(p) })
	if err == nil && len(changed) == 0 {
		err = errors.New("only a node's disk can be given this fault; name a node, a rack or a site")
	}
	return changed, err
}

// Hang blocks nodes' file calls, and other processes' syncs, until Resume. They still answer the network. It outlasts their restarts.
func (l *Lab) Hang(names ...string) ([]Process, error) {
	return l.anyDisk(names, func(_ *session, _ Process, panel *disk.Panel) error {
		panel.SetHung(true)
		return nil
	})
}

// Fail makes every call that reaches the nodes' disks fail, until Resume. It outlasts their restarts.
func (l *Lab) Fail(names ...string) ([]Process, error) {
	return l.eachDisk(names, func(_ *session, _ Process, panel *disk.Panel) error {
		panel.SetFailed(true)
		return nil
	})
}

// SlowDisk makes the disks take factor times as long as the reference disk, until it is called with 0.
func (l *Lab) SlowDisk(factor float64, names ...string) ([]Process, error) {
	if !(factor >= 0 && factor <= 1e6) {
		return nil, errors.New("--factor must be from 0 to a million; 2 is half speed, and 0 ends the fault")
	}
	return l.anyDisk(names, func(s *session, p Process, panel *disk.Panel) error {
		panel.SetFactor(factor)
		if factor == 0 {
			panel.SetFactor(s.info.Disk.of(p).factor())
		}
		return nil
	})
}

// Hurry makes the nodes' disks take no time, until SlowDisk is called with 0. They still lay files out.
func (l *Lab) Hurry(names ...string) ([]Process, error) {
	return l.eachDisk(names, func(_ *session, _ Process, panel *disk.Panel) error {
		panel.SetFactor(0)
		return nil
	})
}

// ErrNothingStored is why a disk cannot be given bad sectors yet.
var ErrNothingStored = errors.New("has no such files yet; store something first")

// BadSectors spoils count sectors on each node's disk, drawn from the bytes of its index or else of its other files.
// A count of 0 mends them all.
func (l *Lab) BadSectors(count int, index bool, random *rand.Rand, names ...string) ([]Process, error) {
	return l.eachDisk(names, func(s *session, p Process, panel *disk.Panel) error {
		if count <= 0 {
			panel.MendAll()
			return nil
		}
		sizes, err := disk.Files(s.info.medium(), p.Dir)
		if err != nil {
			return err
		}
		maps.DeleteFunc(sizes, func(name string, _ int64) bool { return disk.InIndex(name) != index })
		files, total := slices.Sorted(maps.Keys(sizes)), int64(0)
		for _, size := range sizes {
			total += size
		}
		if total == 0 {
			return fmt.Errorf("%s %w", p.Name, ErrNothingStored)
		}
		for range count {
			i, offset := 0, random.Int64N(total)
			for ; offset >= sizes[files[i]]; i++ {
				offset -= sizes[files[i]]
			}
			if err := panel.Spoil(files[i], offset); err != nil {
				return err
			}
		}
		return nil
	})
}

// Sector is a block of a file in a node's folder.
type Sector struct {
	File   string
	Offset int64
}

// Sectors lists the bad sectors that a node's disk still has.
func (l *Lab) Sectors(node string) (bad []Sector, err error) {
	_, err = l.eachDisk([]string{node}, func(s *session, p Process, panel *disk.Panel) error {
		files, err := disk.Files(s.info.medium(), p.Dir)
		for file := range files {
			for _, offset := range panel.Bad(file) {
				bad = append(bad, Sector{file, offset})
			}
		}
		return err
	})
	return bad, err
}

// Disk is the state of one node's disk, and the work that it has done since it was new.
type Disk struct {
	Node   string  `json:"node"`
	Hung   bool    `json:"hung"`
	Failed bool    `json:"failed"`
	Factor float64 `json:"factor"`
	disk.Counters
}

// Disks reads the panels of the nodes among the given processes. It takes no lock, and costs the nodes nothing.
func (l *Lab) Disks(processes []Process) (disks []Disk, err error) {
	info, err := l.readInfo()
	for _, p := range processes {
		if p.Role != topology.Node {
			continue
		}
		err = errors.Join(err, l.withPanel(info.Disk, p, func(panel *disk.Panel) error {
			disks = append(disks, Disk{Node: p.Name, Hung: panel.Hung(), Failed: panel.Failed(), Factor: panel.Factor(), Counters: panel.Counters()})
			return nil
		}))
	}
	return disks, err
}
