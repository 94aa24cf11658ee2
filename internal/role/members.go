package role

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

const (
	restartAfter = 2 * time.Second
	stopLimit    = 80 * time.Second // then a member is killed
)

// RunMembers keeps a process running for each of this machine's etcd members, in dir/NAME, until ctx ends. A new member
// starts once its identity and pki/trust have been copied here, and one that has left is not started again.
func RunMembers(ctx context.Context, keys pki.Folder, dir string, log *slog.Logger, command func(_ context.Context, name string) *exec.Cmd) error {
	var running sync.Map
	var all sync.WaitGroup
	defer all.Wait()
	for first := true; ; first = false {
		names, err := localMembers(keys)
		if first && len(names) == 0 {
			return cmp.Or(err, errors.New("no etcd member of the topology has both its address and its pki/identity/NAME on this machine"))
		}
		for _, name := range names {
			if _, already := running.LoadOrStore(name, true); already {
				continue
			}
			all.Go(func() {
				defer running.Delete(name)
				if held, err := edition.Open(keys, filepath.Join(dir, name), log); err == nil && held.Cluster().Process(name) == nil {
					return
				}
				cmd := command(ctx, name)
				cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
				cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, stopLimit
				// In a group of its own, it gets one signal at Ctrl-C and not two, and so hands over its leadership.
				cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
				if err := cmd.Run(); ctx.Err() == nil {
					log.Error("a member has ended", "member", name, "err", err)
				}
			})
		}
		if pace.Sleep(ctx, restartAfter) != nil {
			return nil
		}
	}
}

func localMembers(keys pki.Folder) (names []string, _ error) {
	c, err := edition.Read(keys)
	if err != nil {
		return nil, err
	}
	for _, g := range c.Groups {
		for _, m := range g.Members {
			if !pki.HasIdentity(keys, m.Name) { // one whose certificate is no good is started, and says why it cannot run
				continue
			}
			host, _, _ := net.SplitHostPort(route.Local(m.PeerAddr))
			if l, err := net.Listen("tcp", net.JoinHostPort(host, "0")); err == nil {
				l.Close()
				names = append(names, m.Name)
			}
		}
	}
	return names, nil
}
