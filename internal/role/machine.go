package role

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

const (
	restartAfter = 2 * time.Second
	stopLimit    = 80 * time.Second // then a process is killed
	offSuffix    = ".off"
)

// Machine runs all of one machine's processes of a role, each in Dir/NAME. They stay apart, so that a hung disk or a panic stops only one.
type Machine struct {
	Role    topology.Role
	PKI     pki.Folder
	Dir     string
	Ready   func(dir string) error // if it is not nil, a process is started only once this passes
	Command func(_ context.Context, name string) *exec.Cmd
	Log     *slog.Logger
}

// Run keeps the processes running until ctx ends. A new one starts once its identity and pki/trust have been copied here, and one
// that has left is not started again. One is stopped for as long as there is a file Dir/NAME.off.
func (m Machine) Run(ctx context.Context) error {
	var all sync.WaitGroup
	defer all.Wait()
	kept := map[string]bool{}
	for {
		c, err := edition.Read(m.PKI)
		if err == nil {
			for _, p := range c.Processes() {
				if p.Role == m.Role && !kept[p.Name] && m.isHere(p) {
					kept[p.Name] = true
					all.Go(func() { m.keep(ctx, p.Name) })
				}
			}
		}
		if len(kept) == 0 {
			return cmp.Or(err, fmt.Errorf("no process of the role %s has both its address and its pki/identity/NAME on this machine", m.Role))
		} else if pace.Sleep(ctx, restartAfter) != nil {
			return nil
		}
	}
}

func (m Machine) isHere(p *topology.Process) bool {
	if !pki.HasIdentity(m.PKI, p.Name) { // one whose certificate is no good is started, and says why it cannot run
		return false
	}
	host, _, _ := net.SplitHostPort(route.Local(cmp.Or(p.PeerAddr, p.Addr)))
	l, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	return err == nil && l.Close() == nil
}

// keep has a goroutine of its own, since any look at a hung disk may last for ever.
func (m Machine) keep(ctx context.Context, name string) {
	var said string
	for dir := filepath.Join(m.Dir, name); ctx.Err() == nil; _ = pace.Sleep(ctx, restartAfter) {
		if err := m.obstacle(name, dir); err != nil {
			if err.Error() != said {
				m.Log.Warn("a process is not running", "name", name, "why", err)
			}
			said = err.Error()
			continue
		}
		said = ""
		m.runOnce(ctx, name, dir)
	}
}

func (m Machine) obstacle(name, dir string) error {
	if isOff(dir) {
		return fmt.Errorf("%s%s turns it off", dir, offSuffix)
	} else if !pki.HasIdentity(m.PKI, name) {
		return errors.New("its identity has left this machine")
	} else if m.Ready != nil {
		if err := m.Ready(dir); err != nil {
			return err
		}
	}
	if held, err := edition.Open(m.PKI, dir, slog.New(slog.DiscardHandler)); err == nil && held.Cluster().Process(name) == nil {
		return edition.ErrRemoved
	}
	return nil
}

func isOff(dir string) bool {
	_, err := os.Stat(dir + offSuffix)
	return err == nil
}

func (m Machine) runOnce(ctx context.Context, name, dir string) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go pace.Every(ctx, restartAfter, func() {
		if isOff(dir) {
			stop()
		}
	})
	cmd := m.Command(ctx, name)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, stopLimit
	// In a group of its own, it gets one signal at Ctrl-C and not two, and so a member hands over its leadership.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if err := cmd.Run(); ctx.Err() == nil {
		m.Log.Error("a process has ended", "name", name, "err", err)
	}
}
