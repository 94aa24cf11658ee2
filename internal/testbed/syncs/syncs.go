// Package syncs hangs or slows the disk of a process that is no node. Those open their own files, so no model of a disk lies
// under them, and the kernel holds their syncs instead. That begins only with the first fault, so it costs a sound process nothing.
package syncs

import (
	"fmt"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
)

// Calls are the system calls that are to hang. Their value is the signal that asks for it.
type Calls syscall.Signal

// The choices.
const (
	All      = Calls(syscall.SIGUSR1)
	OnlyData = Calls(syscall.SIGUSR2) // fdatasync, which etcd uses and a member's state file does not
)

// What a process writes to its log when it has been asked.
const Hang, CannotHang = "lab: syncs hang from now on", "lab: syncs cannot be made to hang:"

const poll = 100 * time.Millisecond

// Obey has this process's syncs follow a panel's hang and factor, and block for good once it gets one of the signals.
func Obey(panel *disk.Panel) {
	var forGood atomic.Int64
	begin := sync.OnceValue(func() error {
		return intercept(func(onlyData bool) {
			for which := Calls(forGood.Load()); which == All || which == OnlyData && onlyData || panel.Hung(); which = Calls(forGood.Load()) {
				time.Sleep(poll)
			}
			time.Sleep(time.Duration(panel.Factor() * float64(disktime.SyncAccesses*disktime.Access)))
		})
	})
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.Signal(All), syscall.Signal(OnlyData))
	go func() {
		forGood.Store(int64((<-asked).(syscall.Signal)))
		if err := begin(); err != nil {
			fmt.Fprintln(os.Stderr, CannotHang, err)
		} else {
			fmt.Fprintln(os.Stderr, Hang)
		}
	}()
	go func() {
		for !panel.Hung() && panel.Factor() == 0 {
			time.Sleep(poll)
		}
		if err := begin(); err != nil {
			fmt.Fprintln(os.Stderr, CannotHang, err)
		} else {
			panel.SetObeyedBy(os.Getpid())
		}
	}()
}
