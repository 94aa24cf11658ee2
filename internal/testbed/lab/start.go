package lab

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const (
	// largeLab is the number of processes above which nodes get as few threads as will do.
	largeLab = 200
	// On fewer cores than ampleCores, merely waking a lab's processes takes over half a core. So each gets one
	// thread, which wakes no other to look for work, and timers that may be late by timerSlack.
	ampleCores = 4
	timerSlack = time.Millisecond

	probeTimeout = 2 * time.Second
	logTail      = 2 << 10
)

// start runs those of the processes that are stopped.
func (s *session) start(processes []*Process) error {
	s.info.Binary = s.Binary
	stopped := slices.DeleteFunc(slices.Clone(processes), func(p *Process) bool { return p.State != Stopped })
	if err := s.stop(stopped, 0); err != nil { // someone may have killed them just now
		return err
	}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, p := range stopped {
		g.Go(func() error { return s.spawn(p) })
	}
	return g.Wait()
}

func (s *session) spawn(p *Process) error {
	for _, dir := range []string{p.Dir, filepath.Dir(s.LogFile(p.Name))} {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
	}
	log, err := os.OpenFile(s.LogFile(p.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(s.Binary, "lab", "run", string(p.Role), "--pki", string(s.PKI()), "--name", p.Name, "--dir", p.Dir)
	if p.Role == Link {
		cmd.Args = append(cmd.Args, "--rtt", s.info.RTT.String())
	}
	cmd.Env, cmd.Dir, cmd.Stdout, cmd.Stderr = s.environment(p), s.Dir, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	var slack time.Duration // the system's own
	if runtime.NumCPU() < ampleCores {
		slack = timerSlack
	}
	if err := startWithSlack(cmd, slack); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.PID, p.State = cmd.Process.Pid, Running
	if p.Role == topology.Node {
		yield(p.PID)
	}
	go cmd.Wait() // a caller that lives on must not collect zombies

	// Start returns a moment before the arguments show in /proc. Until then, the next command would miss it.
	await([]*Process{p}, killTimeout, func(p *Process) bool {
		return s.nameOf(p.PID) == p.Name || statusOf(p.PID).state() == Stopped
	})
	return nil
}

// yield lowers a node's claim on the processors. In a real cluster its work could not delay the links, the
// gateways or etcd, which have machines of their own. A lab works without this, so errors do not matter.
func yield(pid int) {
	const nice = 10
	_ = syscall.Setpriority(syscall.PRIO_PGRP, pid, nice)
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), fmt.Append(nil, nice), 0)
}

func (s *session) environment(p *Process) []string {
	// Left alone, each process would spin and collect garbage on every core.
	threads := 4
	switch {
	case runtime.NumCPU() < ampleCores:
		threads = 1
	case p.Role == topology.Gateway || p.Role == topology.Ledger || p.Role == Link:
		threads = max(4, runtime.NumCPU()/4)
	case p.Role == topology.Node && len(s.info.Processes) > largeLab:
		threads = 2
	}
	// First, so that the caller's own setting wins.
	env := []string{fmt.Sprintf("GOMAXPROCS=%d", threads)}
	for _, v := range os.Environ() {
		if name, _, _ := strings.Cut(v, "="); !strings.HasSuffix(strings.ToUpper(name), "_PROXY") {
			env = append(env, v)
		}
	}
	return env
}

// awaitReady polls until every process is ready, and returns the first that was not in time.
// It fails as soon as one of them exits.
func (l *Lab) awaitReady(
	ctx context.Context, processes []Process, limit time.Duration, ready func(Process) bool,
) (*Process, error) {
	deadline := time.Now().Add(limit)
	for left, round := processes, 0; len(left) > 0; {
		if ready(left[0]) {
			left = left[1:]
			continue
		}
		round++
		if round%10 == 1 {
			if err := l.checkAlive(left); err != nil {
				return nil, err
			}
		}
		if time.Now().After(deadline) {
			return &left[0], nil
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(2 * pollEvery):
		}
	}
	return nil, nil
}

func (l *Lab) checkAlive(processes []Process) error {
	for _, p := range processes {
		if statusOf(p.PID).state() == Stopped {
			return fmt.Errorf("%s exited while starting. %s", p.Name, l.lastWords(p.Name))
		}
	}
	return nil
}

// lastWords quotes the end of a process's log.
func (l *Lab) lastWords(name string) string {
	var tail []byte
	if f, err := os.Open(l.LogFile(name)); err == nil {
		defer f.Close()
		f.Seek(-logTail, io.SeekEnd) // fails, and stays at the start, if the log is shorter
		tail, _ = io.ReadAll(io.LimitReader(f, logTail))
	}
	lines := strings.Split(strings.TrimSpace(string(tail)), "\n")
	return fmt.Sprintf("%s ends with:\n  %s", l.LogFile(name), strings.Join(lines[max(len(lines)-5, 0):], "\n  "))
}

func listening(addr string) bool {
	conn, err := net.DialTimeout("tcp", addr, probeTimeout)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

var prober = &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// answers reports whether a gateway says yes at one of its health endpoints.
func (info Info) answers(gateway Process, path string) bool {
	i := slices.IndexFunc(info.Gateways, func(g Gateway) bool { return g.Name == gateway.Name })
	response, err := prober.Get(info.Gateways[i].URL + path)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}
