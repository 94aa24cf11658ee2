package lab

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	pollEvery   = 10 * time.Millisecond
	killTimeout = 30 * time.Second // a killed process first finishes the disk write that it is in
)

// scan finds the lab's processes in the process table, whether or not their pids were ever saved.
// One that is dying counts as stopped.
func (l *Lab) scan() []Process {
	entries, _ := os.ReadDir("/proc")
	var found []Process
	for _, e := range entries {
		pid, err := strconv.Atoi(e.Name())
		if err != nil {
			continue
		}
		if name := l.nameOf(pid); name != "" {
			found = append(found, Process{Name: name, PID: pid, State: statusOf(pid).state()})
		}
	}
	return found
}

func commandLine(pid int) string {
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return string(data)
}

// nameOf says which of the lab's processes has this pid, or returns "". It knows them by the arguments of spawn.
func (l *Lab) nameOf(pid int) string {
	args := strings.Split(commandLine(pid), "\x00")
	if len(args) > 2 && args[1] == "lab" && args[2] == "run" { // as spawn has it; a process may also be started by hand
		args = args[2:]
	}
	if len(args) < 8 || args[2] != "--pki" || args[4] != "--name" || args[6] != "--dir" {
		return ""
	}
	if args[3] != string(l.PKI()) {
		// The same folder may have been reached by another path.
		theirs, _ := os.Stat(filepath.Dir(args[3]))
		ours, _ := os.Stat(l.Dir)
		if !filepath.IsAbs(args[3]) || !os.SameFile(theirs, ours) {
			return ""
		}
	}
	return args[5]
}

// status is what /proc/PID/status says. It is empty if there is no such process.
type status struct {
	letter  string
	threads int
	killed  bool
}

var statusSyntax = regexp.MustCompile(`(?s)\nState:\t(\w).*\nThreads:\t(\d+).*\nShdPnd:\t(\w+)`)

func statusOf(pid int) status {
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	m := statusSyntax.FindStringSubmatch(string(data))
	if m == nil {
		return status{}
	}
	threads, _ := strconv.Atoi(m[2])
	pending, _ := strconv.ParseUint(m[3], 16, 64)
	return status{letter: m[1], threads: threads, killed: pending&(1<<(syscall.SIGKILL-1)) != 0}
}

func (s status) state() State {
	switch {
	case s.killed || s.letter == "" || s.letter == "Z" || s.letter == "X":
		return Stopped
	case s.letter == "T":
		return Paused
	}
	return Running
}

// dying reports whether the process is past saving but may still hold its ports and files.
// A zombie holds none once its other threads are gone.
func (s status) dying() bool {
	return s.state() == Stopped && s.letter != "" && (s.threads > 1 || s.letter != "Z" && s.letter != "X")
}

// signal reaches p only if its pid is still its own. The handle pins the process before the check.
func (l *Lab) signal(p *Process, sig syscall.Signal) error {
	if p.State == Stopped {
		return nil
	}
	handle, err := os.FindProcess(p.PID)
	if err != nil {
		return err
	}
	defer handle.Release()
	if l.nameOf(p.PID) != p.Name {
		return nil
	}
	if err := handle.Signal(sig); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("signal %s (pid %d): %w; run this as the user who started the lab", p.Name, p.PID, err)
	}
	return nil
}

func (l *Lab) signalAll(processes []*Process, sig syscall.Signal) error {
	var errs []error
	for _, p := range processes {
		errs = append(errs, l.signal(p, sig))
	}
	return errors.Join(errs...)
}

// stop ends processes and waits until they have let go of everything. With no grace it is SIGKILL at once.
func (l *Lab) stop(processes []*Process, grace time.Duration) error {
	ended := func(p *Process) bool {
		s := statusOf(p.PID)
		if p.State == Stopped || s.state() == Stopped {
			return !s.dying()
		}
		return l.nameOf(p.PID) != p.Name && commandLine(p.PID) != "" // its pid is another's by now. One that is exiting has no command line
	}
	left := processes // one that has ended is not looked for again, since a kernel thread may soon have its pid
	if grace > 0 {
		if err := errors.Join(l.signalAll(processes, syscall.SIGTERM), l.signalAll(processes, syscall.SIGCONT)); err != nil {
			return err
		}
		left = await(processes, grace, ended)
	}
	if err := l.signalAll(left, syscall.SIGKILL); err != nil {
		return err
	}
	if left = await(left, killTimeout, ended); len(left) > 0 {
		return fmt.Errorf("%s (pid %d) has outlived SIGKILL by %v; check the disk under it",
			left[0].Name, left[0].PID, killTimeout)
	}
	for _, p := range processes {
		p.State = Stopped
	}
	return nil
}

// await polls until each process is done, and returns those that were not in time.
func await(processes []*Process, limit time.Duration, done func(*Process) bool) []*Process {
	left := slices.Clone(processes)
	for start := time.Now(); ; time.Sleep(pollEvery) {
		left = slices.DeleteFunc(left, done)
		if len(left) == 0 || time.Since(start) > limit {
			return left
		}
	}
}
