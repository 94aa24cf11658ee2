// Package syncs hangs the disk of an etcd member. Etcd opens its own files, so no model of a disk lies under it.
package syncs

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"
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

// Obey has this process's syncs block for good, once it gets one of the signals.
func Obey() {
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.Signal(All), syscall.Signal(OnlyData))
	go func() {
		if err := block(Calls((<-asked).(syscall.Signal))); err != nil {
			fmt.Fprintln(os.Stderr, CannotHang, err)
		} else {
			fmt.Fprintln(os.Stderr, Hang)
		}
	}()
}
