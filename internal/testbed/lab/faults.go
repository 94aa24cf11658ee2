package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
	"github.com/regrow-archive/regrow/internal/testbed/link"
)

const (
	// startTimeout is how long Start waits for a process to serve. One that needs its peers may take longer.
	startTimeout = 10 * time.Second
	restartGrace = time.Minute
)

// In the methods below, a name is that of a process, of a rack for its nodes, or of a site for all its processes.
// Each returns the named processes as it left them.

// Kill ends processes with SIGKILL, and keeps their folders.
func (l *Lab) Kill(names ...string) ([]Process, error) {
	return l.each(names, func(s *session, picked []*Process) error { return s.stop(picked, 0) })
}

// Destroy kills processes and erases their folders.
func (l *Lab) Destroy(names ...string) ([]Process, error) {
	return l.each(names, (*session).destroy)
}

func (s *session) destroy(processes []*Process) error {
	err := s.stop(processes, 0)
	for _, p := range processes {
		if p.State == Stopped {
			err = errors.Join(err, os.RemoveAll(p.Dir), os.RemoveAll(s.panelFile(p.Name)))
		}
	}
	return err
}

// Pause freezes processes. Their ports stay open, and nothing answers.
func (l *Lab) Pause(names ...string) ([]Process, error) {
	return l.each(names, func(s *session, picked []*Process) error { return s.setState(picked, syscall.SIGSTOP, Paused) })
}

// Resume wakes paused processes and disks that hang or fail.
func (l *Lab) Resume(names ...string) ([]Process, error) { return l.each(names, (*session).resume) }

func (s *session) resume(processes []*Process) error {
	err := s.setState(processes, syscall.SIGCONT, Running)
	for _, p := range processes {
		err = errors.Join(err, s.withPanel(s.info.Disk, *p, func(panel *disk.Panel) error {
			panel.Resume()
			return nil
		}))
	}
	return err
}

// setState sends a signal, and waits until it has had its effect. Stopped processes stay so.
func (s *session) setState(processes []*Process, sig syscall.Signal, want State) error {
	if err := s.signalAll(processes, sig); err != nil {
		return err
	}
	left := await(processes, killTimeout, func(p *Process) bool {
		if p.State != Stopped {
			p.State = statusOf(p.PID).state()
		}
		return p.State == want || p.State == Stopped
	})
	if len(left) > 0 {
		return fmt.Errorf("%s (pid %d) is not %s after %v; check the disk under it",
			left[0].Name, left[0].PID, want, killTimeout)
	}
	return nil
}

// Start runs stopped processes on whatever their folders hold, and waits a while for them to serve.
func (l *Lab) Start(ctx context.Context, names ...string) ([]Process, error) {
	started, err := l.each(names, (*session).start)
	if err != nil {
		return nil, err
	}
	return started, l.awaitStarted(ctx, started)
}

// Restart stops processes with SIGTERM, as an operator would, and starts them again.
func (l *Lab) Restart(ctx context.Context, names ...string) ([]Process, error) {
	started, err := l.each(names, func(s *session, picked []*Process) error {
		if err := s.stop(picked, restartGrace); err != nil {
			return err
		}
		return s.start(picked)
	})
	if err != nil {
		return nil, err
	}
	return started, l.awaitStarted(ctx, started)
}

func (l *Lab) awaitStarted(ctx context.Context, started []Process) error {
	info, err := l.readInfo()
	if err != nil {
		return err
	}
	_, err = l.awaitReady(ctx, started, startTimeout, func(p Process) bool {
		if p.Role == topology.Gateway && p.State == Running {
			return info.answers(p, "/livez")
		}
		return p.State == Paused || listening(p.Addr)
	})
	return err
}

// Slow adds this much to the round trip of each of the processes' connections, until it is called with 0. It outlasts their restarts.
func (l *Lab) Slow(by time.Duration, names ...string) ([]Process, error) {
	if by < 0 {
		return nil, errors.New("a delay cannot be negative; use --by 0 to end one")
	}
	return l.eachPort(names, func(board *link.Board, addr string) { board.SetDelay(addr, by) })
}

// Narrow lets each port of the processes move only so many bytes a second each way, until it is called with 0.
func (l *Lab) Narrow(rate int64, names ...string) ([]Process, error) {
	return l.eachPort(names, func(board *link.Board, addr string) { board.SetRate(addr, rate) })
}

func (l *Lab) eachPort(names []string, set func(_ *link.Board, addr string)) ([]Process, error) {
	return l.each(names, func(s *session, picked []*Process) error {
		return l.withBoard(func(_ *topology.Cluster, board *link.Board) error {
			for _, p := range picked {
				q := s.cluster.Process(p.Name)
				if q == nil {
					return errors.New("the link cannot be slowed; slow a site, or start a lab with a longer --rtt")
				}
				for _, addr := range []string{q.Addr, q.S3Addr, q.PeerAddr, q.CatalogAddr} {
					if addr != "" {
						set(board, addr)
					}
				}
			}
			return nil
		})
	})
}

// Cut silently drops all traffic between a site and the others.
func (l *Lab) Cut(site string) error {
	return l.withSites(func(b *link.Board, ids []topology.SiteID) { b.Isolate(ids[0]) }, site)
}

// Join ends every Cut and CutLink that named the site.
func (l *Lab) Join(site string) error {
	return l.withSites(func(b *link.Board, ids []topology.SiteID) { b.Rejoin(ids[0]) }, site)
}

// CutLink silently drops what one site sends to another, and unless oneWay also what comes back.
func (l *Lab) CutLink(from, to string, oneWay bool) error { return l.setLink(from, to, oneWay, true) }

// JoinLink undoes CutLink.
func (l *Lab) JoinLink(from, to string, oneWay bool) error { return l.setLink(from, to, oneWay, false) }

func (l *Lab) setLink(from, to string, oneWay, cut bool) error {
	if from == to {
		return errors.New("there is no link from a site to itself; name two different sites")
	}
	return l.withSites(func(b *link.Board, ids []topology.SiteID) {
		b.SetCut(ids[0], ids[1], cut)
		if !oneWay {
			b.SetCut(ids[1], ids[0], cut)
		}
	}, from, to)
}

func (l *Lab) withSites(f func(*link.Board, []topology.SiteID), names ...string) error {
	return l.withBoard(func(c *topology.Cluster, board *link.Board) error {
		var ids []topology.SiteID
		for _, name := range names {
			site, err := siteNamed(c, name)
			if err != nil {
				return err
			}
			ids = append(ids, site.ID)
		}
		f(board, ids)
		return nil
	})
}

func siteNamed(c *topology.Cluster, name string) (*topology.Site, error) {
	if site := c.Site(name); site != nil {
		return site, nil
	}
	return nil, fmt.Errorf("the lab has no site %q; use one from %s to %s",
		name, c.Sites[0].Name, c.Sites[len(c.Sites)-1].Name)
}

// withBoard needs no lock, since every change to the board is atomic.
func (l *Lab) withBoard(f func(*topology.Cluster, *link.Board) error) error {
	c, err := l.Topology()
	if err != nil {
		return err
	}
	board, err := link.OpenBoard(l.BoardFile())
	if err != nil {
		return err
	}
	return errors.Join(f(c, board), board.Close())
}
