package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/testbed/link"
)

const (
	upTimeout        = 2 * time.Minute
	upTimeoutPerNode = 200 * time.Millisecond
	// writableTimeout is how long a restarted lab that reads gets to take writes too. It may be full.
	writableTimeout = 20 * time.Second
	downGrace       = 2 * time.Second
)

// Up starts a lab and returns once it serves. If the folder holds a lab already, that one keeps its settings and
// data, and whatever is stopped or paused in it runs again. A new lab that does not come up is taken down.
func Up(ctx context.Context, o Options) (*Lab, error) {
	if o.Dir == "" {
		return nil, errors.New("a lab needs a folder; give one with --dir")
	}
	if o.Progress == nil {
		o.Progress = io.Discard
	}
	dir, err := filepath.Abs(o.Dir)
	if err == nil && o.Binary == "" {
		o.Binary, err = os.Executable()
	}
	if err != nil {
		return nil, err
	}
	l := &Lab{Dir: dir}
	if l.Binary, err = filepath.Abs(o.Binary); err != nil {
		return nil, err
	}
	if o.FullSize {
		o = o.fullSize()
	}
	o.NodeMemory = cmp.Or(o.NodeMemory, RoomFor(o.Sites*o.NodesPerSite))
	isNew, err := l.create(o)
	if err != nil {
		return nil, err
	}
	var info Info
	err = l.change(func(s *session) error {
		if err := s.beginMigration(ctx, o); err != nil {
			return err
		}
		if isNew {
			fmt.Fprintf(o.Progress, "Starting %d processes in %s, with up to %s of memory for each node\n", len(s.info.Processes), dir, units.Bytes(int64(o.NodeMemory)))
		} else {
			fmt.Fprintf(o.Progress, "Restarting the lab in %s, with its own settings and data\n", dir)
		}
		err := errors.Join(s.start(s.all()), s.resume(s.all()))
		info = s.info
		return err
	})
	if err == nil {
		err = l.awaitService(ctx, info, isNew, o)
	}
	if err == nil && isNew && o.FullSize {
		fmt.Fprintln(o.Progress, "Adding the phantom volumes")
		if err = l.change(func(s *session) error { return s.addPhantoms(ctx) }); err == nil {
			_, err = Up(ctx, o)
		}
	}
	if err != nil {
		if isNew {
			err = errors.Join(err, l.Down())
		}
		return nil, err
	}
	return l, nil
}

// create lays out a new lab, unless the folder has one. lab.json comes last, and makes it a lab.
func (l *Lab) create(o Options) (isNew bool, err error) {
	if err := os.MkdirAll(l.Dir, 0o700); err != nil {
		return false, err
	}
	unlock, err := l.lock()
	if err != nil {
		return false, err
	}
	defer unlock()
	if _, err := os.Stat(l.infoFile()); err == nil {
		return false, nil
	}
	if c, err := topology.Load(l.ClusterFile()); !errors.Is(err, os.ErrNotExist) && (err != nil || c.Name != clusterName) {
		return false, fmt.Errorf("%s is not a lab's, and a lab would overwrite it; use another folder", l.ClusterFile())
	}
	c, err := o.Cluster()
	if err != nil {
		return false, err
	}
	// Processes of an earlier lab in this place, whose folder was removed under them, would pass for ours.
	if err := l.stopAll(0); err != nil {
		return false, err
	}
	if err := os.RemoveAll(l.panelFile("")); err != nil {
		return false, err
	}
	if err := WriteCluster(l.ClusterFile(), c); err != nil {
		return false, err
	}
	return true, l.writeInfo(Info{
		Version: infoVersion, RTT: o.RTT, Disk: o.Disk, Platter: o.Platter, Thin: o.Thin, Binary: l.Binary,
	})
}

// WriteCluster checks c as any cluster file is checked, issues the certificates that it lacks, and makes it the next
// edition, which it then is. Unlike `regrow apply` it refuses no change: a lab is there to be harmed.
func WriteCluster(file string, c *topology.Cluster) error {
	text, keys := format(c), pki.Beside(file)
	checked, err := topology.Parse("cluster.yaml", text)
	if err != nil {
		return fmt.Errorf("that would not make a working cluster; change the flags that stand for these settings:\n%w", err)
	}
	if _, err := pki.Init(keys, checked, false); err != nil {
		return err
	}
	if c.Edition, err = edition.Sign(keys, c.Edition.Next(string(text))); err != nil {
		return err
	}
	return errors.Join(edition.Save(keys, c.Edition), atomicfile.Write(file, text, 0o644))
}

func (l *Lab) awaitService(ctx context.Context, info Info, isNew bool, o Options) error {
	links, err := l.Links()
	if err != nil {
		return err
	}
	isCut := func(site string) bool {
		return slices.ContainsFunc(links.Links, func(t Traffic) bool { return t.Cut && (t.From == site || t.To == site) })
	}
	limit := upTimeout + time.Duration(len(info.Processes))*upTimeoutPerNode
	// Gateways go first in the list, so that an exit of any other process ends the wait for them.
	var gateways, others []Process
	for _, p := range info.Processes {
		if p.Role == topology.Gateway && !isCut(p.Site) {
			gateways = append(gateways, p)
		} else {
			others = append(others, p)
		}
	}
	waitFor := func(path string, limit time.Duration) (*Process, error) {
		return l.awaitReady(ctx, slices.Concat(gateways, others), limit, func(p Process) bool {
			if slices.Contains(gateways, p) {
				return info.answers(p, path)
			}
			return p.Role != topology.Node && p.Role != Link || listening(p.Addr)
		})
	}
	path := "/livez"
	if isNew {
		path = "/healthz"
	}
	late, err := waitFor(path, limit)
	if late != nil {
		return fmt.Errorf("%s does not serve after %v. %s", late.Name, limit, l.lastWords(late.Name))
	} else if err != nil || isNew {
		return err
	}
	if err := l.finishMigration(ctx, info, o); err != nil {
		return err
	}
	if late, err = waitFor("/healthz", writableTimeout); late != nil {
		fmt.Fprintf(o.Progress, "%s reads but takes no writes; `regrow status --dir %s` says why\n", late.Name, l.Dir)
	}
	return err
}

// Down stops every process, paused ones too, and ends all cuts, delays and hangs. The data stays.
func (l *Lab) Down() error {
	unlock, err := l.lock()
	if err != nil {
		return err
	}
	defer unlock()
	// This goes by the process table alone, so that a broken cluster file cannot leave anything running.
	if err := l.stopAll(downGrace); err != nil {
		return err
	}
	info, err := l.readInfo()
	if err != nil {
		return err
	}
	for i, p := range info.Processes {
		info.Processes[i].State = Stopped
		err = errors.Join(err, l.withPanel(info.Disk, p, info.Disk.of(p).restore))
	}
	if err != nil {
		return err
	}
	board, err := link.OpenBoard(l.BoardFile())
	if err != nil {
		return err
	}
	board.EndFaults()
	return errors.Join(board.Close(), l.writeInfo(info))
}

func (l *Lab) stopAll(grace time.Duration) error {
	var all []*Process
	for _, p := range l.scan() {
		all = append(all, &p)
	}
	return l.stop(all, grace)
}
