package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
	"github.com/regrow-archive/regrow/internal/testbed/syncs"
)

// ErrCannotHang is returned where the kernel lets no process filter its own calls.
var ErrCannotHang = errors.New("this machine cannot hold a process's syncs")

// HoldSyncs has the syncs of this process, which is no node, follow Hang and SlowDisk.
func (l *Lab) HoldSyncs(name string) error {
	panel, _, err := l.mapPanel(OwnDisk, name)
	if err == nil {
		syncs.Obey(panel)
	}
	return err
}

// awaitHeldSyncs returns once a fault in a panel is in force. A process that does not run now finds it there later.
func awaitHeldSyncs(p Process, panel *disk.Panel) error {
	if p.Role == topology.Node || p.State != Running || !panel.Hung() && panel.Factor() == 0 {
		return nil
	}
	if len(await([]*Process{&p}, startTimeout, func(p *Process) bool { return panel.ObeyedBy() == p.PID })) > 0 {
		return fmt.Errorf("%w; see the log of %s", ErrCannotHang, p.Name)
	}
	return nil
}

// HangSyncs blocks every later sync of a running etcd member, until it is killed. It still answers the network.
func (l *Lab) HangSyncs(ctx context.Context, member Process) error {
	before, err := os.ReadFile(l.LogFile(member.Name))
	if err != nil {
		return err
	}
	if err := syscall.Kill(member.PID, syscall.Signal(syncs.All)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, restartGrace)
	defer cancel()
	for pace.Sleep(ctx, 20*time.Millisecond) == nil {
		text, _ := os.ReadFile(l.LogFile(member.Name))
		if text = bytes.TrimPrefix(text, before); bytes.Contains(text, []byte(syncs.Hang)) {
			return nil
		} else if bytes.Contains(text, []byte(syncs.CannotHang)) {
			return ErrCannotHang
		}
	}
	return fmt.Errorf("%s did not hang its syncs: %w", member.Name, ctx.Err())
}
