package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/regrow-archive/regrow/internal/rpc/pace"
)

// What a member writes to its log when it is asked to hang.
const syncsHang, syncsCannotHang = "lab: syncs hang from now on", "lab: syncs cannot be made to hang:"

// ErrCannotHang is returned where the kernel lets no process filter its own calls.
var ErrCannotHang = errors.New("this machine cannot hang an etcd member's disk")

// ObeyHangSyncs is called by an etcd member of a lab. Etcd opens its own files, so no model of a disk lies under it.
func ObeyHangSyncs() {
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1)
	go func() {
		<-asked
		if err := blockSyncs(); err != nil {
			fmt.Fprintln(os.Stderr, syncsCannotHang, err)
		} else {
			fmt.Fprintln(os.Stderr, syncsHang)
		}
	}()
}

// HangSyncs blocks every later sync of a running etcd member, until it is killed. It still answers the network.
func (l *Lab) HangSyncs(ctx context.Context, member Process) error {
	before, err := os.ReadFile(l.LogFile(member.Name))
	if err != nil {
		return err
	}
	if err := syscall.Kill(member.PID, syscall.SIGUSR1); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, restartGrace)
	defer cancel()
	for pace.Sleep(ctx, 20*time.Millisecond) == nil {
		text, _ := os.ReadFile(l.LogFile(member.Name))
		if text = bytes.TrimPrefix(text, before); bytes.Contains(text, []byte(syncsHang)) {
			return nil
		} else if bytes.Contains(text, []byte(syncsCannotHang)) {
			return ErrCannotHang
		}
	}
	return fmt.Errorf("%s did not hang its syncs: %w", member.Name, ctx.Err())
}
