package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

const (
	nodeCapacity = 2 << 30
	fullCapacity = 64 << 10 // what even an empty store counts as used
	flipsPerDisk = 8
)

// injector does faults to a lab, and undoes them. It takes one step at a time, so that nothing is started on a
// folder that is being replaced.
type injector struct {
	lab *lab.Lab
	mu  sync.Mutex
}

func (j *injector) copyOf(p lab.Process) string { return filepath.Join(j.lab.Dir, "copies", p.Name) }

// keepCopies copies the folders of processes that are frozen meanwhile, as a snapshot of a disk would.
func (j *injector) keepCopies(targets []string) error {
	frozen, err := j.lab.Pause(targets...)
	if err != nil {
		return err
	}
	err = os.MkdirAll(filepath.Join(j.lab.Dir, "copies"), 0o700)
	for _, p := range frozen {
		if out, failed := exec.Command("cp", "-a", "--sparse=always", p.Dir, j.copyOf(p)).CombinedOutput(); failed != nil {
			err = errors.Join(err, fmt.Errorf("copying %s: %w: %s", p.Dir, failed, out))
		}
	}
	return errors.Join(err, done(j.lab.Resume(targets...)))
}

func done(_ []lab.Process, err error) error { return err }

func (j *injector) do(f fault) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	r := rand.New(rand.NewPCG(f.Seed, 0))
	switch f.Harm {
	case kill:
		return done(j.lab.Kill(f.Targets...))
	case pause:
		return done(j.lab.Pause(f.Targets...))
	case slow:
		return done(j.lab.Slow(time.Duration(100+r.IntN(900))*time.Millisecond, f.Targets...))
	case erase:
		return done(j.lab.Destroy(f.Targets...))
	case hang:
		return done(j.lab.Hang(f.Targets...))
	case failDisk:
		return done(j.lab.Fail(f.Targets...))
	case slowDisk:
		return done(j.lab.SlowDisk(float64(2+r.IntN(19)), f.Targets...))
	case badSectors, badIndex:
		return j.spoil(f, r)
	case fill:
		return j.setCapacity(f.Targets, fullCapacity)
	case cutSite:
		return j.lab.Cut(f.Targets[0])
	case cutLink, cutOne:
		return j.lab.CutLink(f.Targets[0], f.Targets[1], f.Harm == cutOne)
	case rollBack:
		erased, err := j.lab.Destroy(f.Targets...)
		for _, p := range erased {
			err = errors.Join(err, os.Rename(j.copyOf(p), p.Dir))
		}
		return err
	}
	info, err := j.lab.Info()
	for _, p := range named(info.Processes, f.Targets) {
		switch {
		case f.Harm == rot && p.Role == topology.Meta: // a flip under a running member may crash it
			err = errors.Join(err, done(j.lab.Kill(p.Name)), flipBits(r, p.Dir))
		case f.Harm == hangMember:
			err = errors.Join(err, j.lab.HangSyncs(context.Background(), p))
		case f.Harm == rot:
			err = errors.Join(err, flipBits(r, p.Dir))
		case p.State != lab.Stopped:
			err = errors.Join(err, forbidWrites(p.PID))
		}
	}
	return err
}

func (j *injector) undo(f fault) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	switch f.Harm {
	case pause, hang, failDisk:
		return done(j.lab.Resume(f.Targets...))
	case slowDisk:
		return done(j.lab.SlowDisk(0, f.Targets...))
	case slow:
		return done(j.lab.Slow(0, f.Targets...))
	case fill:
		return j.setCapacity(f.Targets, nodeCapacity)
	case cutSite:
		return j.lab.Join(f.Targets[0])
	case cutLink, cutOne:
		return j.lab.JoinLink(f.Targets[0], f.Targets[1], f.Harm == cutOne)
	case jam, hangMember:
		return j.restart(f.Targets)
	}
	j.start(f.Targets)
	return nil
}

// start does not wait for the processes, which may need peers that are down. The wait for healing finds any that
// did not start.
func (j *injector) start(targets []string) {
	now, cancel := context.WithCancel(context.Background())
	cancel()
	_, _ = j.lab.Start(now, targets...)
}

func (j *injector) restart(targets []string) error {
	defer j.start(targets)
	return done(j.lab.Kill(targets...))
}

// setCapacity changes the size of nodes' disks. Filling the real one would hit every process on the machine.
func (j *injector) setCapacity(nodes []string, bytes int64) error {
	err := j.lab.Stage(func(c *topology.Cluster) {
		for _, name := range nodes {
			c.Process(name).Capacity = bytes
		}
	})
	go j.lab.Spread() // a paused healer must hold up no fault
	return errors.Join(err, j.restart(nodes))
}

// flipBits knows no format. It picks half of its files by size, and half by chance alone to reach the small ones.
func flipBits(r *rand.Rand, dir string) error {
	var files, bySize []string
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil { // files come and go under a running process
			return nil
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files = append(files, path)
			bySize = append(bySize, slices.Repeat([]string{path}, 1+int(info.Size()>>18))...)
		}
		return nil
	})
	for i := 0; i < flipsPerDisk && len(files) > 0; i++ {
		from := [][]string{files, bySize}[i%2]
		if err := flipBit(r, oneOf(r, from...)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// flipBit passes over zeros, which are mostly space that is not in use.
func flipBit(r *rand.Rand, path string) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	var b [1]byte
	for range 10_000 {
		at := r.Int64N(info.Size())
		if n, _ := f.ReadAt(b[:], at); n == 1 && b[0] != 0 {
			b[0] ^= 1 << r.IntN(8)
			_, err := f.WriteAt(b[:], at)
			return err
		}
	}
	return nil
}
